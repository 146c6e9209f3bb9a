// The measurements, which are the same for both stores. Each takes a cluster with no member started, and
// throws if a read returns a wrong value or the cluster makes no progress.
#pragma once

#include <map>
#include <string>

#include "store_cluster.h"

namespace seqlink::benchmark {

using Figures = std::map<std::string, double>;

struct ScenarioOptions {
  std::filesystem::path directory;  // The cluster's.
  double duration_s = 1;
  std::size_t value_bytes = 1024;
  std::size_t key_count = 10000;
  std::vector<std::size_t> concurrencies{1, 256};
  std::size_t store_mib = 1024;
  std::size_t preload_value_bytes = 65536;
  std::size_t kill_count = 3;
  std::size_t watch_count = 10000;
  std::size_t watching_client_count = 100;
  std::size_t client_count = 1;
  double watch_duration_s = 4;
};

// Closed-loop writes, reads and two-key transactions of value_bytes, at each of the concurrencies.
Figures measure_throughput(StoreCluster& cluster, const ScenarioOptions& options);
// The median of sequential writes, beside those of an fdatasync and of a round trip over loopback TCP.
Figures measure_lone_write(StoreCluster& cluster, const ScenarioOptions& options);
// The write rate at 256 in flight beside watch_count watches on other prefixes, and before and after them.
Figures measure_watches(StoreCluster& cluster, const ScenarioOptions& options);
// From the start of a write until the last of watch_count watches has its value, and the rate of deliveries
// while one write follows another.
Figures measure_fan_out(StoreCluster& cluster, const ScenarioOptions& options);
// From SIGKILL or SIGSTOP of the leader until a write that was issued afterwards commits.
Figures measure_failover(StoreCluster& cluster, const ScenarioOptions& options);
// Writes of the largest value, and the slowest of the small writes beside each. Above etcd's limit.
Figures measure_large_values(StoreCluster& cluster, const ScenarioOptions& options);
// From the start of an empty member until it has caught up, under 1,000 writes a second.
Figures measure_sync(StoreCluster& cluster, const ScenarioOptions& options);

[[nodiscard]] double compute_percentile(std::vector<double> samples, double fraction);

}  // namespace seqlink::benchmark
