// A daemon's MonitorClient, which exists from its first use. Thread-safe.
//
// It has a session and a thread of its own. On the daemon's, a callback or a large value would delay the
// daemon's statuses, and so cause a verdict.
#pragma once

#include <memory>
#include <mutex>

#include "seqlink/monitor_client.h"

namespace seqlink::cluster {

class LazyMonitorClient {
 public:
  explicit LazyMonitorClient(ProcessConfig config) : config_(std::move(config)) {}

  // See ClusterMember::get_monitor_client.
  [[nodiscard]] Result<MonitorClient*> get_client();
  [[nodiscard]] Result<void> replace_credentials(const Credentials& credentials);
  // Fails the client's pending and later calls. The client stays valid.
  void close_client();

 private:
  std::mutex mutex_;  // Guards everything below.
  ProcessConfig config_;
  bool has_replaced_credentials_ = false;
  bool is_closed_ = false;
  std::unique_ptr<MonitorClient> client_;
};

}  // namespace seqlink::cluster
