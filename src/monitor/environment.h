// Everything that a monitor node needs from its host, apart from the disk: time, randomness, messages and
// background threads. The server implements it with a messenger, and tests with a simulation.
//
// The node calls it on the node's thread only, and no call may re-enter the node. The node's thread is
// whichever thread the host lets run the node, one at a time.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>
#include <vector>

#include "consensus/history.h"
#include "monitor/storage/read_pacer.h"
#include "monitor/storage/write_marker.h"
#include "seqlink/cluster_map.h"
#include "seqlink/error.h"
#include "seqlink/log.h"
#include "seqlink/message.h"

namespace seqlink::monitor {

// The tasks of one lane run in submission order. Lanes run concurrently with each other and with the node.
enum class Lane {
  log,    // Writes the log.
  apply,  // Applies committed entries, and switches to a synced store.
  read,   // These three serve client reads.
  second_read,
  third_read,
  provide,        // Reads the chunks of outgoing transfers.
  stage,          // Writes the chunks of an incoming transfer.
  maintenance,    // Flushes the store and deletes databases.
  address_check,  // Dials the address of a member, or the port of a daemon.
};
inline constexpr std::size_t kLaneCount = 9;
inline constexpr std::array kReadLanes = {Lane::read, Lane::second_read, Lane::third_read};

// The committed member list, for clients and daemons.
struct MemberAddresses {
  std::uint64_t version = 0;                     // compute_list_version plus 1. A configured list has 0.
  std::map<std::string, std::string> addresses;  // Name to HOST:PORT.
  std::uint64_t origin = 0;                      // The fingerprint of the initial list.
  std::optional<std::uint64_t> log_id;           // Known once this process has had a leader.
  std::uint64_t history_version = 0;             // The `version` of the last fork, or 0.
  std::vector<std::string> unconfirmed_names;    // Their addresses may be outdated.

  friend bool operator==(const MemberAddresses&, const MemberAddresses&) = default;
};

// What a member tells a new client about revocations.
struct MemberAnswer {
  std::string name;
  std::vector<std::string> member_keys;  // The fingerprints of its certificate chain.
  std::vector<std::string> revoked_keys;
};

// Whether the completion of a background task does less work than waking a thread does.
enum class CompletionCost { high, low };

enum class ChannelState { open, full, closed };

class Environment {
 public:
  virtual ~Environment() = default;

  [[nodiscard]] virtual TimePoint get_time() = 0;
  // Only names the history that a forced recovery starts.
  [[nodiscard]] virtual consensus::WallTime get_wall_time() { return {}; }
  [[nodiscard]] virtual std::uint64_t draw_random() = 0;
  // Only reported in the status.
  [[nodiscard]] virtual Incarnation get_incarnation() { return {}; }
  [[nodiscard]] virtual std::string describe_session_refusal() { return {}; }
  [[nodiscard]] virtual bool is_monitor_disconnected(const std::string& /*monitor_name*/) { return false; }

  // Called in the first Node::flush that knows the list, and whenever the list or an address changes.
  virtual void announce_members(const MemberAddresses& /*members*/) {}
  // `address` is HOST:PORT. Called for monitors that the configuration file lacks or has outdated.
  virtual void set_monitor_address(const std::string& /*monitor_name*/, const std::string& /*address*/) {}
  // Opens a new connection to `address`, and succeeds if `monitor_name` accepts it. `done` runs as that of
  // run_in_background does.
  virtual void check_monitor_address(const std::string& monitor_name, const std::string& address,
                                     std::function<void(Result<void>)> done) = 0;
  // See map::MapHost::check_daemon_port.
  virtual void check_daemon_port(const Address& /*address*/,
                                 const std::function<void(Result<void>)>& /*done*/) {}
  // Discards what is queued for a monitor that is no member, and stops dialing it.
  virtual void close_monitor_session(const std::string& /*monitor_name*/) {}

  // The key fingerprints of the certificate chain of the monitor whose message the node is handling.
  [[nodiscard]] virtual std::vector<std::string> get_sender_keys() { return {}; }
  // Opens a new connection to each of `addresses`, which maps names to HOST:PORT, and omits the members that
  // do not answer. `done` runs as that of run_in_background does, or at once on a host that omits this.
  virtual void fetch_revoked_keys(const std::map<std::string, std::string>& /*addresses*/,
                                  const std::function<void(const std::vector<MemberAnswer>&)>& done) {
    done({});
  }
  // Called when Node::get_revoked_keys may have changed.
  virtual void report_revocation_change() {}

  // In memory that outlives the process but not the boot. The node loads it before it stores one. Neither
  // call may block.
  [[nodiscard]] virtual WriteMarker load_write_marker() { return {}; }
  [[nodiscard]] virtual Result<void> store_write_marker(const WriteMarker& /*marker*/) { return {}; }

  // The message may be lost, delayed or duplicated.
  virtual void send_to_monitor(const std::string& monitor_name, Message message) = 0;
  // Returns false, and keeps nothing, if the message's channel has no space.
  [[nodiscard]] virtual bool try_send_to_monitor(const std::string& monitor_name, Message message) {
    send_to_monitor(monitor_name, std::move(message));
    return true;
  }
  [[nodiscard]] virtual bool is_monitor_channel_full(const std::string& /*monitor_name*/,
                                                     Channel /*channel*/) {
    return false;
  }
  // Messages arrive in order, or the host calls Node::handle_client_reset.
  virtual void send_to_client(const std::string& client_name, Message message) = 0;
  // Returns false, and keeps nothing, if the client is gone or its send queue has no space.
  [[nodiscard]] virtual bool try_send_to_client(const std::string& client_name, Message message) {
    send_to_client(client_name, std::move(message));
    return true;
  }
  // See map::MapHost::send_map_update, and Node::handle_refused_map_update.
  [[nodiscard]] virtual bool send_map_update(const std::string& client_name, Message update,
                                             MapEpoch /*known_epoch*/) {
    return try_send_to_client(client_name, std::move(update));
  }
  // The state of client::kReadChannel.
  [[nodiscard]] virtual ChannelState get_read_channel_state(const std::string& /*client_name*/) {
    return ChannelState::open;
  }

  // Runs and destroys `work` on `lane`, and then runs `done` on the node's thread, followed by Node::flush.
  // The `done` calls of one lane keep their order. After the node is destroyed, neither may run.
  virtual void run_in_background(Lane lane, std::function<void()> work, std::function<void()> done) = 0;

  // The same for a `done` of CompletionCost::low.
  virtual void run_with_cheap_completion(Lane lane, std::function<void()> work, std::function<void()> done) {
    run_in_background(lane, std::move(work), std::move(done));
  }

  // Like run_in_background, on a thread that never waits for a disk. A host that omits this runs both at
  // once.
  virtual void run_detector_task(std::function<void()> work, std::function<void()> done) {
    std::exchange(work, nullptr)();
    std::exchange(done, nullptr)();
  }

  // Runs `work` outside all lanes, with a pacer for `priority`, and may cancel the previous verification.
  // `done` runs as that of run_in_background does. On a host that omits this, the disk stays unverified.
  virtual void start_disk_verification(VerificationPriority /*priority*/, const VerificationWork& /*work*/,
                                       const std::function<void(Result<void>)>& /*done*/) {}

  // Lets a checker follow the expiries, which no client is told of. Also called when an entry is replayed.
  virtual void report_lease_end(std::uint64_t /*lease_id*/, std::uint64_t /*version*/) {}

  virtual void write_log(LogLevel level, std::string_view text) = 0;

  // Like run_in_background, and passes the result of `work` to `done`.
  template <typename Work, typename Done>
  void run_task(Lane lane, Work work, Done done, CompletionCost cost = CompletionCost::high) {
    auto result = std::make_shared<std::optional<std::invoke_result_t<Work>>>();
    const auto run = cost == CompletionCost::low ? &Environment::run_with_cheap_completion
                                                 : &Environment::run_in_background;
    (this->*run)(
        lane, [result, work = std::move(work)]() mutable { result->emplace(work()); },
        [result, done = std::move(done)]() mutable { done(std::move(**result)); });
  }

  // Drops a reference on `lane`, because closing a database can block.
  void release_in_background(Lane lane, std::shared_ptr<const void> resource) {
    run_in_background(lane, [resource = std::move(resource)]() mutable { resource.reset(); }, [] {});
  }
};

}  // namespace seqlink::monitor
