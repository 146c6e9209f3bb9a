// What a fence does to the requests that a primary has forwarded, against real monitors.
#include <gmock/gmock.h>

#include <thread>

#include "integration/cluster/member_fixture.h"
#include "seqlink/call_group.h"
#include "seqlink/cluster_client.h"

namespace seqlink::test {
namespace {

using namespace std::chrono_literals;

// daemon.0 forwards each request to daemon.1, in the way that its payload names. daemon.1 holds them.
class ForwardFencingTest : public ClusterMemberTest {
 protected:
  struct HeldForward {
    DeferredConfirmation request;
    MapEpoch min_map_epoch;
  };

  ForwardFencingTest() {
    start_cluster({.daemon_count = 3});
    std::ignore = create_client("client.0");  // Issues the certificate.
    replica = start_daemon(1, [this](Delivery& delivery) {
      const std::lock_guard lock(mutex_);
      forwards_[std::string(delivery.message.payload.get_text())] = {delivery.defer_confirmation(),
                                                                     delivery.message.min_map_epoch};
    });
    primary = start_daemon(0, std::bind_front(&ForwardFencingTest::forward_request, this));
  }

  ~ForwardFencingTest() override {
    primary.reset();
    replica.reset();
  }

  std::unique_ptr<ClusterMember> start_daemon(std::size_t index, std::function<void(Delivery&)> on_message) {
    auto member =
        unwrap_result(ClusterMember::create(load_config(index), {.on_message = std::move(on_message)}));
    unwrap_result(member->wait_until_joined(kTimeout));
    return member;
  }

  std::unique_ptr<ClusterClient> start_client(std::uint64_t client_index) {
    ProcessConfig config = unwrap_result(load_process_config(get_layout().get_config_path("client.0")));
    config.messenger.client_index = client_index;
    return unwrap_result(ClusterClient::create(config));
  }

  // `label` starts with the name of a way to forward.
  HeldForward send_request(const ClusterClient& client, const std::string& label, MapEpoch min_map_epoch = {},
                           std::size_t daemon_index = 0) {
    const Session session = unwrap_result(client.get_messenger().open_session(make_name(daemon_index)));
    EXPECT_TRUE(session.send({.payload = Payload::copy_from(label), .min_map_epoch = min_map_epoch}));
    HeldForward forward;
    wait_until(label, [&] {
      const std::lock_guard lock(mutex_);
      forward = forwards_[label];
      return static_cast<bool>(forward.request);
    });
    return forward;
  }

  MapEpoch fence_client(const ClusterClient& client) {
    const MapEpoch epoch = unwrap_result(get_client().blocklist_client(client.get_client_id()));
    unwrap_result(replica->wait_for_map_epoch(epoch, kTimeout));
    return epoch;
  }

  std::unique_ptr<ClusterMember> primary;
  std::unique_ptr<ClusterMember> replica;

 private:
  void forward_request(Delivery& delivery) {
    Messenger& messenger = delivery.session.get_messenger();
    const Session target = unwrap_result(messenger.open_session("daemon.1"));
    const std::string_view label = delivery.message.payload.get_text();
    const std::string way(label.substr(0, label.find(' ')));
    const Message forward{.payload = delivery.message.payload,
                          .channel = static_cast<Channel>(delivery.message.channel + 1)};
    const auto ignore_reply = [](const CallResult&) {};
    const auto ignore_outcome = [](const CallGroupResult&) {};
    const DeferredConfirmation request = delivery.defer_confirmation();
    const auto run_on_worker = [](const auto& work) { std::jthread(work).join(); };
    const std::map<std::string, std::function<void()>> ways{
        {"send", [&] { EXPECT_TRUE(target.send(forward)); }},
        {"call", [&] { EXPECT_TRUE(target.call(forward, kTimeout, ignore_reply)); }},
        {"same_channel",
         [&] { EXPECT_TRUE(target.call({.payload = forward.payload}, kTimeout, ignore_reply)); }},
        {"send_or_defer",
         [&] { run_on_worker([&] { EXPECT_TRUE(request.send_or_defer(target, forward)); }); }},
        {"call_or_defer",
         [&] {
           run_on_worker(
               [&] { EXPECT_TRUE(request.call_or_defer(target, forward, kTimeout, ignore_reply)); });
         }},
        {"copy", [&] { run_on_worker([&] { EXPECT_TRUE(target.send(delivery.message)); }); }},
        {"group",
         [&] {
           EXPECT_TRUE(call_group({{CallTarget{target, forward}}}, {.timeout = kTimeout}, ignore_outcome));
         }},
        {"group_of_worker",
         [&] {
           run_on_worker([&] {
             EXPECT_TRUE(
                 call_group(request, {{CallTarget{target, forward}}}, {.timeout = kTimeout}, ignore_outcome));
           });
         }},
        {"spare",
         [&] {
           const Session closed = unwrap_result(messenger.open_session("daemon.absent"));
           closed.close();
           EXPECT_TRUE(call_group({{CallTarget{closed, forward}}},
                                  {.timeout = kTimeout,
                                   .choose_spare = [=](const auto&) { return CallTarget{target, forward}; },
                                   .on_other_result = [](auto&&...) {}},
                                  ignore_outcome));
         }},
        {"repair", [&] { run_on_worker([&] { EXPECT_TRUE(target.send(forward)); }); }}};
    ways.at(way)();
    request.confirm();
  }

  std::mutex mutex_;
  std::map<std::string, HeldForward> forwards_;
};

TEST_F(ForwardFencingTest, FenceReachesEveryKindOfForwardOfItsClientOnly) {
  const auto holder = start_client(0);
  const auto bystander = start_client(1);
  const MapEpoch min_map_epoch = primary->get_map_epoch();
  std::vector<std::tuple<std::string, HeldForward, HeldForward>> cases;
  for (const std::string way : {"send", "call", "same_channel", "send_or_defer", "call_or_defer", "copy",
                                "group", "group_of_worker", "spare"}) {
    const HeldForward forward = send_request(*holder, way, min_map_epoch);
    EXPECT_FALSE(forward.request.is_fenced()) << way;
    EXPECT_EQ(forward.min_map_epoch, min_map_epoch) << way;
    cases.emplace_back(way, forward, send_request(*bystander, way + " of the bystander"));
  }
  const HeldForward repair = send_request(*holder, "repair");
  fence_client(*holder);
  for (const auto& [way, forward, other_forward] : cases) {
    EXPECT_TRUE(forward.request.is_fenced()) << way;
    EXPECT_FALSE(other_forward.request.is_fenced()) << way;
  }
  EXPECT_FALSE(repair.request.is_fenced());
}

TEST_F(ForwardFencingTest, ForwardStaysFencedAfterTheEntryButALaterOneIsNot) {
  const auto holder = start_client(0);
  const HeldForward forward = send_request(*holder, "call");
  fence_client(*holder);
  const MapEpoch removal_epoch = unwrap_result(get_client().unblocklist_client(holder->get_client_id()));
  unwrap_result(primary->wait_for_map_epoch(removal_epoch, kTimeout));
  EXPECT_FALSE(send_request(*start_client(0), "call again", removal_epoch).request.is_fenced());
  EXPECT_TRUE(forward.request.is_fenced());
}

TEST_F(ForwardFencingTest, OriginSurvivesASecondHop) {
  const auto head = start_daemon(2, [](Delivery& delivery) {
    const Session target = unwrap_result(delivery.session.get_messenger().open_session("daemon.0"));
    EXPECT_TRUE(delivery.send_or_defer(target, {.payload = delivery.message.payload, .channel = 1}));
  });
  const auto holder = start_client(0);
  const HeldForward forward = send_request(*holder, "call", {}, 2);
  EXPECT_FALSE(forward.request.is_fenced());
  fence_client(*holder);
  EXPECT_TRUE(forward.request.is_fenced());
}

TEST_F(ForwardFencingTest, ReplicaThatHasShutDownFencesTheForwardsThatItsWorkersHold) {
  const HeldForward forward = send_request(*start_client(0), "call");
  replica.reset();
  EXPECT_TRUE(forward.request.is_fenced());
}

}  // namespace
}  // namespace seqlink::test
