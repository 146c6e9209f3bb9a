// How a leader divides its epochs among fences, values and the cluster's own changes.
#include <gmock/gmock.h>

#include <deque>

#include "common/client_id.h"
#include "map/map_service.h"
#include "map/map_store.h"

namespace seqlink::map {
namespace {

using namespace std::chrono_literals;
using proto::AdminRequest;
using proto::DaemonStatus;
using testing::HasSubstr;

class FenceEpochsTest : public testing::Test, public MapHost {
 protected:
  using Reply = std::optional<Result<proto::AdminReply>>;
  static constexpr std::uint64_t kLeaseId = 7;

  FenceEpochsTest() { service.set_leader("monitor.0", 1, now); }

  bool send_map_message(const std::string& /*peer_name*/, const Message& /*message*/) override {
    return true;
  }
  void propose_map_command(std::string command) override { proposals.push_back(std::move(command)); }
  [[nodiscard]] bool has_lease(std::uint64_t lease_id) const override { return lease_id == kLeaseId; }

  void run_step(Duration duration = 10ms) {
    service.handle_tick(now += duration);
    for (const std::string& command : std::exchange(proposals, {})) {
      std::ignore = service.apply_command(command, now);
      std::ignore = store.apply_command(command);
    }
  }

  void send_boot(const std::string& name, const std::string& version = "0.6.0") {
    proto::MapMessage body;
    DaemonStatus& status = *body.mutable_status();
    status.set_name(name);
    status.set_incarnation(10);
    status.set_request(DaemonStatus::BOOT);
    status.set_host("host.0");
    status.set_ip("192.0.2.1");
    status.set_port(7000);
    status.mutable_metadata()->set_version(version);
    service.handle_client_message(name + "#1", encode_map_message(body), now);
  }

  const Reply& send_request(const AdminRequest& request) {
    Reply& reply = replies.emplace_back();
    service.handle_admin_request(make_client_peer_name("client.caller", 1, 1), request, now,
                                 [&reply](auto result) { reply = std::move(result); });
    return reply;
  }

  static AdminRequest make_fence(std::uint64_t client_number, Duration duration = 1h) {
    AdminRequest request;
    request.set_operation(AdminRequest::CHANGE_BLOCKLIST);
    request.set_key(make_client_id("client.0", client_number));
    request.set_duration_ms(static_cast<std::uint64_t>(duration / 1ms));
    return request;
  }

  static AdminRequest make_take_over(std::uint64_t first_number, std::uint64_t client_count,
                                     std::uint64_t lease_id = kLeaseId) {
    AdminRequest request;
    request.set_operation(AdminRequest::TAKE_OVER);
    request.set_duration_ms(3'600'000);
    request.add_lease_ids(lease_id);
    for (std::uint64_t number = first_number; number < first_number + client_count; ++number)
      request.add_client_ids(make_client_id("client.0", number));
    return request;
  }

  static AdminRequest make_value_change() {
    AdminRequest request;
    request.set_operation(AdminRequest::CHANGE_VALUE);
    request.set_key("table");
    request.set_value("value");
    return request;
  }

  proto::AdminReply commit_request(const AdminRequest& request) {
    const Reply& reply = send_request(request);
    run_step();
    return reply.value().value();
  }

  [[nodiscard]] const BlocklistEntries& get_blocklist() const {
    return store.get_map().get_blocklist().get_entries();
  }

  TimePoint now{1h};
  std::vector<std::string> proposals;
  std::deque<Reply> replies;
  MapStore store;
  MapService service{"monitor.0", *this};
};

TEST_F(FenceEpochsTest, FencesOfOneClientShareAnEpochWithTheLongestDuration) {
  for (int index = 0; index < 600; ++index) send_request(make_fence(1, index == 300 ? 2h : 1h));
  send_request(make_value_change());  // The waiting fences do not count against its limit.
  run_step();
  for (const Reply& reply : replies) ASSERT_EQ(reply.value().value().epoch(), 1U);
  EXPECT_EQ(get_blocklist().begin()->second.duration, 2h);
}

TEST_F(FenceEpochsTest, FencesAndRemovalsOfOneClientTakeOneEpochForEachKind) {
  for (int index = 0; index < 100; ++index) send_request(make_fence(1, index % 2 == 0 ? 1h : 0h));
  run_step();
  EXPECT_EQ(get_blocklist().size(), 1U);
  run_step();
  EXPECT_TRUE(get_blocklist().empty());
  for (std::size_t index = 0; index < replies.size(); ++index)
    ASSERT_EQ(replies[index].value().value().epoch(), 1 + index % 2);
}

TEST_F(FenceEpochsTest, TakeOverFencesAllClientsInOneEpochAndExtendsTheEntriesThatExist) {
  commit_request(make_fence(1, 2h));
  EXPECT_EQ(commit_request(make_take_over(1, 3000)).epoch(), 2U);
  EXPECT_EQ(get_blocklist().size(), 3000U);
  for (const auto& [id, entry] : get_blocklist()) ASSERT_EQ(entry.epoch, MapEpoch{2});
  EXPECT_EQ(get_blocklist().begin()->second.duration, 2h);
}

TEST_F(FenceEpochsTest, TakeOverWhoseLeaseHasEndedFencesNobody) {
  EXPECT_TRUE(commit_request(make_take_over(1, 2, kLeaseId + 1)).has_failed_condition());
  EXPECT_TRUE(get_blocklist().empty());
}

TEST_F(FenceEpochsTest, BlocklistHoldsThirtyThousandClientsAndRefusesATakeOverAsAWhole) {
  for (const std::uint64_t first_number : {1, 10'001, 20'001, 1})
    EXPECT_EQ(commit_request(make_take_over(first_number, 10'000)).limit_refusal(), "");
  EXPECT_THAT(commit_request(make_take_over(30'001, 10'000)).limit_refusal(), HasSubstr("32768 entries"));
  EXPECT_EQ(get_blocklist().size(), 30'000U);
}

TEST_F(FenceEpochsTest, EpochHasNoMoreFencesThanTheLargestTakeOver) {
  const Reply& first = send_request(make_take_over(1, 6000));
  const Reply& second = send_request(make_take_over(10'001, 6000));
  const Reply& third = send_request(make_fence(20'001));
  run_step();
  run_step();
  EXPECT_EQ(first.value().value().epoch(), 1U);
  EXPECT_EQ(second.value().value().epoch(), 2U);
  EXPECT_EQ(third.value().value().epoch(), 1U);
}

TEST_F(FenceEpochsTest, TakeOverIsRefusedBesideAnEarlierReleaseButAPlainFenceIsNot) {
  send_boot("daemon.0", "0.5.1");
  run_step();
  EXPECT_THAT(commit_request(make_take_over(1, 1)).upgrade_refusal(),
              HasSubstr("upgrade or retire daemon.0"));
  commit_request(make_fence(1));
  EXPECT_EQ(get_blocklist().size(), 1U);
  send_boot("daemon.1", "0.5.1");
  run_step();
  EXPECT_NE(store.get_map().find_entry("daemon.1"), nullptr);
}

TEST_F(FenceEpochsTest, EarlierReleaseCannotBootWhileTheEntryOfATakeOverLasts) {
  send_boot("daemon.0");
  send_boot("daemon.1", "0.5.1");
  commit_request(make_take_over(1, 1));
  EXPECT_NE(store.get_map().find_entry("daemon.0"), nullptr);
  EXPECT_EQ(store.get_map().find_entry("daemon.1"), nullptr);
  commit_request(make_fence(1, 0s));
  send_boot("daemon.1", "0.5.1");
  run_step();
  EXPECT_NE(store.get_map().find_entry("daemon.1"), nullptr);
}

TEST_F(FenceEpochsTest, FenceThatNamesADaemonIsRefused) {
  AdminRequest request = make_fence(1);
  request.add_names("daemon.0");  // The leader would postpone that daemon's verdicts.
  const Reply& reply = send_request(request);
  ASSERT_TRUE(reply);
  EXPECT_EQ(reply->error().code, ErrorCode::invalid_argument);
}

TEST_F(FenceEpochsTest, TenantsThatUseUpTheirShareDelayNoChangeOfADaemon) {
  for (int index = 0; index < 2400; ++index) send_boot("daemon." + std::to_string(index));
  run_step();
  for (int index = 0; index < 30; ++index) send_request(make_value_change());
  for (int index = 0; index < 10; ++index) run_step();
  const auto count_replies = [this] { return std::ranges::count(replies, true, &Reply::has_value); };
  const auto reply_count = count_replies();
  ASSERT_LT(reply_count, 10);
  send_boot("daemon.new");
  run_step();
  EXPECT_NE(store.get_map().find_entry("daemon.new"), nullptr);
  EXPECT_EQ(count_replies(), reply_count);
}

}  // namespace
}  // namespace seqlink::map
