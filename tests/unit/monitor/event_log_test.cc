// The event log in the state machine.
#include "monitor/state/event_log.h"

#include <fmt/core.h>

#include "map/map_events.h"
#include "monitor/state/access_policy.h"
#include "monitor/state/feature_version.h"
#include "monitor/storage/encoding.h"
#include "support/monitor/memory_disk.h"
#include "unit/monitor/test_helpers.h"

namespace seqlink::monitor {
namespace {

using client::proto::ListEvents;
using map::proto::Event;
using map::proto::EventBatch;
using map::proto::EventPage;
using testing::ElementsAre;

class EventLogTest : public testing::Test {
 protected:
  static EventBatch make_batch(const Event& event, std::int64_t time_us = 1) {
    EventBatch batch;
    batch.set_time_us(time_us);
    batch.add_events(event.SerializeAsString());
    return batch;
  }
  void append_batch(const EventBatch& batch) {
    apply_command(*store, encode_command(CommandKind::events, batch));
  }

  // Follows all pages.
  std::vector<std::string> list_changes(ListEvents request = {}) {
    std::vector<std::string> changes;
    EventPage page;
    discarded_time_us = 0;
    do {
      client::proto::Response response;
      require_value(execute_list_events(*store->create_snapshot(), request, response));
      EXPECT_LT(response.ByteSizeLong(), 512 << 10);
      page = parse_proto<EventPage>(response.event_page()).value();
      for (const EventPage::Item& item : page.items())
        changes.push_back(parse_proto<Event>(item.event()).value().change());
      discarded_time_us = std::max(discarded_time_us, page.discarded_time_us());
      request.set_after_number(page.next_after_number());
    } while (page.has_next_after_number());
    return changes;
  }

  MemoryDisk disk;
  std::shared_ptr<Database> store = require_value(disk.open_database({1}, OpenMode::create));
  std::int64_t discarded_time_us = 0;  // Of the last list.
};

TEST_F(EventLogTest, NumbersAfterAForcedRecoveryExceedThoseThatWereGivenUp) {
  const auto start_history = [this](std::uint64_t term) {
    const consensus::Position parent = require_value(read_store_state(*store->create_snapshot())).applied;
    consensus::Membership membership = consensus::make_initial_membership({{"monitor.0", "192.0.2.1:7100"}});
    membership.index = parent.index.get_next();
    membership.add_fork({.parent = parent, .term = {term}, .settled_index = parent.index, .id = {term}});
    const consensus::Entry entry{
        {term}, membership.index, Payload::adopt_string(consensus::encode_membership(membership))};
    require_value(apply_entries(*store, {{.entry = entry}}));
    append_batch(make_batch(map::make_event(EventKind::monitors, std::to_string(term))));
  };
  ListEvents request;
  request.set_after_number(1'000'000);
  // A monitor of release 0.5.0 may apply the same entries.
  start_history(1'800'000'000'000'000);
  EXPECT_THAT(list_changes(request), ElementsAre());
  apply_command(*store,
                encode_command(CommandKind::enable_features, encode_feature_version(kLatestFeatureVersion)));
  start_history(1'900'000'000'000'000);
  EXPECT_THAT(list_changes(request), ElementsAre("1900000000000000"));
}

TEST_F(EventLogTest, EventNamesTheEpochToWhichRecoveriesHaveMovedItsChange) {
  Event event = map::make_event(EventKind::map_value, "set");
  event.set_map_epoch(7);
  append_batch(make_batch(event));
  StoreTransaction transaction = require_value(StoreTransaction::begin(*store));
  for (const auto& [base_epoch, epoch] : std::map<std::uint64_t, std::uint64_t>{{7, 1000}, {1000, 2000}}) {
    map::proto::MapMessage command;
    command.mutable_update()->set_base_epoch(base_epoch);
    command.mutable_update()->set_epoch(epoch);
    command.mutable_update()->add_value_records(map::encode_value_record({"key", "value", {epoch}}));
    require_value(transaction.write_value(Family::map, fmt::format("skip/{:020}", epoch),
                                          std::string(map::encode_map_message(command).payload.get_text())));
  }
  require_value(std::move(transaction).commit());
  client::proto::Response response;
  require_value(execute_list_events(*store->create_snapshot(), {}, response));
  const EventPage page = parse_proto<EventPage>(response.event_page()).value();
  EXPECT_EQ(parse_proto<Event>(page.items(0).event()).value().map_epoch(), 2000);
}

TEST_F(EventLogTest, SubjectMatchesTheHostOfADaemonAndTheNameOfAFencedClient) {
  EventBatch batch;
  map::EpochChanges changes;
  changes.daemons["daemon.0"].entry.host = "host.0";
  map::add_daemon_events({}, changes, {}, batch);
  map::add_expiry_events({1}, {"client.a@0123456789abcdef"}, batch);
  append_batch(batch);
  for (const auto& [subject, expected_count] :
       std::map<std::string, std::size_t>{{"host.0", 1}, {"client.a", 1}, {"client", 0}, {"host.1", 0}}) {
    ListEvents request;
    request.set_subject(subject);
    EXPECT_EQ(list_changes(request).size(), expected_count) << subject;
  }
}

TEST_F(EventLogTest, StormDiscardsOnlyTheOldestEventsOfItsOwnQueue) {
  append_batch(make_batch(map::make_event(EventKind::daemon, "held", "admin.0")));
  append_batch(make_batch(map::make_event(EventKind::access, "write granted", "admin.0")));
  constexpr int kStormCount = 1000;
  for (int index = 0; index < kStormCount; ++index) {
    for (Event event : {map::make_event(EventKind::daemon, std::to_string(index)),
                        map::make_event(EventKind::map_value, "set", "admin.0")}) {
      event.set_details(std::string(10'000, 'd'));
      append_batch(make_batch(event, /*time_us=*/100 + index));
    }
  }
  EXPECT_LT(require_value(read_store_state(*store->create_snapshot())).digest.byte_count,
            2 * kMaxEventQueueBytes * 101 / 100);

  ListEvents request;
  request.set_kind(static_cast<std::uint32_t>(EventKind::daemon));
  const std::vector<std::string> changes = list_changes(request);
  ASSERT_GT(changes.size(), 400);
  EXPECT_EQ(changes.front(), "held");
  const int first_kept = kStormCount - static_cast<int>(changes.size() - 1);
  for (int index = first_kept; index < kStormCount; ++index)
    ASSERT_EQ(changes[index - first_kept + 1], std::to_string(index));
  EXPECT_EQ(discarded_time_us, 100 + first_kept - 1);

  request.set_min_time_us(100 + first_kept);
  EXPECT_EQ(list_changes(request).size(), changes.size() - 1);
  EXPECT_EQ(discarded_time_us, 0);
  request.Clear();
  request.set_kind(static_cast<std::uint32_t>(EventKind::access));
  EXPECT_THAT(list_changes(request), ElementsAre("write granted"));
  EXPECT_EQ(discarded_time_us, 0);
}

TEST_F(EventLogTest, ChangeWithoutEffectHasNoEvent) {
  client::proto::Request grant = make_write(1, "", "");
  grant.mutable_change_access()->mutable_add_grant()->set_name("client.a");
  grant.mutable_proposal()->set_events(
      make_batch(make_access_event(grant.change_access(), "admin.0#1")).SerializeAsString());
  apply_request(*store, grant);
  apply_request(*store, grant);
  grant.set_request_number(2);
  apply_request(*store, grant);

  const Payload map_command = encode_described_map_command(
      make_batch(map::make_event(EventKind::daemon, "down")).SerializeAsString(), "command");
  EXPECT_EQ(match_command({.data = map_command}, CommandKind::map), "command");
  require_value(apply_entries(
      *store, {{{{1}, {4}, map_command}, {{"epoch/1", "command"}}}, {{{1}, {5}, map_command}}}));

  EventBatch members = make_batch(map::make_event(EventKind::monitors, "added"));
  members.set_member_list_index(3);
  append_batch(members);
  append_batch(members);
  EXPECT_THAT(list_changes(), ElementsAre("read granted", "down", "added"));
}

TEST_F(EventLogTest, BootOfManyDaemonsCostsOnlyTheirNames) {
  map::EpochChanges changes;
  std::size_t name_bytes = 0;
  for (int index = 0; index < 16'000; ++index) {
    const std::string name = fmt::format("daemon.{}", index);
    changes.daemons[name].entry.name = name;
    name_bytes += name.size();
  }
  EventBatch batch;
  map::add_daemon_events({}, changes, {}, batch);
  EXPECT_LT(batch.ByteSizeLong(), name_bytes * 5 / 4);
  append_batch(batch);
  EXPECT_EQ(list_changes().size(), 16);
  ListEvents request;
  request.set_subject("daemon.15999");
  EXPECT_THAT(list_changes(request), ElementsAre("up"));
}

}  // namespace
}  // namespace seqlink::monitor
