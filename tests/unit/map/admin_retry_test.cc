// The two requests of an administrator's change, and their copies.
#include <gtest/gtest.h>

#include "map/map_history.h"
#include "map/map_service.h"
#include "map/map_store.h"

namespace seqlink::map {
namespace {

using namespace std::chrono_literals;
using proto::AdminReply;
using proto::AdminRequest;

class AdminRetryTest : public testing::Test, public MapHost {
 protected:
  AdminRetryTest() { start_leader(); }

  bool send_map_message(const std::string& /*peer_name*/, const Message& /*message*/) override {
    return true;
  }
  void propose_map_command(std::string command) override { proposals.push_back(std::move(command)); }

  // Replaces the service by one that knows only the store.
  void start_leader() {
    service = std::make_unique<MapService>("monitor.0", *this);
    const auto scan_store = [this](const StoreVisitor& visit) -> Result<void> {
      for (const auto& [key, value] : store) visit(key, value);
      return {};
    };
    EXPECT_TRUE(service->load_map(scan_store, now));
    service->set_leader("monitor.0", 1, now);
  }

  // All of `requests` arrive before the first proposal.
  std::vector<Result<AdminReply>> execute_requests(const std::vector<AdminRequest>& requests,
                                                   int proposal_count = 1) {
    std::vector<Result<AdminReply>> replies;
    for (const AdminRequest& request : requests) {
      service->handle_admin_request("admin.0#1", request, now,
                                    [&](Result<AdminReply> reply) { replies.push_back(std::move(reply)); });
    }
    for (int index = 0; index < proposal_count; ++index) commit_proposal();
    return replies;
  }

  void commit_proposal() {
    service->handle_tick(now += 100ms);
    for (const std::string& command : std::exchange(proposals, {})) {
      for (const StoreWrite& write : service->apply_command(command, now)) {
        store.erase(write.key);
        if (write.value) store[write.key] = *write.value;
      }
    }
  }

  Result<AdminReply> execute_request(const AdminRequest& request) {
    return execute_requests({request}).at(0);
  }

  static AdminRequest make_request(bool is_start) {
    AdminRequest request;
    request.set_operation(is_start ? AdminRequest::START_MAINTENANCE : AdminRequest::END_MAINTENANCE);
    return request;
  }

  // Returns the second request of a start of the maintenance.
  AdminRequest prepare_start() {
    AdminRequest request = make_request(true);
    request.set_request_id(7);
    const AdminReply reply = execute_request(request).value();
    EXPECT_TRUE(reply.is_prepared());
    EXPECT_FALSE(is_in_maintenance());
    request.set_prepared_epoch(reply.epoch());
    return request;
  }

  bool is_in_maintenance() {
    return decode_admin_reply(execute_request({}).value()).value().settings.is_in_maintenance;
  }

  TimePoint now{1h};
  std::vector<std::string> proposals;
  std::map<std::string, std::string> store;
  std::unique_ptr<MapService> service;
};

TEST_F(AdminRetryTest, NextLeaderAnswersACopyWithTheEpochOfTheChange) {
  const AdminRequest start = prepare_start();
  const std::uint64_t epoch = execute_request(start).value().epoch();
  ASSERT_TRUE(execute_request(make_request(false)));
  start_leader();
  EXPECT_EQ(execute_request(start).value().epoch(), epoch);
  EXPECT_FALSE(is_in_maintenance());
}

TEST_F(AdminRetryTest, CopiesThatWaitTogetherChangeNothing) {
  const AdminRequest start = prepare_start();
  const auto replies = execute_requests({start, start, make_request(false), start}, 3);
  ASSERT_EQ(replies.size(), 4);
  const std::uint64_t epoch = replies[0].value().epoch();
  EXPECT_EQ(replies[1].value().epoch(), epoch);
  EXPECT_EQ(replies[2].value().epoch(), epoch + 1);
  EXPECT_EQ(replies[3].value().epoch(), epoch);
  EXPECT_FALSE(is_in_maintenance());
}

TEST_F(AdminRetryTest, PreparedRequestThatChangesNothingIsRecordedToo) {
  const AdminRequest start = prepare_start();
  for (const AdminRequest& request : {make_request(true), start, make_request(false), start})
    ASSERT_TRUE(execute_request(request));
  EXPECT_FALSE(is_in_maintenance());
}

// The second copy precedes the request in the log, so its commit does not show that the map is still current.
TEST_F(AdminRetryTest, CopyOfAnEarlierProposalAnswersNoLaterRequest) {
  int reply_count = 0;
  const auto propose_request = [&] {
    service->handle_admin_request("admin.0#1", make_request(false), now,
                                  [&](const Result<AdminReply>&) { ++reply_count; });
    service->handle_tick(now += 100ms);
  };
  propose_request();
  service->handle_tick(now += 1s);
  ASSERT_EQ(proposals.size(), 2);
  std::ignore = service->apply_command(proposals.at(0), now);
  propose_request();
  std::ignore = service->apply_command(proposals.at(1), now);
  EXPECT_EQ(reply_count, 1);
  std::ignore = service->apply_command(proposals.at(2), now);
  EXPECT_EQ(reply_count, 2);
}

TEST_F(AdminRetryTest, NewHistoryContainsOnlyKeptEpochsAlsoOnceTheyAreNotRetained) {
  ASSERT_TRUE(execute_request(make_request(true)));
  const MapEpoch kept_epoch = service->get_epoch();
  const std::uint64_t kept_digest = service->get_digest();
  const auto expect_only_kept_epoch = [&] {
    EXPECT_TRUE(service->contains_epoch({}, 0));
    EXPECT_TRUE(service->contains_epoch(kept_epoch, kept_digest));
    EXPECT_FALSE(service->contains_epoch(kept_epoch, kept_digest + 1));
    EXPECT_FALSE(service->contains_epoch(kept_epoch.get_next(), 0));
  };
  expect_only_kept_epoch();
  proposals.push_back(service->make_history_command({1'000'000}, /*is_epoch_settled=*/true));
  execute_requests({});
  expect_only_kept_epoch();
  for (std::uint64_t count = 0; count < kRetainedEpochCount; ++count)
    ASSERT_TRUE(execute_request(make_request(count % 2 == 1)));
  expect_only_kept_epoch();
  start_leader();
  expect_only_kept_epoch();
}

TEST_F(AdminRetryTest, CancelledChangeDoesNotApply) {
  const AdminRequest start = prepare_start();
  AdminRequest cancellation;
  cancellation.set_operation(AdminRequest::CANCEL);
  cancellation.add_abandoned_request_ids(start.request_id());
  cancellation.set_key("client.a/");
  EXPECT_FALSE(execute_request(cancellation));
  cancellation.set_key("map:");
  const std::uint64_t epoch = execute_request(cancellation).value().epoch();
  EXPECT_EQ(execute_request(cancellation).value().epoch(), epoch);
  start_leader();
  ASSERT_TRUE(execute_request(start));
  EXPECT_FALSE(is_in_maintenance());
}

TEST_F(AdminRetryTest, ChangeThatForcedRecoveriesHaveRenumberedHasOneEpoch) {
  AdminRequest deletion;
  deletion.set_operation(AdminRequest::CHANGE_VALUE);
  deletion.set_key("deleted");
  deletion.set_value("value");
  const MapEpoch prepared_epoch{execute_request(deletion).value().epoch()};
  deletion.clear_value();
  AdminRequest change = deletion;
  change.set_key("changed");
  change.set_value("value");
  change.set_request_id(7);
  change.set_prepared_epoch(prepared_epoch.value);
  execute_requests({change, deletion});
  for (const MapEpoch first_epoch : {MapEpoch{1000}, MapEpoch{2000}}) {
    proposals.push_back(service->make_history_command(first_epoch, /*is_epoch_settled=*/false));
    execute_requests({});
    for (int start_count = 0; start_count < 2; ++start_count, start_leader()) {
      EXPECT_EQ(execute_request(change).value().epoch(), first_epoch.value);
      const std::vector<MapChange> changes =
          list_map_changes(prepared_epoch, [this](auto after_epoch) {
            AdminRequest read;
            read.set_operation(AdminRequest::READ_HISTORY);
            read.set_after_epoch(after_epoch.value_or(MapEpoch{}).value);
            return execute_request(read).map([](const AdminReply& reply) { return reply.history_page(); });
          }).value();
      ASSERT_EQ(changes.size(), 1);
      EXPECT_EQ(changes[0].epoch, first_epoch);
      ASSERT_EQ(changes[0].values.size(), 2);
      for (const MapValue& value : changes[0].values) EXPECT_EQ(value.epoch, first_epoch);
    }
  }
}

TEST_F(AdminRetryTest, CopyIsRefusedOnceItsEpochIsNotRetained) {
  const AdminRequest start = prepare_start();
  const std::uint64_t epoch = execute_request(start).value().epoch();
  for (std::uint64_t count = 1; count < kRetainedEpochCount; ++count)
    ASSERT_TRUE(execute_request(make_request(count % 2 == 0)));
  EXPECT_EQ(execute_request(start).value().epoch(), epoch);
  ASSERT_TRUE(execute_request(make_request(true)));
  const Result<AdminReply> reply = execute_request(start);
  ASSERT_FALSE(reply);
  EXPECT_EQ(reply.error().code, ErrorCode::timed_out);
}

TEST_F(AdminRetryTest, ChangeOfAValueMayNameNoDaemon) {
  AdminRequest change;
  change.set_operation(AdminRequest::CHANGE_VALUE);
  change.set_key("counter");
  change.set_value("1");
  change.add_names("daemon.0");
  const Result<AdminReply> reply = execute_request(change);
  ASSERT_FALSE(reply);
  EXPECT_EQ(reply.error().code, ErrorCode::invalid_argument);
}

TEST_F(AdminRetryTest, HistoryHasExactlyTheLastEpochsAfterARestart) {
  AdminRequest change;
  change.set_operation(AdminRequest::CHANGE_VALUE);
  change.set_key("counter");
  for (std::size_t epoch = 1; epoch <= kMapHistoryEpochCount + 2; ++epoch) {
    change.set_value(std::to_string(epoch));
    ASSERT_EQ(execute_request(change).value().epoch(), epoch);
  }
  start_leader();
  const HistoryReader read_page = [this](std::optional<MapEpoch> after_epoch) {
    AdminRequest request;
    request.set_operation(AdminRequest::READ_HISTORY);
    if (after_epoch) request.set_after_epoch(after_epoch->value);
    return execute_request(request).value().history_page();
  };
  const std::vector<MapChange> changes = list_map_changes(MapEpoch{2}, read_page).value();
  ASSERT_EQ(changes.size(), kMapHistoryEpochCount);
  EXPECT_EQ(changes.front(), (MapChange{.epoch = {3}, .values = {{"counter", "3", {3}}}}));
  EXPECT_EQ(list_map_changes(std::nullopt, read_page).value(), changes);
  EXPECT_TRUE(list_map_changes(changes.back().epoch, read_page).value().empty());
  EXPECT_EQ(list_map_changes(MapEpoch{1}, read_page).error().code, ErrorCode::not_found);

  proposals.push_back(service->make_history_command({1000}, /*is_epoch_settled=*/true));
  execute_requests({});
  EXPECT_EQ(list_map_changes(changes.back().epoch, read_page).value().at(0).epoch, MapEpoch{1000});
  const auto changes_after_lost_epoch = list_map_changes(MapEpoch{999}, read_page);
  ASSERT_FALSE(changes_after_lost_epoch);
  EXPECT_EQ(changes_after_lost_epoch.error().code, ErrorCode::not_found);
}

}  // namespace
}  // namespace seqlink::map
