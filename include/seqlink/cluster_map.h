// The entries of the cluster map, which the monitors replicate and every daemon follows.
#pragma once

#include <chrono>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "seqlink/types.h"

namespace seqlink {

enum class DaemonState {
  up,
  down,     // Suspected. Its sessions stay open.
  retired,  // Its incarnation has ended, and so have its sessions.
};
[[nodiscard]] std::string_view to_string(DaemonState state);

// Why a daemon entered its current state.
enum class StateCause {
  boot,           // up: a new incarnation. down: one that follows a down_timeout, until it reaches its peers.
  recovery,       // up: it reached its peers after a mark-down.
  peer_reports,   // down: peers on several hosts reported it.
  silence,        // down: neither a monitor nor a peer hears it.
  shutdown,       // down: it announced its shutdown.
  administrator,  // down or retired.
  down_timeout,   // retired: it stayed down, and no peer on another host heard it.
  crash,          // down: its connection to a monitor closed, and its port refuses the dials of peers.
  no_progress,    // down: its paths to several hosts pass handshakes, but no message data.
  unreachable_address,  // down: no peer can connect to one of its addresses.
  hold,                 // down: an administrator holds it out.
  restore,              // retired: the cluster was restored from a backup.
  history_lost,         // retired: it has seen a map epoch that the monitors have lost.
};
[[nodiscard]] std::string_view to_string(StateCause cause);

// Which work of a stalled daemon does not progress.
enum class StallCause {
  handler,   // A handler does not return.
  delivery,  // The application does not confirm a delivery.
  network,   // It has a bad path to a peer, or receives no map update.
};
[[nodiscard]] std::string_view to_string(StallCause cause);

// Why a daemon that is up should get no new work.
enum class UnresponsiveCause {
  unanswered_probes,  // It has stopped answering peers on several hosts.
  connecting,         // It has booted or returned, and its sessions are not ready yet.
};
[[nodiscard]] std::string_view to_string(UnresponsiveCause cause);

// At most 8. A key has 1 to 32 characters from A-Z, a-z, 0-9, '.', '_' and '-'. A value has 1 to 64 printable
// ASCII characters. The failure detector uses the keys "rack" and "zone".
using DaemonLabels = std::map<std::string, std::string, std::less<>>;

struct DaemonInfo {
  std::string name;
  std::string host;  // The failure domain.
  Address address;
  Incarnation incarnation;
  DaemonState state = DaemonState::up;
  StateCause cause = StateCause::boot;
  bool is_stalled = false;  // It is up, and some of its work has not progressed for its stall_threshold.
  MapEpoch state_epoch;     // The epoch in which it entered `state`.
  StallCause stall_cause = StallCause::handler;  // Meaningful only if is_stalled.
  bool is_held = false;  // It is not marked up, even after a restart, until an administrator releases it.
  std::string version;   // Of its library. Empty for a boot that release 0.1.0 recorded.
  DaemonLabels labels;
  std::optional<Address> client_address;   // Where clients connect, if not at `address`.
  std::vector<std::string> stalled_peers;  // With StallCause::network: the other ends of up to 3 bad paths.
  // It is up, and its work should fail over to other daemons. Unlike a mark-down, this is no reason to copy
  // its data. Its sessions stay open.
  bool is_unresponsive = false;
  UnresponsiveCause unresponsive_cause{};  // Meaningful only if is_unresponsive.
  // It is up, and answers its peers several times as slowly as other daemons do. Prefer another daemon where
  // there is a choice. is_available ignores this.
  bool is_slow = false;

  friend bool operator==(const DaemonInfo&, const DaemonInfo&) = default;
};

// Whether `daemon` should get work. Fail over from it while this is false.
[[nodiscard]] inline bool is_available(const DaemonInfo& daemon) {
  return daemon.state == DaemonState::up && !daemon.is_unresponsive;
}

// "up", "stalled", "down" or "retired".
[[nodiscard]] std::string_view get_display_state(const DaemonInfo& daemon);
// The name of stall_cause if the daemon is stalled, and otherwise that of cause.
[[nodiscard]] std::string_view get_display_cause(const DaemonInfo& daemon);

// What an administrator sets for the whole cluster. docs/concepts/failure-detection.md explains each timer.
struct ClusterSettings {
  Duration report_timeout = std::chrono::seconds(6);
  Duration first_connection_timeout = std::chrono::seconds(20);
  Duration progress_timeout = std::chrono::seconds(5);
  Duration status_timeout = std::chrono::seconds(3);
  Duration peer_query_timeout = std::chrono::seconds(5);
  Duration isolated_leader_timeout = std::chrono::seconds(300);
  Duration retirement_timeout = std::chrono::seconds(60);

  // Under maintenance of the cluster or of its host, a daemon is not retired for staying down.
  bool is_in_maintenance = false;
  std::set<std::string> maintenance_hosts;

  friend bool operator==(const ClusterSettings&, const ClusterSettings&) = default;
};

inline constexpr std::size_t kMaxMapValueCount = 128;
inline constexpr std::size_t kMaxMapValueBytes = std::size_t{256} << 10;  // Of all values together.
// The monitors keep the changes of this many epochs.
inline constexpr std::size_t kMapHistoryEpochCount = 500;

// A value of the application, such as a placement table. It changes in the same epochs as the daemons'
// states, and every daemon and client can read it.
struct MapValue {
  std::string key;                   // validate_name accepts it.
  std::optional<std::string> value;  // Empty in a change that deletes the key.
  MapEpoch epoch;                    // Of its latest change.

  friend bool operator==(const MapValue&, const MapValue&) = default;
};

inline constexpr std::chrono::seconds kMinBlocklistDuration{1};
inline constexpr std::chrono::seconds kDefaultBlocklistDuration = std::chrono::hours(1);
inline constexpr std::chrono::seconds kMaxBlocklistDuration = std::chrono::days(30);
// The second half is for the certificate names that have fewer than kReservedBlocklistEntriesPerName.
inline constexpr std::size_t kMaxBlocklistEntryCount = 65536;
inline constexpr std::size_t kReservedBlocklistEntriesPerName = 16;

// A client process that the daemons and the monitors refuse.
struct BlocklistEntry {
  ClientId client_id;
  Duration duration{};        // From `epoch` until it expires. 0 in a change that removes the entry.
  MapEpoch epoch;             // Of its latest change.
  Duration remaining_time{};  // Set only by MonitorClient::list_blocklist.

  friend bool operator==(const BlocklistEntry&, const BlocklistEntry&) = default;
};

// The map at `epoch`, or the part of it that changed. Sorted by name.
// The sum of the daemons' BadPath entries between two hosts. A monitor's name stands for its host.
struct BadHostPair {
  friend bool operator==(const BadHostPair&, const BadHostPair&) = default;

  static constexpr std::size_t kMaxListedCount = 1000;

  std::string first_host;
  std::string second_host;
  std::uint64_t replacement_count = 0;
};

struct DaemonList {
  MapEpoch epoch;
  std::vector<DaemonInfo> daemons;
  ClusterSettings settings;
  // Set only by MonitorClient::list_daemons: up to 1,000 daemons that are up, and from which the leader has
  // had no status for status_timeout.
  std::vector<std::string> unheard_daemons;
  // Likewise: those that send statuses, and whose address or client_address has answered no probe for 10 s.
  std::vector<std::string> unverified_daemons;
  std::vector<MapValue> values;              // Sorted by key.
  std::vector<std::string> removed_daemons;  // Only in a change: an administrator has removed these names.
  std::vector<BlocklistEntry> blocklist;     // Sorted by client_id.
  // Set only by MonitorClient::list_daemons: those whose address for clients has answered only their own host
  // for 10 s.
  std::vector<std::string> locally_verified_daemons;
  // Likewise: the pairs with the most replacements, in descending order.
  std::vector<BadHostPair> bad_paths;
};

// All that one epoch has changed. Each list is sorted.
struct MapChange {
  MapEpoch epoch;
  std::vector<DaemonInfo> daemons;
  std::vector<std::string> removed_daemons;
  std::vector<MapValue> values;
  std::optional<ClusterSettings> settings;  // Empty if they are those of the previous epoch.
  std::vector<BlocklistEntry> blocklist;

  friend bool operator==(const MapChange&, const MapChange&) = default;
};

}  // namespace seqlink
