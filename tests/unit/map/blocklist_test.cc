// The blocklist's limits, and the updates for subscribers that are far behind.
#include <gtest/gtest.h>

#include "common/client_id.h"
#include "map/blocklist_operations.h"
#include "map/map_store.h"

namespace seqlink::map {
namespace {

using namespace std::chrono_literals;

// Changes the clients with the numbers from `first_number` to `last_number`, in one epoch.
void commit_changes(DaemonMap& map, std::string_view name, std::uint64_t first_number,
                    std::uint64_t last_number, Duration duration) {
  proto::MapUpdate update;
  update.set_base_epoch(map.get_epoch().value);
  update.set_epoch(map.get_epoch().value + 1);
  for (std::uint64_t number = first_number; number <= last_number; ++number)
    update.add_blocklist_records(
        encode_blocklist_record({make_client_id(name, number), duration, {update.epoch()}}));
  ASSERT_TRUE(map.apply_update(update));
}

bool can_add_client(const DaemonMap& map, std::string_view name, std::uint64_t number = 0) {
  proto::AdminRequest request;
  request.set_operation(proto::AdminRequest::CHANGE_BLOCKLIST);
  request.set_key(make_client_id(name, number));
  request.set_duration_ms(1000);
  EpochChanges changes;
  const auto change = add_blocklist_changes(map, request, changes);
  EXPECT_TRUE(change || change.error().code == ErrorCode::resource_exhausted);
  return change.has_value();
}

TEST(BlocklistTest, OneTenantCannotKeepAnotherFromFencing) {
  DaemonMap map;
  commit_changes(map, "client.greedy", 1, kMaxBlocklistEntryCount / 2 - 1, 1h);
  EXPECT_TRUE(can_add_client(map, "client.greedy"));
  commit_changes(map, "client.other", 1, kReservedBlocklistEntriesPerName - 1, 1h);
  EXPECT_FALSE(can_add_client(map, "client.greedy"));
  EXPECT_TRUE(can_add_client(map, "client.greedy", 1));  // It has an entry.
  EXPECT_TRUE(can_add_client(map, "client.other"));
  EXPECT_TRUE(can_add_client(map, "client.greed"));
  commit_changes(map, "client.third", 1, kMaxBlocklistEntryCount / 2, 1h);
  EXPECT_FALSE(can_add_client(map, "client.other"));
}

TEST(BlocklistTest, VersionOfEachDaemonDecidesOnATakeOver) {
  for (const std::string version : {"", "0.4.0", "0.5.1", "0.6.0", "0.10.0"}) {
    const MapEntry entry{{.name = "daemon.0",
                          .host = "host.0",
                          .address = {"127.0.0.1", 7000},
                          .incarnation = {1},
                          .state_epoch = {1},
                          .version = version},
                         /*boot_nonce=*/1,
                         {1}};
    proto::MapUpdate update;
    update.set_epoch(1);
    update.add_records(encode_record(entry));
    DaemonMap map;
    ASSERT_TRUE(map.apply_update(update));
    EXPECT_EQ(check_take_over_support(map).has_value(), version == "0.6.0" || version == "0.10.0") << version;
  }
}

TEST(BlocklistTest, SubscriberAtAnyEpochGetsExactlyWhatItLacks) {
  DaemonMap monitor;
  std::vector<DaemonMap> subscribers;
  const auto change_and_check = [&](std::uint64_t first_number, std::uint64_t last_number,
                                    Duration duration) {
    subscribers.push_back(monitor);
    commit_changes(monitor, "client.0", first_number, last_number, duration);
    for (const DaemonMap& subscriber : subscribers) {
      for (MapEpoch base_epoch; base_epoch <= subscriber.get_epoch(); base_epoch = base_epoch.get_next()) {
        DaemonMap map = subscriber;
        BlocklistEntries entries = map.get_blocklist().get_entries();
        const MapChanges changes =
            map.apply_update(monitor.make_update(base_epoch, UpdateFormat::compact)).value();
        for (const BlocklistEntry& change : changes.blocklist) {
          ASSERT_NE(entries[change.client_id], change);
          ASSERT_TRUE(!is_removal(change) ||
                      subscriber.get_blocklist().find_entry(change.client_id) != nullptr);
          entries[change.client_id] = change;
        }
        std::erase_if(entries, [](const auto& item) { return is_removal(item.second); });
        ASSERT_EQ(entries, monitor.get_blocklist().get_entries());
        ASSERT_EQ(map.get_blocklist().get_entries(), entries);
      }
    }
  };
  change_and_check(1, 1200, 1h);
  change_and_check(1, 10, 0s);
  change_and_check(5, 6, 2h);
  change_and_check(6, 6, 0s);
  EXPECT_EQ(monitor.make_update({3}, UpdateFormat::compact).blocklist_records_size(), 1);
  change_and_check(20, 1100, 0s);  // More removals than a monitor remembers.
  change_and_check(1, 1, 1h);
  EXPECT_TRUE(monitor.make_update({1}, UpdateFormat::compact).is_whole_blocklist());
}

TEST(BlocklistTest, ExpiryOfATakeOverDoesNotResendALongerList) {
  DaemonMap monitor;
  commit_changes(monitor, "client.0", 1, 10'000, 1h);
  commit_changes(monitor, "client.0", 1, 3000, 0s);
  EXPECT_EQ(monitor.make_update({1}, UpdateFormat::compact).blocklist_records_size(), 3000);
}

TEST(BlocklistTest, SubscriberLearnsOfAnEntryThatHasBegunAndEndedAlsoFromARestartedMonitor) {
  MapStore monitor;
  std::map<std::string, std::string> store;
  const auto commit_change = [&](std::uint64_t number, Duration duration) {
    proto::MapMessage body;
    proto::MapUpdate& update = *body.mutable_update();
    update.set_base_epoch(monitor.get_map().get_epoch().value);
    update.set_epoch(update.base_epoch() + 1);
    update.add_blocklist_records(
        encode_blocklist_record({make_client_id("client.0", number), duration, {update.epoch()}}));
    for (const StoreWrite& write : monitor.apply_command(encode_map_message(body).payload.get_text()))
      write.value ? void(store[write.key] = *write.value) : void(store.erase(write.key));
    return monitor.get_map();
  };
  const auto list_missed_fences = [&](const DaemonMap& map) {
    const proto::MapUpdate update = monitor.get_map().make_update(map.get_epoch(), UpdateFormat::compact);
    return map.get_blocklist().list_missed_fences(update, map.get_epoch()).value();
  };
  const DaemonMap earlier_subscriber = commit_change(1, 1h);
  const DaemonMap later_subscriber = commit_change(2, 1h);
  commit_change(2, 0s);
  commit_change(1, 0s);
  EXPECT_EQ(list_missed_fences(earlier_subscriber).client_ids, std::vector{make_client_id("client.0", 2)});
  EXPECT_FALSE(list_missed_fences(earlier_subscriber).has_unknown_clients);
  EXPECT_TRUE(list_missed_fences(later_subscriber).client_ids.empty());

  ASSERT_TRUE(monitor.load_map([&](const StoreVisitor& visit) -> Result<void> {
    for (const auto& [key, value] : store) visit(key, value);
    return {};
  }));
  EXPECT_TRUE(list_missed_fences(earlier_subscriber).has_unknown_clients);
  EXPECT_FALSE(list_missed_fences(later_subscriber).has_unknown_clients);
  EXPECT_FALSE(list_missed_fences(DaemonMap()).has_unknown_clients);
}

TEST(ClientIdTest, FollowsFromEachPeerNameOfTheClient) {
  const ClientId id = make_client_id("client.0", 0xabc);
  EXPECT_EQ(id, "client.0@0000000000000abc");
  EXPECT_EQ(get_client_id(make_client_peer_name("client.0", 0xabc, 1)), id);
  EXPECT_TRUE(make_client_peer_name("client.0", 0xabc, 2).starts_with(get_peer_name_prefix(id)));
  EXPECT_EQ(get_client_id("daemon.0"), "");
  for (const std::string& name :
       {make_client_peer_name("client.0", 0, 0xabc), std::string("client.0#abc.1")}) {
    EXPECT_EQ(get_client_id(name), "client.0@0000000000000000") << name;
    EXPECT_TRUE(name.starts_with(get_peer_name_prefix(get_client_id(name)))) << name;
  }
  for (const char* invalid_id :
       {"", "client.0", "@0000000000000abc", "client.0@abc", "client.0@0000000000000ABC"})
    EXPECT_FALSE(validate_client_id(invalid_id)) << invalid_id;
}

}  // namespace
}  // namespace seqlink::map
