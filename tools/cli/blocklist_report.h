// A blocklist entry in the output of `seqlink blocklist list` and `seqlink map history`.
#pragma once

#include "cli/options.h"
#include "cli/output.h"
#include "seqlink/cluster_map.h"

namespace seqlink::cli {

[[nodiscard]] inline Json to_json(const BlocklistEntry& entry) {
  return {{"client_id", entry.client_id},
          {"epoch", entry.epoch.value},
          {"duration_s", to_seconds(entry.duration)}};
}

}  // namespace seqlink::cli
