// A client that holds the store's exclusive lock, and keeps the placement table current. Thread-safe.
#pragma once

#include <seqlink/cluster_client.h>
#include <seqlink/monitor_client.h>

#include <list>
#include <map>
#include <mutex>
#include <thread>

#include "protocol.h"

namespace object_store {

[[noreturn]] inline void exit_as_fenced() {
  std::cerr << "fenced: another client has taken over\n";
  std::_Exit(3);
}

class Client {
 public:
  using Reply = seqlink::Expected<Object, seqlink::ErrorCode>;

  // Waits for the lock, and fences its previous holder.
  Client(const seqlink::ProcessConfig& config, std::vector<std::string> daemon_names);

  [[nodiscard]] std::uint64_t get_fencing_token() const { return take_over_->locks[0].get_fencing_token(); }
  [[nodiscard]] seqlink::MapEpoch get_placement_epoch();
  // Goes to the object's primary, and ends as soon as the table names another one.
  [[nodiscard]] Reply write_object(const std::string& name, const Object& object);
  // Ends as soon as that daemon is unavailable.
  [[nodiscard]] Reply read_object(const std::string& daemon_name, Kind kind, const std::string& name);

 private:
  struct PendingCall {
    std::string daemon_name;
    std::string written_name;  // Empty for a read.
    seqlink::CallHandle handle;
  };

  [[nodiscard]] seqlink::Result<std::string> get_lock_prefix(const std::string& certificate_name);
  [[nodiscard]] seqlink::Result<void> take_over(const std::string& key_prefix);
  // Changes nothing if the table stays the same.
  [[nodiscard]] seqlink::Result<seqlink::MapValueResult> write_placement();
  [[nodiscard]] Reply call_daemon(std::unique_lock<std::mutex>& lock, PendingCall call,
                                  const seqlink::Message& request);
  void probe_lagging_daemons();
  // These two require mutex_.
  [[nodiscard]] seqlink::MapEpoch get_request_epoch() const;
  [[nodiscard]] bool is_available(const std::string& daemon_name) const;
  void handle_map_change(const seqlink::DaemonList& changes);

  const std::vector<std::string> daemon_names_;

  std::mutex mutex_;
  Placement placement_;           // Guarded by mutex_.
  std::list<PendingCall> calls_;  // Guarded by mutex_.
  // The daemons that could not get the table's epoch, and whether a probe is pending. Guarded by mutex_.
  std::map<std::string, bool> lagging_daemons_;

  // Both have the same ClientId, so one entry of the blocklist fences both.
  std::unique_ptr<seqlink::MonitorClient> monitors_;
  std::unique_ptr<seqlink::ClusterClient> cluster_;
  std::optional<seqlink::TakeOver> take_over_;  // Constant after the constructor.
  std::jthread placement_thread_;
};

}  // namespace object_store
