#include <fmt/core.h>
#include <gtest/gtest.h>

#include <set>

#include "cluster/observer_selection.h"
#include "map/timing.h"

namespace seqlink::cluster {
namespace {

// Every fifth daemon is down.
map::DaemonMap make_map(std::size_t host_count, std::size_t daemons_per_host) {
  map::proto::MapUpdate update;
  update.set_epoch(1);
  for (std::size_t index = 0; index < host_count * daemons_per_host; ++index) {
    update.add_records(map::encode_record({{.name = fmt::format("daemon.{}", index),
                                            .host = fmt::format("host.{}", index / daemons_per_host),
                                            .address = {"192.0.2.1", 7000},
                                            .incarnation = {1},
                                            .state = index % 5 == 0 ? DaemonState::down : DaemonState::up,
                                            .state_epoch = {1}},
                                           1,
                                           MapEpoch{1}}));
  }
  map::DaemonMap daemon_map;
  EXPECT_TRUE(daemon_map.apply_update(update));
  return daemon_map;
}

TEST(NeighborSelectionTest, EachDaemonIsProbedOnceFromEachOfThreeOtherHosts) {
  for (const std::size_t host_count : {2, 3, 4, 30}) {
    const map::DaemonMap daemon_map = make_map(host_count, 12);
    std::map<std::string, std::multiset<std::string>> prober_hosts;
    for (const auto& [name, entry] : daemon_map.get_entries()) {
      if (entry.state != DaemonState::up) continue;
      for (const map::MapEntry* neighbor : select_neighbors(entry, daemon_map)) {
        if (neighbor != &entry) prober_hosts[neighbor->name].insert(entry.host);
      }
    }
    for (const auto& [name, entry] : daemon_map.get_entries()) {
      const std::multiset<std::string>& hosts = prober_hosts[name];
      EXPECT_EQ(hosts.size(), std::min(host_count - 1, map::kNeighborHostCount)) << name;
      EXPECT_EQ(std::set(hosts.begin(), hosts.end()).size(), hosts.size()) << name;
      EXPECT_FALSE(hosts.contains(entry.host)) << name;
    }
  }
}

TEST(NeighborSelectionTest, OnOneHostEachDaemonThatIsUpIsProbedByItselfAndOneOther) {
  const map::DaemonMap daemon_map = make_map(1, 12);
  std::map<std::string, std::multiset<std::string>> probers;
  for (const auto& [name, entry] : daemon_map.get_entries()) {
    if (entry.state != DaemonState::up) continue;
    for (const map::MapEntry* neighbor : select_neighbors(entry, daemon_map))
      probers[neighbor->name].insert(name);
  }
  for (const auto& [name, entry] : daemon_map.get_entries()) {
    EXPECT_EQ(probers[name].size(), entry.state == DaemonState::up ? 2 : 0) << name;
    EXPECT_EQ(probers[name].count(name), entry.state == DaemonState::up ? 1 : 0) << name;
  }
}

}  // namespace
}  // namespace seqlink::cluster
