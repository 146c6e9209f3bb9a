// The key-value clients of [monitor_traffic]. They run on their own threads and record every request and
// result in the history directory. One thread owns the MonitorLoad object.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <string>

#include "seqlink/config.h"

namespace seqlink::check {

struct MonitorLoadConfig {
  std::filesystem::path history_directory;
  std::string client_name;  // The common name of `credentials`.
  Credentials credentials;
  std::map<std::string, Address> monitor_addresses;  // By name, such as monitor.0.
  std::uint64_t seed = 0;

  // With all three at 0, the load only observes the monitors' syncs.
  double preload_mib = 0;
  double writes_per_s = 0;
  double reads_per_s = 0;
  std::size_t value_bytes = 1024;
  std::uint64_t key_count = 1;
  double key_skew = 0;
  std::size_t lock_holder_count = 0;  // See lock_load.h.
};

class MonitorLoad {
 public:
  [[nodiscard]] static Result<std::unique_ptr<MonitorLoad>> create(MonitorLoadConfig config);
  ~MonitorLoad();

  // Writes config.preload_mib, and blocks until all of it is confirmed.
  [[nodiscard]] Result<void> preload_store();

  // Issues requests with Poisson arrivals from `start_time` until `stop_time`. Returns at once.
  void start_traffic(TimePoint start_time, TimePoint stop_time);

  // Stops the traffic, and waits up to `timeout` for outstanding requests and for every reachable monitor
  // to catch up. Stop and dump the monitors after this.
  void finish_traffic(Duration timeout);

 private:
  struct State;
  explicit MonitorLoad(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace seqlink::check
