// What a client of the storage daemons links: a Messenger that follows the cluster map.
//
//   auto config = seqlink::load_process_config("client.0/seqlink.toml");
//   auto client = seqlink::ClusterClient::create(*config, {.on_message = handle_message});
//   auto session = (*client)->get_messenger().open_session("daemon.8");
//
// The monitors push each change of the map. The client is not in the map, and reports no failures. Every
// function is safe from any thread.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string_view>

#include "seqlink/cluster_map.h"
#include "seqlink/messenger.h"
#include "seqlink/monitor_client.h"
#include "seqlink/process_config.h"

namespace seqlink {

namespace cluster {
class ClientRuntime;
}  // namespace cluster

// Gets the latest entry of each daemon and value that changed since the previous call, and the whole map in
// the first call. It runs on the messenger's first dispatch thread, which already knows the addresses.
using MapChangeHandler = std::function<void(const DaemonList&)>;

class ClusterClient {
 public:
  // config.messenger must have is_client set, and the monitors in peer_addresses. Does not wait for the map.
  // Handlers may run before this returns. Errors: invalid_argument, and those of Messenger::create.
  [[nodiscard]] static Result<std::unique_ptr<ClusterClient>> create(
      const ProcessConfig& config, Handlers handlers = {}, MapChangeHandler on_map_change = {},
      MonitorClientOptions monitor_options = {});

  ClusterClient(const ClusterClient&) = delete;
  ClusterClient& operator=(const ClusterClient&) = delete;
  // Calls shutdown. Must not run in a handler.
  ~ClusterClient();

  // Waits until the client has a map. Must not run in a handler. Errors: timed_out, shutting_down,
  // unavailable (the monitors have lost an epoch of this client's map; create a new client).
  [[nodiscard]] Result<void> wait_for_map(Duration timeout) const;

  // Opens sessions to daemons by name, at their client_address if they have one. Messages queue until the
  // daemon is in the map, and a session is reset when its daemon restarts or is retired.
  [[nodiscard]] Messenger& get_messenger() const;
  // What the daemons get from Session::get_peer_client_id.
  [[nodiscard]] ClientId get_client_id() const { return get_messenger().get_client_id(); }

  // The store, on the session and the thread that carry the map. So a callback that blocks also delays the
  // map. After shutdown, its calls fail with shutting_down.
  [[nodiscard]] MonitorClient& get_monitor_client() const { return *monitor_client_; }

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

  // Uses `credentials` for later handshakes, with daemons and with monitors. No session is reset.
  [[nodiscard]] Result<void> replace_credentials(const Credentials& credentials);

  // Stops following the map, and shuts the monitor client and then the messenger down. Must not run in a
  // callback of the former.
  void shutdown();

 private:
  explicit ClusterClient(std::unique_ptr<cluster::ClientRuntime> runtime);

  std::unique_ptr<cluster::ClientRuntime> runtime_;
  std::unique_ptr<MonitorClient> monitor_client_;
};

}  // namespace seqlink
