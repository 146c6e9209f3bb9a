// A subscriber whose map advances while its subscription is under way to a monitor that is then recovered.
#include <gmock/gmock.h>

#include <deque>

#include "cluster/map_subscriber.h"
#include "map/cluster_record.h"
#include "map/map_message.h"

namespace seqlink::cluster {
namespace {

using namespace std::chrono_literals;

constexpr MapEpoch kKeptEpoch{67};
constexpr MapEpoch kLostEpoch{69};
constexpr MapEpoch kRecoveryEpoch{1'000'000};

// monitor.0 is the subscriber's monitor, and continues from kKeptEpoch. It sends each epoch once.
class LostEpochTest : public testing::Test, public SubscriberHost {
 protected:
  LostEpochTest() {
    receive_update("monitor.0", {}, kKeptEpoch);
    renew_subscription();
    subscriber.handle_connection_change("monitor.0", true, now);
  }

  void renew_subscription() {
    map::proto::MapMessage body;
    body.mutable_subscription()->set_map_epoch(map_.get_epoch().value);
    subscriber.send_message(std::move(body), now);
  }

  void receive_update(const std::string& monitor_name, MapEpoch base_epoch, MapEpoch epoch) {
    map::proto::MapMessage body;
    map::proto::MapUpdate& update = *body.mutable_update();
    update = map::DaemonMap().make_update({}, map::UpdateFormat::compact);
    update.set_base_epoch(base_epoch.value);
    update.set_epoch(epoch.value);
    if (base_epoch < kRecoveryEpoch && epoch >= kRecoveryEpoch) {
      update.set_cluster_record(
          map::encode_cluster_record({.incarnation_floor = {1ULL << 51}, .changed_epoch = kRecoveryEpoch}));
    }
    receive_message(monitor_name, std::move(body));
  }

  // The recovered monitor answers the first `request_count` requests.
  void answer_requests(std::size_t request_count = SIZE_MAX) {
    for (; request_count > 0 && !requests.empty(); --request_count) {
      const map::proto::MapMessage request = requests.front();
      requests.pop_front();
      map::proto::MapMessage answer;
      const MapEpoch epoch{request.subscription().map_epoch()};
      if (request.has_history_request()) {
        answer.mutable_history_page()->set_after_epoch(request.history_request().after_epoch());
      } else if (epoch > kKeptEpoch && epoch < kRecoveryEpoch) {
        answer.mutable_refusal();
      } else {
        if (!std::exchange(has_sent_update_, true)) receive_update("monitor.0", {}, kRecoveryEpoch);
        answer.mutable_heartbeat()->set_epoch(kRecoveryEpoch.value);
      }
      receive_message("monitor.0", std::move(answer));
    }
  }

  [[nodiscard]] const map::DaemonMap& get_map() const override { return map_; }

  TimePoint now = TimePoint() + 1h;
  MapSubscriber subscriber{"daemon.0", "cluster", {"monitor.0", "monitor.1"}, 0, *this};
  std::deque<map::proto::MapMessage> requests;
  bool is_refused = false;

 private:
  void receive_message(const std::string& monitor_name, map::proto::MapMessage body) {
    body.set_cluster_id("cluster");
    const Message message = map::encode_map_message(std::move(body));
    is_refused |= subscriber.handle_message(monitor_name, message, now).history_error.has_value();
    while (subscriber.apply_deferred_update()) continue;
  }

  void send_to_monitor(const std::string& /*name*/, const Message& message) override {
    requests.push_back(map::decode_map_message(message.payload.get_text()).value());
  }
  void close_monitor_session(const std::string& /*name*/) override {}
  Result<MapChanges> apply_map_update(const map::proto::MapUpdate& update) override {
    return map_.apply_update(update);
  }

  map::DaemonMap map_;
  bool has_sent_update_ = false;
};

TEST_F(LostEpochTest, MapWithALateLostEpochIsRefusedAndTakesNothingFromTheNewHistory) {
  renew_subscription();  // Its heartbeat follows the update, and accepts only kKeptEpoch.
  receive_update("monitor.1", kKeptEpoch, kLostEpoch);
  answer_requests();
  EXPECT_EQ(get_map().get_epoch(), kLostEpoch);
  EXPECT_TRUE(is_refused);
}

TEST_F(LostEpochTest, LostEpochThatArrivesDuringTheComparisonIsRefused) {
  answer_requests(2);  // The subscription and the barrier.
  receive_update("monitor.1", kKeptEpoch, kLostEpoch);
  answer_requests();
  renew_subscription();
  answer_requests();
  EXPECT_EQ(get_map().get_epoch(), kLostEpoch);
  EXPECT_TRUE(is_refused);
}

TEST_F(LostEpochTest, KeptMapTakesEveryDeferredUpdateAfterOneRoundTrip) {
  answer_requests(1);
  receive_update("monitor.0", kRecoveryEpoch, kRecoveryEpoch.get_next());
  answer_requests();
  EXPECT_EQ(get_map().get_epoch(), kRecoveryEpoch.get_next());
  EXPECT_FALSE(is_refused);
  renew_subscription();
  EXPECT_EQ(requests.size(), 1);
}

TEST_F(LostEpochTest, IgnoredBarrierIsRepeatedWithTheNextRenewal) {
  answer_requests(1);
  requests.clear();
  renew_subscription();
  answer_requests();
  EXPECT_EQ(get_map().get_epoch(), kRecoveryEpoch);
}

}  // namespace
}  // namespace seqlink::cluster
