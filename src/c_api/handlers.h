// The C++ handlers that run the callbacks of a seqlink_options.
#pragma once

#include "seqlink/cluster_client.h"
#include "seqlink/seqlink.h"

namespace seqlink::c_api {

[[nodiscard]] Handlers make_session_handlers(const seqlink_options& options);
[[nodiscard]] MapChangeHandler make_map_change_handler(const seqlink_options& options);

}  // namespace seqlink::c_api
