// What the source files of `seqlink kv` share.
#pragma once

#include "cli/client_command.h"

namespace seqlink::cli {

[[nodiscard]] Json to_json(KeyValue entry, bool has_value);

void add_transaction_command(CLI::App& parent, int& exit_status);

}  // namespace seqlink::cli
