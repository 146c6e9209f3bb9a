// A subscriber's map from compact updates, against the monitor's map from the commands.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <random>

#include "map/daemon_requests.h"

namespace seqlink::map {
namespace {

MapEntry make_entry(std::uint64_t index, MapEpoch epoch) {
  return {{.name = fmt::format("daemon.{}", index),
           .host = fmt::format("host.{}", index / 12),
           .address = {fmt::format("10.0.{}.{}", index / 3000, index / 12 % 250),
                       static_cast<std::uint16_t>(7000 + index % 12)},
           .incarnation = {1},
           .state_epoch = epoch,
           .version = "0.5.0",
           .labels = {{"rack", fmt::format("r{}", index / 240)}}},
          0,
          epoch};
}

class CompactMapTest : public testing::Test {
 protected:
  [[nodiscard]] MapEpoch get_next_epoch() const { return monitor_map.get_epoch().get_next(); }

  void commit_epoch(const std::vector<MapEntry>& entries, const std::vector<MapValue>& values = {}) {
    proto::MapUpdate update;
    update.set_base_epoch(monitor_map.get_epoch().value);
    update.set_epoch(get_next_epoch().value);
    for (const MapEntry& entry : entries) update.add_records(encode_record(entry));
    for (const MapValue& value : values) update.add_value_records(encode_value_record(value));
    ASSERT_TRUE(monitor_map.apply_update(update));
  }

  void boot_daemons(std::uint64_t count) {
    std::vector<MapEntry> entries;
    entries.reserve(count);
    for (std::uint64_t index = 0; index < count; ++index)
      entries.push_back(make_entry(index, get_next_epoch()));
    commit_epoch(entries);
  }

  MapEntry draw_change(std::uint64_t index) {
    MapEntry booted = make_entry(index, get_next_epoch());
    const MapEntry* current = monitor_map.find_entry(booted.name);
    if (current == nullptr || random() % 4 == 0) {
      booted.incarnation = {random() % 3 + 1};
      booted.supports_flags = random() % 2 == 0;
      if (random() % 2 == 0)
        booted.client_address = {"2001:db8::1", static_cast<std::uint16_t>(random() | 1)};
      return booted;
    }
    MapEntry entry =
        change_state(*current, static_cast<DaemonState>(random() % proto::DaemonState_ARRAYSIZE),
                     static_cast<StateCause>(random() % proto::StateCause_ARRAYSIZE), get_next_epoch());
    for (bool* flag : {&entry.is_stalled, &entry.is_held, &entry.is_unresponsive, &entry.is_removed})
      *flag = random() % 2 == 0;
    entry.stall_cause = static_cast<StallCause>(random() % proto::StallCause_ARRAYSIZE);
    entry.unresponsive_cause = static_cast<UnresponsiveCause>(random() % proto::UnresponsiveCause_ARRAYSIZE);
    if (random() % 8 == 0) entry.stalled_peers = {"daemon.1"};
    return entry;
  }

  std::mt19937_64 random{1};
  DaemonMap monitor_map;
};

TEST_F(CompactMapTest, SubscribersWithAnyLagAndAnEarlierBaseReachTheMonitorsMap) {
  std::vector<DaemonMap> subscriber_maps(8);
  for (int round = 0; round < 300; ++round) {
    std::vector<MapEntry> entries;
    for (std::uint64_t index = random() % 40; index < 100; index += 1 + random() % 60)
      entries.push_back(draw_change(index));
    MapValue value{.key = fmt::format("key{}", random() % 4), .epoch = get_next_epoch()};
    if (random() % 3 != 0) value.value = std::string(random() % 3, 'x');
    commit_epoch(entries, {value});

    for (std::size_t index = 0; index < subscriber_maps.size(); ++index) {
      if (random() % (index * index + 1) != 0) continue;
      DaemonMap& map = subscriber_maps[index];
      const MapEpoch known_epoch = map.get_epoch();
      const MapEpoch base_epoch{known_epoch.value - std::min(known_epoch.value, random() % 4)};
      const auto changes = map.apply_update(monitor_map.make_update(base_epoch, UpdateFormat::compact));
      ASSERT_TRUE(changes) << changes.error().message;
      ASSERT_EQ(changes->rows.size(), monitor_map.list_changed_entries(known_epoch).size());
      std::ignore = map.find_entry(fmt::format("daemon.{}", random() % 50));
      // The copy leaves the other entries of `map` encoded.
      ASSERT_EQ(DaemonMap(map).get_entries(), monitor_map.get_entries());
      ASSERT_EQ(map.get_values().get_values_by_key(), monitor_map.get_values().get_values_by_key());
    }
  }
}

TEST_F(CompactMapTest, MarkDownTakesAboutOneByteForEachDaemonAndChangesNoContact) {
  constexpr std::size_t kDaemonCount = 2400;
  boot_daemons(kDaemonCount);
  const proto::MapUpdate whole_map = monitor_map.make_update({}, UpdateFormat::compact);
  EXPECT_LT(whole_map.ByteSizeLong(), 32 * kDaemonCount);
  DaemonMap map;
  EXPECT_EQ(map.apply_update(whole_map).value().contact_changes.size(), kDaemonCount);
  const MapEntry* peer = map.find_entry("daemon.20");

  std::vector<MapEntry> entries;
  for (std::size_t index = 0; index < kDaemonCount; index += 20)
    entries.push_back(change_state(make_entry(index, {1}), DaemonState::down, StateCause::silence, {2}));
  commit_epoch(entries);
  const proto::MapUpdate update = monitor_map.make_update({1}, UpdateFormat::compact);
  EXPECT_LT(update.ByteSizeLong(), entries.size() + 40);
  EXPECT_TRUE(map.apply_update(update).value().contact_changes.empty());
  EXPECT_EQ(peer->state, DaemonState::down);
}

TEST_F(CompactMapTest, DaemonsOfOneHostShareTheirFieldsAlthoughTheyBootSeparately) {
  DaemonMap map;
  for (std::uint64_t index = 0; index < 2; ++index) {
    commit_epoch({make_entry(index, get_next_epoch())});
    ASSERT_TRUE(map.apply_update(monitor_map.make_update(map.get_epoch(), UpdateFormat::compact)));
  }
  EXPECT_EQ(map.get_table().find_row("daemon.0")->shared, map.get_table().find_row("daemon.1")->shared);
}

TEST_F(CompactMapTest, RefusedUpdateLeavesTheMapUnchanged) {
  boot_daemons(10);
  const DaemonMap original = monitor_map;
  commit_epoch({draw_change(1), draw_change(2), draw_change(3), draw_change(20), draw_change(21)});
  int refusal_count = 0;
  for (int round = 0; round < 2000; ++round) {
    proto::MapUpdate update = monitor_map.make_update({1}, UpdateFormat::compact);
    std::string& bytes = *update.mutable_compact_records();
    bytes[random() % bytes.size()] = static_cast<char>(random());
    DaemonMap map = original;
    const auto changes = map.apply_update(update);
    ASSERT_EQ(map.get_entries() == original.get_entries(), !changes);
    refusal_count += !changes && changes.error().code == ErrorCode::corrupt_data ? 1 : 0;
  }
  EXPECT_GT(refusal_count, 1000);
}

}  // namespace
}  // namespace seqlink::map
