// A daemon's evidence for DaemonInfo::is_slow. See map/slow_detector.h. Sans-I/O.
#pragma once

#include <vector>

#include "map/map.pb.h"
#include "session/response_sample.h"

namespace seqlink::cluster {

// Compares the peers with each other. `message_count` messages were delivered in the period of `samples`.
[[nodiscard]] map::proto::ResponseReport make_response_report(
    const std::vector<session::PeerResponseSample>& samples, std::uint64_t message_count,
    Duration probe_timeout);

}  // namespace seqlink::cluster
