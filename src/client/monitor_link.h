// What a client knows about one monitor, and its description in error messages.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "seqlink/messenger.h"

namespace seqlink::client {

// The requests that only one monitor can answer.
struct DirectRequests {
  std::set<std::pair<TimePoint, std::uint64_t>> deadlines;  // One for each, with its number.
  std::set<std::uint64_t> unsent_numbers;                   // Those that are not outstanding on its session.
};

struct MonitorLink {
  Address address;
  DirectRequests direct_requests;
  Session session;       // Empty while the client needs none.
  bool is_held = false;  // See RequestRouter::hold_session.
  TimePoint last_use_time;
  bool is_probe_outstanding = false;
  TimePoint last_probe_time;
  bool is_probe_forwarded = false;
  TimePoint progress_time;  // When the connection last carried data while a probe was outstanding.
  TimePoint sample_time;    // Of transferred_bytes.
  std::optional<std::uint64_t> transferred_bytes;
  std::uint64_t probed_index = 0;                // Of the write position in the last probe.
  std::uint64_t probed_epoch = 0;                // Of its map position.
  std::set<std::uint64_t> expired_read_numbers;  // The reads whose responses are still to come.
  bool is_of_another_cluster = false;
  bool is_connected = false;
  bool serves_local_reads = false;              // And watch streams. Known from its directory.
  std::string wait_reason;                      // From its latest refusal.
  std::string leader_name;                      // Likewise.
  TimePoint refusal_time;                       // Likewise.
  std::optional<TimePoint> first_refusal_time;  // Since it last served.
};

using MonitorLinks = std::map<std::string, MonitorLink>;  // By monitor name.

// Whether the monitor refuses the client's certificate or cluster_id. Another name of this cluster at the
// monitor's address is no refusal: the monitor may have been replaced.
[[nodiscard]] bool is_client_refused(const MonitorLink& link);
// Whether it has no connection, and not only because the first attempt is in progress.
[[nodiscard]] bool has_connection_failed(const MonitorLink& link);
// Whether its last connection has failed at a limit, such as the monitor's limit on sessions.
[[nodiscard]] bool is_at_resource_limit(const MonitorLink& link);
// Call on each tick. On a slow link, a probe waits behind the data of a large request or response.
void update_link_progress(MonitorLink& link, TimePoint now);
// The leader that `link` has named, if that has left a probe unanswered and its connection has carried no
// data for a second, and otherwise "".
[[nodiscard]] std::string_view get_unreachable_leader(const MonitorLinks& links, const MonitorLink& link,
                                                      TimePoint now);
// Whether a probe that a follower is to forward is outstanding, and it is recent or waits behind data.
[[nodiscard]] bool is_forwarding_in_progress(const MonitorLinks& links, TimePoint now);
// Why the monitor has not completed a request.
[[nodiscard]] std::string describe_link(const MonitorLink& link);
[[nodiscard]] std::string describe_links(const MonitorLinks& links);

}  // namespace seqlink::client
