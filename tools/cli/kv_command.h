// What the source files of `seqlink kv`, `seqlink lease` and `seqlink lock` share.
#pragma once

#include "cli/client_command.h"

namespace seqlink::cli {

[[nodiscard]] Json to_json(KeyValue entry, bool has_value);

CLI::Option* add_lease_option(CLI::App& command, const char* name, LeaseId& id, const char* description);
[[nodiscard]] CLI::Validator make_ttl_validator();

void add_transaction_command(CLI::App& parent, int& exit_status);

}  // namespace seqlink::cli
