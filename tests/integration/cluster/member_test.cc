// The cluster library against real monitor processes. Members run in this process, or as load daemons where a
// test kills or pauses them.
#include <gmock/gmock.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <future>
#include <mutex>
#include <thread>

#include "integration/cluster/member_fixture.h"
#include "map/map_message.h"

namespace seqlink::test {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;

TEST_F(ClusterMemberTest, SendsToAPeerByNameAndIsMarkedDownAtShutdown) {
  start_cluster({.daemon_count = 2});
  ClusterConfig config = load_config(0);
  config.messenger.listen_address = {"0.0.0.0", 0};
  start_member(config);
  const Observer& receiver = start_member(load_config(1));
  send_and_confirm(0, 1);
  EXPECT_EQ(receiver.message_count, 1);
  EXPECT_THAT(get_daemon(0).address.ip, ::testing::StartsWith("127."));
  wait_until("on_map_change", [&] { return receiver.reported_epoch >= get_daemon(0).state_epoch.value; });
  wait_until("daemon.0 has connected",
             [&] { return is_available(receiver.member->find_daemon("daemon.0").value()); });
  EXPECT_EQ(receiver.member->find_daemon("daemon.0"), get_daemon(0));
  EXPECT_EQ(receiver.member->list_daemons().daemons.size(), 2);

  observers[0]->member->shutdown();
  wait_until_state(0, "down");
  EXPECT_EQ(get_daemon(0).cause, StateCause::shutdown);
}

// A monitor takes the close for a sign of a crash. This one never answers, so no other status is urgent.
TEST_F(ClusterMemberTest, ClosedMonitorConnectionCausesAnUrgentStatus) {
  create_cluster({.daemon_count = 1});
  std::atomic<int> status_count = 0;
  std::atomic<bool> has_urgent_status = false;
  const auto monitor = unwrap_result(Messenger::create(
      {.name = "monitor.0",
       .credentials = unwrap_result(issue_credentials(
           unwrap_result(load_certificate_authority(get_layout().get_authority_directory())), "monitor.0")),
       .data_directory = get_temporary_directory() / "silent-monitor",
       .listen_address = {"127.0.0.1", 0}},
      {.on_message = [&](Delivery& delivery) {
        const auto body = map::decode_map_message(delivery.message.payload.get_text());
        if (!map::is_map_message(delivery.message) || !body || !body->has_status()) return;
        if (body->status().is_urgent()) has_urgent_status = true;
        ++status_count;
      }}));
  ClusterConfig config = load_config(0);
  config.monitors = {{"monitor.0", monitor->get_listen_address()}};
  start_member(config);
  wait_until("two statuses", [&] { return status_count >= 2; });
  EXPECT_FALSE(has_urgent_status);
  // The daemon sees no close if it has reconnected before its handler runs.
  int count_at_close = 0;
  wait_until("an urgent status", [&] {
    if (std::exchange(count_at_close, status_count.load()) != status_count) monitor->abort_connections();
    return has_urgent_status.load();
  });
}

TEST_F(ClusterMemberTest, MarkDownKeepsThePortAndEveryConnection) {
  start_cluster({.daemon_count = 4});
  start_mesh(4, 1);
  for (std::size_t index = 1; index < 4; ++index) send_and_confirm(index, 0);
  const DaemonInfo before = get_daemon(0);
  const std::uint64_t handshake_count = get_messenger(0).get_metrics().handshakes;
  const MapEpoch down_epoch = unwrap_result(get_client().mark_daemons_down({"daemon.0"}));
  wait_until_state(0, "up");
  EXPECT_GT(get_daemon(0).state_epoch, down_epoch);
  EXPECT_EQ(get_daemon(0).address, before.address);
  EXPECT_EQ(get_messenger(0).get_metrics().handshakes, handshake_count);
}

TEST_F(ClusterMemberTest, RebindPublishesAPortOfItsRangeAndKeepsItsSessions) {
  start_cluster({.daemon_count = 4, .daemon_toml = "[daemon]\nrebind_ports = [20000, 20999]\n"});
  start_mesh(4, 4);
  for (int round = 1; round <= 3; ++round) {
    const DaemonInfo before = get_daemon(0);
    unwrap_result(get_client().mark_daemons_down({"daemon.0", "daemon.1"}));
    const Address address = unwrap_result(observers[0]->member->rebind());
    send_and_confirm(2, 0);
    wait_until("the new address", [&] { return get_daemon(0).address == address; });
    wait_until_state(0, "up");
    wait_until_state(1, "up");
    wait_until("on_marked_down", [&] { return observers[0]->mark_down_count == round; });
    const DaemonInfo after = get_daemon(0);
    EXPECT_EQ(after.incarnation, before.incarnation);
    EXPECT_NE(after.address.port, before.address.port);
    EXPECT_EQ(after.address.port / 1000, 20);
    EXPECT_EQ(observers[0]->message_count, round);
  }
  for (const auto& observer : observers) EXPECT_EQ(observer->reset_count, 0);
}

TEST_F(ClusterMemberTest, LateHandlersReportTheMarkUpAfterTheMarkDown) {
  start_cluster({.daemon_count = 1});
  const Observer& observer = start_member(load_config(0));
  wait_until("on_map_change", [&] { return observer.is_reported_up.load(); });
  std::promise<void> unblock_dispatch;
  get_messenger(0).post_task([unblocked = unblock_dispatch.get_future().share()] { unblocked.wait(); });
  const MapEpoch down_epoch = unwrap_result(get_client().mark_daemons_down({"daemon.0"}));
  wait_until("the mark-up",
             [&] { return observer.member->find_daemon("daemon.0")->state_epoch > down_epoch; });
  unblock_dispatch.set_value();
  wait_until("the handlers", [&] { return observer.mark_down_count == 1 && observer.is_reported_up; });
}

TEST_F(ClusterMemberTest, EachMapChangeCompletesTheMapAtItsEpoch) {
  start_cluster({.daemon_count = 4});
  std::mutex mutex;
  std::vector<DaemonList> calls;
  const auto member = unwrap_result(
      ClusterMember::create(load_config(0), {}, {.on_map_change = [&](const DaemonList& changes) {
                              const std::lock_guard lock(mutex);
                              calls.push_back(changes);
                            }}));
  for (std::size_t index = 1; index < 4; ++index)
    unwrap_result(start_member(load_config(index)).member->wait_until_joined(kTimeout));
  MapEpoch epoch;
  for (std::size_t round = 0; round < 30; ++round)
    epoch = unwrap_result(get_client().mark_daemons_down({make_name(1 + round % 3)}));
  wait_until("the last epoch", [&] {
    const std::lock_guard lock(mutex);
    return !calls.empty() && calls.back().epoch >= epoch;
  });
  member->shutdown();
  MapEpoch previous_epoch;
  std::map<std::string, DaemonInfo> previous_daemons;
  for (const DaemonList& call : calls) {
    for (const DaemonInfo& daemon : call.daemons) {
      const DaemonInfo previous = std::exchange(previous_daemons[daemon.name], daemon);
      const bool is_flag_change =
          previous.is_unresponsive != daemon.is_unresponsive && previous.state_epoch == daemon.state_epoch;
      EXPECT_TRUE(is_flag_change || daemon.state_epoch > previous_epoch) << daemon.name;
      EXPECT_LE(daemon.state_epoch, call.epoch) << daemon.name;
    }
    previous_epoch = call.epoch;
  }
}

TEST_F(ClusterMemberTest, RetirementResetsSessionsAndTheDaemonBootsAgainOnRequest) {
  start_cluster({.daemon_count = 2});
  start_mesh(2, 2);
  const Incarnation incarnation = get_daemon(0).incarnation;
  unwrap_result(get_client().retire_daemons({"daemon.0"}));
  wait_until("the notices",
             [&] { return observers[0]->retirement_count == 1 && observers[1]->reset_count >= 1; });
  ClusterMember& member = *observers[0]->member;
  EXPECT_EQ(member.wait_until_joined(kTimeout).error().code, ErrorCode::unavailable);

  member.boot_again();
  unwrap_result(member.wait_until_joined(kTimeout));
  EXPECT_GT(get_daemon(0).incarnation, incarnation);
  send_and_confirm(1, 0);
  EXPECT_EQ(observers[0]->message_count, 1);
}

TEST_F(ClusterMemberTest, RetirementTakesEffectAlthoughNoIncarnationCanBeStored) {
  start_cluster({.monitor_count = 1, .daemon_count = 2});
  start_mesh(2, 2);
  const std::filesystem::path directory = load_config(0).messenger.data_directory;
  std::filesystem::remove(directory / "incarnation");
  std::filesystem::create_directory(directory / "incarnation");  // Fails every write of the file.
  unwrap_result(get_client().retire_daemons({"daemon.0"}));
  wait_until("the notices",
             [&] { return observers[0]->retirement_count == 1 && observers[0]->reset_count == 1; });
  EXPECT_EQ(observers[0]->member->get_state(), MemberState::retired);
  EXPECT_EQ(get_messenger(0).get_incarnation(), get_daemon(0).incarnation);
}

TEST_F(ClusterMemberTest, UnconfirmedDeliveryShowsAsStalled) {
  start_cluster({.monitor_count = 1, .daemon_count = 2});
  start_member(load_config(0));
  ClusterConfig config = load_config(1);
  config.stall_threshold = 1s;
  std::promise<DeferredConfirmation> confirmation;
  const auto member = unwrap_result(ClusterMember::create(
      config,
      {.on_message = [&](Delivery& delivery) { confirmation.set_value(delivery.defer_confirmation()); }}));
  unwrap_result(member->wait_until_joined(kTimeout));
  ASSERT_TRUE(unwrap_result(get_messenger(0).open_session("daemon.1")).send({}));
  wait_until("the stall", [&] { return get_display_cause(get_daemon(1)) == "delivery"; });
  confirmation.get_future().get().confirm();
  wait_until_state(1, "up");
}

TEST_F(ClusterMemberTest, WorkerThatConfirmsEachMessageLateIsStalledOnlyOnceItStops) {
  start_cluster({.monitor_count = 1, .daemon_count = 2});
  start_member(load_config(0));
  ClusterConfig config = load_config(1);
  config.stall_threshold = 3s;
  std::deque<DeferredConfirmation> confirmations;  // Owned by the dispatch thread.
  const auto confirm_late = [&](Delivery& delivery) {
    confirmations.push_back(delivery.defer_confirmation());
    if (confirmations.size() <= 30) return;
    confirmations.front().confirm();
    confirmations.pop_front();
  };
  const auto member = unwrap_result(ClusterMember::create(config, {.on_message = confirm_late}));
  unwrap_result(member->wait_until_joined(kTimeout));
  const Session session = unwrap_result(get_messenger(0).open_session("daemon.1"));
  // A burst fills the worker's queue, so it confirms a message every 200 ms from the start, 6 s after its
  // arrival.
  for (int count = 0; count < 30; ++count) ASSERT_TRUE(session.send({}));
  for (int count = 0; count < 35; ++count) {
    std::this_thread::sleep_for(200ms);
    ASSERT_TRUE(session.send({}));
    ASSERT_EQ(get_display_state(get_daemon(1)), "up");
  }
  wait_until("the stall", [&] { return get_display_cause(get_daemon(1)) == "delivery"; });
  EXPECT_GT(session.get_confirmed_sequence().value, 0);
  EXPECT_GT(session.get_status().unconfirmed_age, 0s);
}

TEST_F(ClusterMemberTest, ForkedChildCannotUseOrShutDownTheMember) {
  start_cluster({.monitor_count = 1, .daemon_count = 1});
  std::unique_ptr<ClusterMember>& member = start_member(load_config(0)).member;
  unwrap_result(member->wait_until_joined(kTimeout));
  const pid_t child_pid = ::fork();
  if (child_pid == 0) {
    const Result<Address> address = member->rebind();
    member.reset();
    ::_exit(!address && address.error().code == ErrorCode::used_after_fork ? 0 : 1);
  }
  int wait_status = -1;
  ASSERT_EQ(::waitpid(child_pid, &wait_status, 0), child_pid);
  EXPECT_EQ(wait_status, 0);
  const Address address = unwrap_result(member->rebind());
  wait_until("the parent's new address", [&] { return get_daemon(0).address == address; });
  EXPECT_EQ(get_daemon(0).cause, StateCause::boot);
}

TEST_F(ClusterMemberTest, DoesNotJoinAClusterWithAnotherId) {
  start_cluster({.monitor_count = 1, .daemon_count = 1});
  ClusterConfig config = load_config(0);
  config.source.cluster_id = "other";
  const Observer& observer = start_member(config);
  wait_until("the refusal",
             [&] { return read_log("monitor.0").find(R"(cluster_id is "other")") != std::string::npos; });
  EXPECT_EQ(observer.member->get_state(), MemberState::booting);
  EXPECT_TRUE(unwrap_result(get_client().list_daemons()).daemons.empty());
}

TEST_F(ClusterMemberTest, IsRetiredIfTheMonitorsHaveLostAnEpochThatItHasSeen) {
  start_cluster({.monitor_count = 1, .daemon_count = 1});
  const Observer& observer = start_member(load_config(0));
  unwrap_result(observer.member->wait_until_joined(kTimeout));
  save_disk_image("monitor.0");
  const MapEpoch epoch = unwrap_result(get_client().mark_daemons_down({"daemon.0"}));
  wait_until("the recovery", [&] { return observer.member->get_map_epoch() > epoch; });
  roll_back_disk("monitor.0");
  remove_write_marker("monitor.0");
  start_process("monitor.0");
  wait_until("on_retired", [&] { return observer.retirement_count == 1; });
  EXPECT_THAT(run_seqlink({"daemon", "list"}).standard_output, HasSubstr("history_lost"));
  EXPECT_NE(run_seqlink({"status", "--wait", "0.1"}).exit_status, 0);
}

TEST_F(ClusterMemberTest, SecondProcessOfOneNameRetiresTheFirst) {
  start_cluster({.daemon_count = 1});
  const Observer& first = start_member(load_config(0));
  unwrap_result(first.member->wait_until_joined(kTimeout));
  ClusterConfig config = load_config(0);
  config.messenger.data_directory = get_temporary_directory() / "empty_disk";
  const Observer& second = start_member(config);
  unwrap_result(second.member->wait_until_joined(kTimeout));
  wait_until("on_retired", [&] { return first.retirement_count == 1; });
  EXPECT_EQ(first.member->get_state(), MemberState::retired);
  EXPECT_EQ(get_daemon(0).incarnation, second.member->get_messenger().get_incarnation());
}

TEST_F(ClusterMemberTest, BlockedHandlersAndOverloadMarkOnlyKilledAndPausedDaemonsDown) {
  start_cluster({.daemon_count = 5});
  start_process("daemon.3");
  start_process("daemon.4");
  start_mesh(3, 5);
  for (std::size_t index = 0; index < 3; ++index) {
    get_messenger(index).post_task([this] { handlers_released.wait(); });
  }
  std::vector<std::jthread> spinners;
  spinners.reserve(8);
  while (spinners.size() < 8) {
    spinners.emplace_back([](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) continue;
    });
  }
  for (std::size_t index = 0; index < 3; ++index) wait_until_state(index, "stalled");

  kill_process("daemon.3");
  pause_process("daemon.4");
  const TimePoint fault_time = Clock::now();
  wait_until_state(3, "down");
  wait_until_state(4, "down");
  EXPECT_LT(Clock::now() - fault_time, 10s);

  resume_process("daemon.4");
  wait_until_state(4, "up");
  wait_until("a map that follows while handlers block",
             [&] { return observers[0]->member->find_daemon("daemon.4")->cause == StateCause::recovery; });
  wait_until("12 s of blocked handlers", [&] { return get_messenger(0).get_metrics().dispatch_stall > 12s; });
  for (std::size_t index = 0; index < 3; ++index) EXPECT_EQ(get_daemon(index).cause, StateCause::boot);
}

TEST_F(ClusterMemberTest, HostCutFromItsPeersLosesOnlyItsOwnDaemons) {
  start_cluster({.daemon_count = 6, .daemons_per_host = 2});
  start_mesh(6, 6);
  // Foreign credentials fail every handshake with a peer, and leave the sessions with monitors alone.
  const CertificateAuthority authority = unwrap_result(create_certificate_authority("other"));
  for (std::size_t index = 0; index < 2; ++index) {
    unwrap_result(get_messenger(index).replace_credentials(
        unwrap_result(issue_credentials(authority, make_name(index)))));
  }
  for (std::size_t index = 0; index < 2; ++index) get_messenger(index).abort_connections();
  for (std::size_t index = 0; index < 2; ++index) wait_until_state(index, "down");
  wait_until("10 s of silence",
             [&] { return get_messenger(0).open_session("daemon.2")->get_status().silence > 10s; });
  for (std::size_t index = 0; index < 6; ++index) {
    EXPECT_EQ(get_daemon(index).cause, index < 2 ? StateCause::peer_reports : StateCause::boot) << index;
  }

  for (std::size_t index = 0; index < 2; ++index) {
    unwrap_result(get_messenger(index).replace_credentials(load_config(index).messenger.credentials));
    wait_until_state(index, "up");
  }
  send_and_confirm(0, 5);
}

TEST_F(ClusterMemberTest, SessionsDeliverWithoutMonitorsAndABootWaitsForThem) {
  start_cluster({.daemon_count = 3});
  start_mesh(2, 2);
  for (const std::string& name : get_layout().list_names("monitor")) kill_process(name);
  send_and_confirm(0, 1);
  const Observer& late = start_member(load_config(2));
  const auto result = late.member->wait_until_joined(500ms);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("the boot of daemon.2 was not committed within 500 ms"));

  for (const std::string& name : get_layout().list_names("monitor")) start_process(name);
  send_and_confirm(0, 2);
  EXPECT_EQ(late.message_count, 1);
}

TEST_F(ClusterMemberTest, AnswersASessionQueryUnseenByTheApplicationWhileItsHandlerBlocks) {
  start_cluster({.daemon_count = 2});
  start_mesh(2, 2);
  std::promise<void> unblock_dispatch;
  get_messenger(0).post_task([unblocked = unblock_dispatch.get_future().share()] { unblocked.wait(); });
  const deploy::ProgramResult result = run_seqlink({"sessions", "daemon.0", "--json"});
  unblock_dispatch.set_value();
  EXPECT_EQ(result.exit_status, 0) << result.standard_error;
  EXPECT_THAT(result.standard_output, HasSubstr("daemon.1"));
  wait_until("the end of the query's session", [&] { return get_messenger(0).list_sessions().size() == 1; });
  EXPECT_EQ(observers[0]->message_count, 0);
  EXPECT_EQ(observers[0]->reset_count, 0);
}

TEST_F(ClusterMemberTest, RefusesAnInvalidConfigAndNamesTheKey) {
  create_cluster({.daemon_count = 1});
  const auto expect_refusal = [&](const std::string& key,
                                  const std::function<void(ClusterConfig&)>& edit_config) {
    ClusterConfig config = load_config(0);
    edit_config(config);
    const auto member = ClusterMember::create(config, {});
    ASSERT_FALSE(member) << key;
    EXPECT_THAT(member.error().message, HasSubstr(key));
  };
  expect_refusal("monitors", [](ClusterConfig& config) { config.monitors.clear(); });
  expect_refusal("host", [](ClusterConfig& config) { config.host = "a\nb"; });
  expect_refusal("advertised_ip", [](ClusterConfig& config) { config.advertised_ip = "storage-7"; });
  expect_refusal("rebind_ports", [](ClusterConfig& config) { config.rebind_ports = {9, 8}; });
  expect_refusal("connection_timeout",
                 [](ClusterConfig& config) { config.messenger.connection_timeout = 30s; });
  expect_refusal("labels value", [](ClusterConfig& config) { config.labels["rack"] = std::string(65, 'r'); });
  expect_refusal("client_address", [](ClusterConfig& config) { config.client_address = {"0.0.0.0", 0}; });
  expect_refusal("daemon name", [](ClusterConfig& config) { config.messenger.name = "monitor.9"; });
}

}  // namespace
}  // namespace seqlink::test
