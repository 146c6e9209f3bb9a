// The cluster map on one monitor: applies committed epochs, serves subscriptions and, on the leader, turns
// daemon statuses and administrative requests into new epochs.
//
// Sans-I/O, and owned by one thread. `now` is monotonic time.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "map/map.pb.h"
#include "map/map_host.h"
#include "map/map_message.h"

namespace seqlink::map {

using AdminCallback = std::function<void(Result<proto::AdminReply>)>;

class MapService {
 public:
  // `host` must outlive the service.
  MapService(std::string monitor_name, MapHost& host, std::string cluster_id = {});
  ~MapService();

  // Replaces the in-memory map with the store's. Call it at start and after a sync has been installed.
  // Errors: those of `scan_store`, corrupt_data.
  [[nodiscard]] Result<void> load_map(const StoreScanner& scan_store, TimePoint now);

  // Call for each committed command, in log order, and write the result in the same batch as the applied
  // index. The result depends only on the commands so far. A stale or malformed command changes nothing.
  [[nodiscard]] std::vector<StoreWrite> apply_command(std::string_view command, TimePoint now);

  // Names the current leader, which may be this monitor. Pass an empty name while there is none, and while
  // this monitor is recovering, syncing or diverged. A call with unchanged values does nothing.
  void set_leader(std::string_view leader_name, std::uint64_t term, TimePoint now);

  // Each takes a message for which is_map_message holds. Precondition: `monitor_name` is a member.
  void handle_message(const std::string& monitor_name, const Message& message, TimePoint now);
  // For any other peer. Checks the sender's role. The leader checks `key_fingerprints`, those of its
  // certificate chain.
  void handle_client_message(const std::string& peer_name, const Message& message, TimePoint now,
                             const std::vector<std::string>& key_fingerprints = {});
  // Call when the connection of any peer closes.
  void handle_disconnect(const std::string& peer_name, TimePoint now);
  void handle_session_reset(const std::string& peer_name);
  // Takes the arguments of a MapHost::send_map_update that has returned true. The subscriber ignores the
  // updates that were queued after it. Its next message or handle_writable_session causes another attempt.
  void handle_refused_update(const std::string& peer_name, MapEpoch known_epoch);
  void handle_writable_session(const std::string& peer_name);

  // Calls `callback` exactly once, possibly before it returns. Reads are served from this monitor's applied
  // map. The others need the leader, and make all their changes in one epoch, or none. They also need a
  // peer_name "admin.*", except if is_grantable_change, where the caller checks the grant. Errors:
  // permission_denied, invalid_argument, not_found, unavailable (not the leader), outcome_unknown.
  void handle_admin_request(std::string_view peer_name, const proto::AdminRequest& request, TimePoint now,
                            AdminCallback callback);

  // Call on the leader right before a client's write is proposed, so that none follows its fence in the log.
  // Errors: fenced, would_block (the fence is proposed, and may not commit).
  [[nodiscard]] Result<void> check_not_fenced(std::string_view peer_name) const;

  // Call every 10 ms or so, and after each batch of other calls. It takes constant time when nothing is due.
  void handle_tick(TimePoint now);

  // The command that continues the map at `first_epoch` after a forced recovery. Later boots exceed every
  // incarnation of the old history, and a subscriber that has seen one of the skipped epochs is refused.
  // A leader proposes an epoch only after it has applied the previous one, so only the last can be a deposed
  // leader's. Unless it is known to be settled, a daemon may have that epoch of the lost history, and so pass
  // a min_map_epoch without its fences. `first_epoch` therefore repeats its daemons' and blocklist's records,
  // and a retry gets that epoch. The changes also stay in the history and the events of their own epoch,
  // which a client may have been told. Values are not repeated: no other leader has used a reserved epoch for
  // one. See MapLeader.
  [[nodiscard]] std::string make_history_command(MapEpoch first_epoch, bool is_epoch_settled) const;

  [[nodiscard]] MapEpoch get_epoch() const;
  // Identifies the command that created the current epoch.
  [[nodiscard]] std::uint64_t get_digest() const;
  // Whether the applied map is, or follows, the one with `epoch` and `digest`. A `digest` of 0 is unknown.
  [[nodiscard]] bool contains_epoch(MapEpoch epoch, std::uint64_t digest) const;
  // See DaemonList::unheard_daemons.
  [[nodiscard]] std::vector<std::string> list_unheard_daemons() const;
  // See DaemonList::unverified_daemons. Empty on a follower.
  [[nodiscard]] std::vector<std::string> list_unverified_daemons() const;
  [[nodiscard]] MapSummary get_summary() const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace seqlink::map
