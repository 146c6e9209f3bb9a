// The lifetime of an AddressChecker's results. tests/simulation/cluster covers its schedule.
#include "cluster/address_checker.h"

#include <gtest/gtest.h>

namespace seqlink::cluster {
namespace {

using namespace std::chrono_literals;

TEST(AddressCheckerTest, ProbesFromBeforeAReconnectDoNotMakeAnAddressUnreachable) {
  const map::MapEntry entry{{.name = "daemon.1", .address = {"192.0.2.1", 7000}}};
  AddressChecker checker;
  TimePoint now = TimePoint() + 1h;
  const auto start_probe = [&](std::uint64_t connection_count) {
    checker.set_peers({{.entry = &entry, .connection_count = connection_count, .is_heard = true}}, now += 1s);
    const std::vector<AddressProbe> probes = checker.take_probes();
    return probes.at(std::ranges::find(probes, AddressKind::peer, &AddressProbe::kind) - probes.begin());
  };
  checker.handle_probe_result(start_probe(1), ProbeResult::failed);
  EXPECT_EQ(checker.get_flags(entry.name, now), map::kUnreachable);

  const AddressProbe probe = start_probe(2);
  EXPECT_EQ(checker.get_flags(entry.name, now), map::kOverdue);
  checker.handle_probe_result(probe, ProbeResult::failed);
  EXPECT_EQ(checker.get_flags(entry.name, now), map::kUnreachable);
}

TEST(AddressCheckerTest, FailedPathIsOverdueUntilItsNewAddressIsProbed) {
  map::MapEntry entry{{.name = "daemon.1", .address = {"192.0.2.1", 7000}}};
  AddressChecker checker;
  TimePoint now = TimePoint() + 1h;
  const auto finish_probes = [&](ProbeResult result) {
    for (const AddressProbe& probe : checker.take_probes()) checker.handle_probe_result(probe, result);
  };
  checker.set_peers({{.entry = &entry, .is_heard = true}}, now);
  finish_probes(ProbeResult::failed);

  ++entry.address.port;
  checker.set_peers({{.entry = &entry, .is_heard = true}}, now += 1s);
  EXPECT_EQ(checker.get_flags(entry.name, now), map::kOverdue);
  finish_probes(ProbeResult::reached);
  EXPECT_EQ(checker.get_flags(entry.name, now), map::kReachable);
}

// After the end of an outage, the source IP can answer while an earlier probe of the address still fails.
TEST(AddressCheckerTest, AddressIsWrongOnlyIfItFailsAfterTheSourceIpHasAnswered) {
  const map::MapEntry entry{{.name = "daemon.1", .address = {"192.0.2.1", 7000}}};
  AddressChecker checker;
  TimePoint now = TimePoint() + 1h;
  const auto run_probes = [&] {
    checker.set_peers({{.entry = &entry, .is_heard = true}}, now += 2s);
    for (const AddressProbe& probe : checker.take_probes())
      checker.handle_probe_result(
          probe, probe.kind == AddressKind::source ? ProbeResult::reached : ProbeResult::failed);
    return checker.get_flags(entry.name, now);
  };
  EXPECT_EQ(run_probes(), map::kUnreachable);
  EXPECT_EQ(run_probes(), map::kUnreachable) << "both probes started together";
  EXPECT_EQ(run_probes(), map::kUnreachable | map::kMisaddressed);
}

TEST(AddressCheckerTest, ClientAddressIsUnreachableOnlyInANetworkThatHasAnswered) {
  std::vector<map::MapEntry> entries;
  for (const char* name : {"daemon.1", "daemon.2", "daemon.3"})
    entries.push_back({{.name = name, .client_address = Address{"192.0.2.1", 7300}}});
  AddressChecker checker;
  const TimePoint now = TimePoint() + 1h;
  std::vector<AddressChecker::ObservedPeer> peers;
  peers.reserve(entries.size());
  for (const map::MapEntry& entry : entries)
    peers.push_back({.entry = &entry, .is_heard = true, .is_queried = true});
  checker.set_peers(peers, now);
  for (AddressProbe& probe : checker.take_probes()) {
    probe.network = probe.peer_name == "daemon.3" ? "another rack" : "this rack";
    const bool is_reached = probe.kind == AddressKind::peer || probe.peer_name == "daemon.1";
    checker.handle_probe_result(probe, is_reached ? ProbeResult::reached : ProbeResult::failed);
  }
  EXPECT_EQ(checker.get_flags("daemon.2", now), map::kReachable | map::kClientUnreachable);
  EXPECT_EQ(checker.get_flags("daemon.3", now), map::kReachable);
}

}  // namespace
}  // namespace seqlink::cluster
