// What a storage daemon links: a Messenger whose peers come from the cluster map.
//
//   auto config = seqlink::load_cluster_config("daemon.7.toml");
//   auto member = seqlink::ClusterMember::create(*config, {.on_message = handle_message});
//   auto session = (*member)->get_messenger().open_session("daemon.8");
//   auto sequence = session->send({.payload = seqlink::Payload::copy_from("hello")});
//
// Every function is safe from any thread. The member talks to the monitors on a thread of its own, so the
// daemon stays up and follows the map while its handlers block.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "seqlink/cluster_map.h"
#include "seqlink/messenger.h"
#include "seqlink/process_config.h"

namespace seqlink {

class MonitorClient;

namespace cluster {
class MemberRuntime;
}  // namespace cluster

// Both ends are inclusive. {0, 0} means any free port.
struct PortRange {
  std::uint16_t first = 0;
  std::uint16_t last = 0;
};

struct ClusterConfig {
  // Set name, credentials, data_directory and listen_address. The member sets join_policy, supersede_policy
  // and peer_prefix_before_join, and adds a peer group for "admin.*". The name must not start with
  // "monitor.", "admin." or "client.".
  MessengerConfig messenger;
  std::map<std::string, Address> monitors;
  // The failure domain: 1 to 255 printable ASCII characters. The default is the machine's host name.
  std::string host;
  // The IP address that peers dial. The default is that of messenger.listen_address or, if that is a
  // wildcard, the source address of the route to the monitors, which the member follows when it changes.
  std::string advertised_ip;
  // A second listener, which the map publishes for clients, so that they and peers can use separate networks.
  // Port 0 picks a free port. A rebind keeps it.
  std::optional<Address> client_address;
  DaemonLabels labels;     // Published in the map.
  PortRange rebind_ports;  // The ports that ClusterMember::rebind chooses from.
  // Boots a new incarnation after a retirement with StateCause::down_timeout. After any other end of an
  // incarnation, the application decides with ClusterMember::boot_again.
  bool boot_after_down_timeout = true;
  Duration stall_threshold = std::chrono::seconds(10);  // See StallCause.
  std::optional<Address> metrics_address;               // Serves Prometheus metrics at /metrics.
  // Set by load_cluster_config. The member watches its files for new credentials and monitor addresses.
  ProcessConfig source;
  Duration drain_timeout = std::chrono::seconds(2);  // See ClusterMember::shutdown.
};

// Reads a daemon's TOML file, as `seqlink cluster init` writes it, and the credentials that it names.
[[nodiscard]] Result<ClusterConfig> load_cluster_config(const std::filesystem::path& path);

enum class MemberState {
  booting,  // Sessions may be opened, and their messages queue until the boot is committed.
  up,
  down,     // Marked down. Sessions keep delivering while the member asks to be marked up.
  retired,  // Waits for boot_again.
};
[[nodiscard]] std::string_view to_string(MemberState state);

struct RetirementNotice {
  Incarnation incarnation;  // The one that ended.
  // down_timeout, administrator, restore, history_lost, or boot if another process has booted under this
  // name.
  StateCause cause = StateCause::down_timeout;
  bool is_booting_again = false;  // See ClusterConfig::boot_after_down_timeout.
};

// Each handler is optional. They run on the messenger's first dispatch thread, under the rules for its
// handlers, and may run before ClusterMember::create returns. The member does not wait for them.
struct ClusterHandlers {
  // The latest entry of each daemon and value that changed since the previous call; the whole map in the
  // first call. Changes that occur before the handler runs are merged. The messenger already knows the
  // addresses.
  std::function<void(const DaemonList&)> on_map_change;
  // After one of the next three handlers, on_map_change repeats this daemon's entry if it has changed since.

  // The boot of this incarnation is committed.
  std::function<void(Incarnation)> on_joined;
  // The map shows this daemon down. The member recovers by itself, and no session is reset.
  std::function<void(StateCause)> on_marked_down;
  // This incarnation has ended. Every session has been reset.
  std::function<void(const RetirementNotice&)> on_retired;
};

class ClusterMember {
 public:
  // Creates the messenger and starts the boot, which is retried until it is committed. Does not wait.
  // `handlers` see every session except those with "admin.*", which the member answers itself.
  [[nodiscard]] static Result<std::unique_ptr<ClusterMember>> create(ClusterConfig config, Handlers handlers,
                                                                     ClusterHandlers cluster_handlers = {});

  ClusterMember(const ClusterMember&) = delete;
  ClusterMember& operator=(const ClusterMember&) = delete;
  // Calls shutdown. Must not run in a handler.
  ~ClusterMember();

  // Waits until the member is up or down in the map. Must not run in a handler.
  // Errors: timed_out (the message says what the boot waits for), shutting_down, unavailable (retired).
  [[nodiscard]] Result<void> wait_until_joined(Duration timeout) const;

  // Valid for the life of the member, which alone calls its rebind, set_published_port, mark_joined and
  // advance_incarnation.
  [[nodiscard]] Messenger& get_messenger() const;

  // The store, under the daemon's certificate; see seqlink/monitor_client.h. The first call reads the
  // configuration file again, and starts a session and a thread. The result is valid for the life of the
  // member. Its calls fail with shutting_down after the drain, and its callbacks must not call shutdown.
  // Errors: shutting_down, and those of MonitorClient::create.
  [[nodiscard]] Result<MonitorClient*> get_monitor_client() const;

  [[nodiscard]] MemberState get_state() const;
  [[nodiscard]] MapEpoch get_map_epoch() const;
  [[nodiscard]] std::optional<DaemonInfo> find_daemon(std::string_view name) const;
  // Copies the whole map, with its values.
  [[nodiscard]] DaemonList list_daemons() const;
  [[nodiscard]] std::optional<MapValue> find_map_value(std::string_view key) const;
  // Always true in a forked child, whose map is empty and which learns of no fence.
  [[nodiscard]] bool is_blocklisted(std::string_view client_id) const;

  // These two block, also in a handler, and fail with timed_out or shutting_down.
  // Waits until the map has at least `epoch`.
  [[nodiscard]] Result<void> wait_for_map_epoch(MapEpoch epoch, Duration timeout) const;
  // Asks a monitor for every epoch after `after_epoch`, at least through get_map_epoch(). Fails with
  // not_found if `after_epoch` is over kMapHistoryEpochCount epochs old.
  [[nodiscard]] Result<std::vector<MapChange>> list_map_changes(MapEpoch after_epoch, Duration timeout) const;

  // Starts the boot of a new incarnation if the state is `retired`. Does not wait. If another process runs
  // under this name, that process is retired in turn.
  void boot_again();

  // Listens on a new port of ClusterConfig::rebind_ports, replaces every connection and publishes the
  // returned address in the map. Keeps the incarnation, the state and the sessions. Does not wait, and may
  // run in a handler. The old port accepts until the map has had the new one for 2 s.
  // Errors: io_error (no port is free; the old one stays).
  [[nodiscard]] Result<Address> rebind();

  // Uses `credentials` for later handshakes, with peers and with monitors. No session is reset.
  [[nodiscard]] Result<void> replace_credentials(const Credentials& credentials);

  // Drains for at most drain_timeout, and then shuts the messenger down. The drain has the monitors mark this
  // daemon down, serves until the connected peers have that epoch, and waits until the calls in both
  // directions have ended. Toward its end, it rejects new calls with unavailable. So stop the workers only
  // afterward. Handlers run meanwhile, on the calling thread for each ApplicationLoop that no other thread
  // has attached. In a handler, this waits only for the mark-down.
  void shutdown();

 private:
  explicit ClusterMember(std::unique_ptr<cluster::MemberRuntime> runtime);

  std::unique_ptr<cluster::MemberRuntime> runtime_;
};

}  // namespace seqlink
