// Which monitors a subscriber asks for an epoch that it lacks.
#include "cluster/map_subscriber.h"

#include <gmock/gmock.h>

#include "map/map_message.h"
#include "map/timing.h"

namespace seqlink::cluster {
namespace {

using namespace std::chrono_literals;

// Five monitors that answer at once. The subscriber starts with monitor.0, and has epoch 1.
class MapSubscriberTest : public testing::Test, public SubscriberHost {
 protected:
  struct Monitor {
    MapEpoch epoch{1};
    bool is_paused = false;
    bool is_serving = true;  // Otherwise it only accepts connections.
    bool has_session = false;
    int session_count = 0;
    int status_count = 0;
  };

  MapSubscriberTest() {
    for (const std::string& name : names) monitors[name];
    run_for(1s);
  }

  // The owner's loop. With `awaited_epoch`, a message waits for that all the time.
  void run_for(Duration duration, MapEpoch awaited_epoch = {}) {
    for (const TimePoint end_time = now + duration; now < end_time; now += 10ms) {
      subscriber.await_epoch(awaited_epoch, now);
      if (is_next_epoch_awaited) subscriber.await_next_epoch(now);
      const bool has_changed = now >= subscriber.get_next_deadline() && subscriber.poll_monitor_change(now);
      if (has_changed || now >= next_status_time_) {
        map::proto::MapMessage body;
        body.mutable_status();
        subscriber.send_message(std::move(body), now);
        next_status_time_ = now + map::kStatusInterval;
      }
      for (; !requests_.empty() && requests_.front().first + round_trip_time <= now; requests_.pop_front())
        answer_request(requests_.front().second);
    }
  }

  [[nodiscard]] const map::DaemonMap& get_map() const override { return map_; }

  const std::vector<std::string> names{"monitor.0", "monitor.1", "monitor.2", "monitor.3", "monitor.4"};
  std::map<std::string, Monitor> monitors;
  bool is_next_epoch_awaited = false;
  Duration round_trip_time{};
  TimePoint now = TimePoint() + 1h;
  MapSubscriber subscriber{"daemon.0", "cluster", names, 0, *this};

 private:
  void answer_request(const std::string& name) {
    const Monitor& monitor = monitors.at(name);
    if (monitor.is_paused) return;
    subscriber.handle_connection_change(name, true, now);
    if (!monitor.is_serving) return;
    map::proto::MapMessage body;
    body.set_cluster_id("cluster");
    body.mutable_update()->set_epoch(monitor.epoch.value);
    std::ignore = subscriber.handle_message(name, map::encode_map_message(body), now);
    body.mutable_heartbeat()->set_epoch(monitor.epoch.value);
    std::ignore = subscriber.handle_message(name, map::encode_map_message(body), now);
  }

  void send_to_monitor(const std::string& name, const Message& message) override {
    Monitor& monitor = monitors.at(name);
    monitor.session_count += std::exchange(monitor.has_session, true) ? 0 : 1;
    monitor.status_count += map::decode_map_message(message.payload.get_text()).value().has_status() ? 1 : 0;
    requests_.emplace_back(now, name);
  }
  void close_monitor_session(const std::string& name) override { monitors.at(name).has_session = false; }
  Result<MapChanges> apply_map_update(const map::proto::MapUpdate& update) override {
    return map_.apply_update(update);
  }

  map::DaemonMap map_;
  std::deque<std::pair<TimePoint, std::string>> requests_;
  TimePoint next_status_time_;
};

TEST_F(MapSubscriberTest, AnyMinorityOfPausedOrStaleMonitorsDelaysAnEpochByUnderASecond) {
  for (const bool is_paused : {false, true}) {
    for (const std::string& first_name : names) {
      for (const std::string& second_name : names) {
        const MapEpoch epoch = get_map().get_epoch().get_next();
        for (auto& [name, monitor] : monitors) {
          const bool is_faulty = name == first_name || name == second_name;
          monitor.is_paused = is_faulty && is_paused;
          if (!is_faulty) monitor.epoch = epoch;
        }
        run_for(700ms, epoch);
        ASSERT_EQ(get_map().get_epoch(), epoch) << first_name << " and " << second_name;
        for (auto& [name, monitor] : monitors) monitor = {.epoch = epoch, .has_session = monitor.has_session};
        run_for(10s);
      }
    }
  }
}

TEST_F(MapSubscriberTest, EpochThatArrivesPromptlyOpensNoFurtherSession) {
  run_for(100ms, {2});
  subscriber.send_request({});
  monitors.at("monitor.0").epoch = {2};
  run_for(10s, {2});
  EXPECT_EQ(get_map().get_epoch(), MapEpoch{2});
  for (const auto& [name, monitor] : monitors) EXPECT_EQ(monitor.session_count, name == "monitor.0" ? 1 : 0);
}

TEST_F(MapSubscriberTest, EpochThatDoesNotExistCostsOneSessionWithEachMonitorAndMovesNoStatus) {
  run_for(60s, {1'000'000});
  run_for(kMapEpochTimeout + 7s);
  for (const auto& [name, monitor] : monitors) {
    EXPECT_EQ(monitor.session_count, 1) << name;
    EXPECT_EQ(monitor.has_session, name == "monitor.0") << name;
    EXPECT_EQ(monitor.status_count > 0, name == "monitor.0") << name;
  }
}

TEST_F(MapSubscriberTest, FailoverTakesOverTheSessionOfAFurtherMonitor) {
  for (auto& [name, monitor] : monitors) monitor.epoch = {2};
  monitors.at("monitor.0").is_paused = true;
  run_for(20s, {2});
  EXPECT_EQ(monitors.at("monitor.1").session_count, 1);
  EXPECT_GT(monitors.at("monitor.1").status_count, 0);
  for (const auto& [name, monitor] : monitors) EXPECT_EQ(monitor.has_session, name == "monitor.1") << name;
}

TEST_F(MapSubscriberTest, WaitForTheNextEpochOpensNoFurtherSessionWhileTheMonitorAnswers) {
  for (const Duration duration : {0ms, 300ms, 900ms}) {
    round_trip_time = duration;
    is_next_epoch_awaited = false;
    run_for(kMapEpochTimeout + 2s);
    is_next_epoch_awaited = true;
    for (int round = 0; round < 10; ++round) {
      for (auto& [name, monitor] : monitors) monitor.epoch = monitor.epoch.get_next();
      run_for(3130ms);
    }
    is_next_epoch_awaited = false;
    run_for(kMapEpochTimeout + 2s);
  }
  for (const auto& [name, monitor] : monitors) EXPECT_EQ(monitor.session_count, name == "monitor.0" ? 1 : 0);
}

TEST_F(MapSubscriberTest, TwoPausedMonitorsDelayAWaitForTheNextEpochByUnderASecond) {
  for (auto& [name, monitor] : monitors) monitor.epoch = {2};
  monitors.at("monitor.0").is_paused = monitors.at("monitor.1").is_paused = true;
  is_next_epoch_awaited = true;
  run_for(700ms);
  EXPECT_EQ(get_map().get_epoch(), MapEpoch{2});
}

TEST_F(MapSubscriberTest, WaitForTheNextEpochOpensOneFurtherSessionDuringAnElection) {
  for (auto& [name, monitor] : monitors) monitor.is_serving = false;
  is_next_epoch_awaited = true;
  run_for(1900ms);
  EXPECT_EQ(std::ranges::count_if(monitors, [](const auto& item) { return item.second.has_session; }), 2);
  for (auto& [name, monitor] : monitors) monitor.is_serving = true;
  run_for(10s);
  EXPECT_EQ(std::ranges::count_if(monitors, [](const auto& item) { return item.second.has_session; }), 1);
}

}  // namespace
}  // namespace seqlink::cluster
