// What the map service needs from the monitor that hosts it. No function may call back into the service.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "seqlink/cluster_map.h"
#include "seqlink/error.h"
#include "seqlink/message.h"

namespace seqlink::map {

namespace proto {
class EventBatch;
}

// One change to the map's key family in the replicated store.
struct StoreWrite {
  std::string key;
  std::optional<std::string> value;  // Empty: delete the key.
};

// Calls `visit` with each key and value of the map's key family, in any order.
using StoreVisitor = std::function<void(std::string_view key, std::string_view value)>;
using StoreScanner = std::function<Result<void>(const StoreVisitor& visit)>;

class MapHost {
 public:
  virtual ~MapHost() = default;

  // Queues `message` on the open session with a daemon or a monitor. Returns false if there is no session
  // or it refused the message.
  virtual bool send_map_message(const std::string& peer_name, const Message& message) = 0;

  // Sends an update to a subscriber that has `known_epoch`. The host may do that later, on another thread, in
  // the order of these calls. It reports a refusal by the result, or to MapService::handle_refused_update.
  virtual bool send_map_update(const std::string& peer_name, const Message& update,
                               MapEpoch /*known_epoch*/) {
    return send_map_message(peer_name, update);
  }

  // Appends `command` to the replicated log. It may be lost: the service proposes again.
  virtual void propose_map_command(std::string command) = 0;
  // The same, with `events` for the event log, if the host has one.
  virtual void propose_map_change(std::string command, const proto::EventBatch& /*events*/) {
    propose_map_command(std::move(command));
  }

  // The encoded QuotaUpdate for a daemon, or null if it needs none. Valid until the next call.
  [[nodiscard]] virtual const std::string* get_quota_update(std::uint64_t /*known_version*/) {
    return nullptr;
  }

  // Runs `work` on a thread that need not be the service's, in the order of these calls. `done` follows on
  // the service's thread, and then MapService::handle_tick. Neither refers to the service.
  virtual void run_detector_task(std::function<void()> work, std::function<void()> done) {
    std::exchange(work, nullptr)();
    std::exchange(done, nullptr)();
  }

  // Connects to a daemon's port. `done` may follow on the service's thread, with connection_refused if
  // nothing listens there. It does not refer to the service.
  virtual void check_daemon_port(const Address& /*address*/,
                                 const std::function<void(Result<void>)>& /*done*/) {}

  // Since 1970, or 0 if the host has no wall clock.
  [[nodiscard]] virtual std::int64_t get_wall_time_us() const { return 0; }
  // On the leader, true from the moment that the revocation is proposed.
  [[nodiscard]] virtual bool is_key_revoked(const std::string& /*key_fingerprint*/) const { return false; }
  // Whether the applied store has the lease. See AdminRequest.lease_ids.
  [[nodiscard]] virtual bool has_lease(std::uint64_t /*lease_id*/) const { return false; }
  // Whether the committed feature version includes MapMessage.reserves_next_epoch.
  [[nodiscard]] virtual bool are_epoch_reservations_enabled() const { return false; }
  // Grows with each revocation and each member list that the monitor passes on to its daemons. It is equal on
  // monitors that have applied the same log.
  [[nodiscard]] virtual std::uint64_t get_directory_version() const { return 0; }
};

}  // namespace seqlink::map
