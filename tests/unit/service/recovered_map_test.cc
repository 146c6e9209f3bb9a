// The epochs of the map's values, across elections and forced recoveries.
#include <gmock/gmock.h>

#include "map/events.pb.h"
#include "map/map_history.h"
#include "map/map_values.h"
#include "monitor/storage/encoding.h"
#include "unit/monitor/admin_commands.h"

namespace seqlink::monitor {
namespace {

using namespace std::chrono_literals;
using map::proto::AdminReply;
using map::proto::AdminRequest;

class RecoveredMapTest : public testing::Test {
 protected:
  RecoveredMapTest() {
    cluster.run_for(1s);
    leader = cluster.wait_for_leader();
  }

  client::proto::Request wrap_request(const AdminRequest& admin_request) {
    client::proto::Request request = make_write(++request_count, "key", "value");
    *request.mutable_admin() = admin_request;
    return request;
  }

  AdminReply execute_request(const AdminRequest& request) {
    const client::proto::Response response = cluster.execute_request(leader, wrap_request(request));
    EXPECT_EQ(response.error_message(), "");
    return response.admin();
  }

  static AdminRequest make_change(const std::string& value, const std::string& key = "key") {
    AdminRequest request;
    request.set_operation(AdminRequest::CHANGE_VALUE);
    request.set_key(key);
    request.set_value(value);
    return request;
  }

  static AdminRequest make_fence(const std::string& name) {
    AdminRequest request;
    request.set_operation(AdminRequest::CHANGE_BLOCKLIST);
    request.set_key(name + "@0123456789abcdef");
    request.set_duration_ms(3'600'000);
    return request;
  }

  std::vector<std::uint64_t> list_fence_event_epochs() {
    client::proto::Request request = make_get(++request_count, "");
    request.mutable_list_events()->set_kind(static_cast<std::uint32_t>(EventKind::blocklist));
    const auto page =
        parse_proto<map::proto::EventPage>(cluster.execute_request(leader, request).event_page());
    std::vector<std::uint64_t> epochs;
    for (const auto& item : page.value().items())
      epochs.push_back(parse_proto<map::proto::Event>(item.event()).value().map_epoch());
    return epochs;
  }

  // Sends the first request of the change, and returns the second.
  AdminRequest prepare_change(AdminRequest request) {
    request.set_request_id(request_count + 1);
    const AdminReply reply = execute_request(request);
    EXPECT_TRUE(reply.is_prepared());
    request.set_prepared_epoch(reply.epoch());
    return request;
  }

  MapValue read_value() {
    AdminRequest request;
    request.set_operation(AdminRequest::READ_VALUE);
    request.set_key("key");
    return require_value(map::decode_value_records(execute_request(request).value_records())).at(0);
  }

  Result<std::vector<MapChange>> list_changes(MapEpoch first_after_epoch) {
    return map::list_map_changes(first_after_epoch, [this](std::optional<MapEpoch> after_epoch) {
      AdminRequest request;
      request.set_operation(AdminRequest::READ_HISTORY);
      request.set_after_epoch(after_epoch.value_or(MapEpoch{}).value);
      return execute_request(request).history_page();
    });
  }

  // Monitor `id` receives the leader's next entry after `visible_count` others, and no later commit index.
  void hide_next_commit(std::size_t id, std::uint64_t visible_count = 0) {
    cluster.run_for(500ms);
    const consensus::LogIndex commit_index{
        cluster.get_node(leader).get_replica().get_status().commit_index.value + visible_count};
    cluster.filter_packet = [id, commit_index](const NodeCluster::Packet& packet) {
      if (packet.recipient != id || !packet.has_kind(PeerMessageKind::consensus)) return true;
      return require_value(consensus::decode_message(packet.message.payload)).index <= commit_index;
    };
  }

  void recover_from(std::size_t survivor) {
    for (std::size_t id = 0; id < 3; ++id) cluster.stop_monitor(id);
    for (std::size_t id = 0; id < 3; ++id)
      cluster.start_monitor(id, id == survivor ? std::nullopt : std::optional(MemoryDiskImage{}));
    cluster.filter_packet = nullptr;
    cluster.run_for(3s);
    force_recovery(cluster, {0, 1, 2});
    cluster.run_for(10s);
    leader = cluster.wait_for_leader();
  }

  void restart_monitors() {
    for (std::size_t id = 0; id < 3; ++id) cluster.start_monitor(id);
    cluster.run_for(10s);
    leader = cluster.wait_for_leader();
  }

  NodeCluster cluster;
  std::size_t leader = 0;
  std::uint64_t request_count = 0;
};

TEST_F(RecoveredMapTest, ConfirmedValueKeepsItsEpoch) {
  const std::size_t survivor = (leader + 1) % 3;
  const MapEpoch first_epoch{execute_request(make_change("first")).epoch()};
  // Its command fills a page of the history.
  const AdminRequest change = prepare_change(make_change(std::string(kMaxMapValueBytes, 'x')));
  hide_next_commit(survivor);
  const MapEpoch confirmed_epoch{execute_request(change).epoch()};
  cluster.run_for(50ms);
  recover_from(survivor);

  EXPECT_EQ(read_value().epoch, confirmed_epoch);
  EXPECT_EQ(execute_request(change).epoch(), confirmed_epoch.value);
  const std::vector<MapChange> changes = require_value(list_changes(first_epoch));
  ASSERT_EQ(changes.size(), 2);
  EXPECT_EQ(changes[0].epoch, confirmed_epoch);
  EXPECT_EQ(changes[0].values.size(), 1);
  EXPECT_THAT(changes[1].values, testing::IsEmpty());
  AdminRequest next_change = make_change("next");
  next_change.set_expected_value_epoch(confirmed_epoch.value);
  EXPECT_FALSE(execute_request(prepare_change(next_change)).has_failed_condition());
}

// The parameter is whether the fence shares its epoch with a value.
class RecoveredFenceTest : public RecoveredMapTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(Values, RecoveredFenceTest, testing::Bool());

TEST_P(RecoveredFenceTest, ConfirmedFenceKeepsItsEpochAndIsRepeated) {
  const bool has_value = GetParam();
  const std::size_t survivor = (leader + 1) % 3;
  const MapEpoch first_epoch{execute_request(make_change("first")).epoch()};
  const AdminRequest fence = prepare_change(make_fence("client.0"));
  const AdminRequest change = prepare_change(make_change("second"));
  hide_next_commit(survivor, has_value ? 1 : 0);
  if (has_value) {
    // The next two arrive during the proposal that answers this one, and so share an epoch.
    AdminRequest first_request = make_change("unused");
    first_request.set_request_id(request_count + 1);
    cluster.submit_request(leader, wrap_request(first_request));
    cluster.submit_request(leader, wrap_request(change));
  }
  cluster.submit_request(leader, wrap_request(fence));
  for (int count = 0; count < (has_value ? 2 : 0); ++count) cluster.wait_for_response();
  const MapEpoch confirmed_epoch{cluster.wait_for_response().admin().epoch()};
  ASSERT_EQ(confirmed_epoch, first_epoch.get_next());
  const std::vector<std::uint64_t> event_epochs = list_fence_event_epochs();
  ASSERT_EQ(event_epochs.back(), confirmed_epoch.value);
  recover_from(survivor);

  EXPECT_EQ(list_fence_event_epochs(), event_epochs);
  const std::vector<MapChange> changes = require_value(list_changes(first_epoch));
  ASSERT_EQ(changes.size(), 2);
  EXPECT_EQ(changes[0].epoch, confirmed_epoch);
  EXPECT_EQ(changes[0].blocklist.size(), 1);
  // A daemon can have confirmed_epoch of the lost history, without the fence.
  EXPECT_EQ(changes[1].blocklist.size(), 1);
  EXPECT_EQ(execute_request(fence).epoch(), changes[1].epoch.value);
  if (has_value) {
    EXPECT_EQ(execute_request(change).epoch(), confirmed_epoch.value);
    EXPECT_EQ(read_value().epoch, confirmed_epoch);
  }
}

TEST_F(RecoveredMapTest, KeptValueOfADeposedLeaderHasAnotherEpochThanTheLostOne) {
  const std::size_t survivor = leader;
  const AdminRequest change = prepare_change(make_change("kept"));
  cluster.filter_packet = [&](const NodeCluster::Packet& packet) {
    return packet.sender != survivor && packet.recipient != survivor;
  };
  cluster.submit_request(survivor, wrap_request(change));
  cluster.wait_for_response();
  cluster.stop_monitor(survivor);
  cluster.run_for(5s);
  leader = cluster.wait_for_leader();
  const MapEpoch lost_epoch{execute_request(prepare_change(make_change("lost"))).epoch()};
  recover_from(survivor);

  const MapValue value = read_value();
  ASSERT_EQ(value.value, "kept");
  EXPECT_NE(value.epoch, lost_epoch);
  // The lost history has had that epoch too, without the kept value.
  const Result<std::vector<MapChange>> changes = list_changes(value.epoch);
  ASSERT_FALSE(changes);
  EXPECT_EQ(changes.error().code, ErrorCode::not_found);
}

TEST_F(RecoveredMapTest, ElectionBetweenChangesAddsNoEpoch) {
  const std::uint64_t epoch = execute_request(prepare_change(make_change("first"))).epoch();
  restart_monitors();
  AdminRequest change = make_change("second");
  change.set_expected_map_epoch(epoch);
  const AdminReply reply = execute_request(prepare_change(change));
  EXPECT_FALSE(reply.has_failed_condition());
  EXPECT_EQ(reply.epoch(), epoch + 1);
}

TEST_F(RecoveredMapTest, ElectionAfterARaceAddsNoEpoch) {
  for (const auto set_condition :
       {&AdminRequest::set_expected_map_epoch, &AdminRequest::set_expected_value_epoch}) {
    const std::uint64_t epoch = execute_request(make_change("first")).epoch();
    AdminRequest change = make_change("raced");
    (change.*set_condition)(epoch);
    // The first changes nothing, and makes the others wait for one proposal.
    AdminRequest deletion = make_change("", "absent");
    deletion.clear_value();
    deletion.set_request_id(request_count + 100);
    for (const AdminRequest& request : {deletion, prepare_change(change), prepare_change(change)})
      cluster.submit_request(leader, wrap_request(request));
    for (int index = 0; index < 3; ++index) cluster.wait_for_response();
    ASSERT_EQ(read_value().epoch.value, epoch + 1);
    restart_monitors();
    AdminRequest next_change = make_change("next");
    next_change.set_expected_map_epoch(epoch + 1);
    EXPECT_FALSE(execute_request(prepare_change(next_change)).has_failed_condition());
  }
}

TEST_F(RecoveredMapTest, EpochThatAnEarlierLeaderHasReservedHasNoValue) {
  const AdminRequest change = prepare_change(make_change("value"));
  restart_monitors();
  const std::uint64_t epoch = execute_request(change).epoch();
  EXPECT_EQ(epoch, change.prepared_epoch() + 2);
  EXPECT_EQ(read_value().epoch.value, epoch);
  restart_monitors();
  EXPECT_EQ(execute_request(change).epoch(), epoch);
  EXPECT_THAT(require_value(list_changes({epoch})), testing::IsEmpty());
}

TEST_F(RecoveredMapTest, ChangeGetsTheNextEpochAfterAnotherHasTakenItsReservedOne) {
  const AdminRequest change = prepare_change(make_change("value"));
  const std::uint64_t epoch = execute_request(make_change("value", "other")).epoch();
  EXPECT_EQ(execute_request(change).epoch(), epoch + 1);
}

// A reservation writes to the store, but is no undecided change of the map.
TEST_F(RecoveredMapTest, UndecidedReservationMovesNoEarlierChange) {
  const std::size_t survivor = (leader + 1) % 3;
  const MapEpoch epoch{execute_request(make_change("first")).epoch()};
  hide_next_commit(survivor);
  prepare_change(make_change("second"));
  cluster.run_for(50ms);
  recover_from(survivor);
  EXPECT_EQ(read_value().epoch, epoch);
  EXPECT_EQ(require_value(list_changes(epoch)).size(), 1);
}

}  // namespace
}  // namespace seqlink::monitor
