// The client's timeouts and callbacks, against a mock of the leader.
#include <future>
#include <thread>

#include "client/monitor_link.h"
#include "client/protocol.h"
#include "client/request_router.h"
#include "support/cluster/command_test.h"
#include "support/messenger/tcp_relay.h"

namespace seqlink::test {
namespace {

using namespace std::chrono_literals;
using client::MessageType;
using client::proto::Request;
using client::proto::Response;
using testing::HasSubstr;

class RequestRouterTest : public CommandTest {
 protected:
  using RequestHandler = std::function<void(const Session&, const Request&)>;

  static void send_response(const Session& session, const Response& response) {
    std::ignore = session.send(client::encode_message(MessageType::response, response));
  }

  // Unless it is silent, the mock answers each probe, and passes the other requests to `handle_request`.
  // `inspect_probe` can change the response to a probe.
  std::unique_ptr<Messenger> start_mock(
      const std::string& name, const RequestHandler& handle_request,
      const std::function<void(const Request&, Response&)>& inspect_probe = {}) {
    const auto handle_message = [this, name, handle_request, inspect_probe](Delivery& delivery) {
      if (name == "monitor.0" && is_first_monitor_silent) return;
      Request request;
      ASSERT_TRUE(client::decode_message(delivery.message, MessageType::request, request));
      if (!request.has_find_leader()) return handle_request(delivery.session, request);
      Response response = client::make_response(request);
      if (name != "monitor.0" && !is_first_monitor_silent) {
        response.set_code(client::proto::NOT_LEADER);
        response.set_leader_name("monitor.0");
      }
      if (inspect_probe) inspect_probe(request, response);
      send_response(delivery.session, response);
    };
    return unwrap_result(Messenger::create({.name = name,
                                            .credentials = load_config(name).messenger.credentials,
                                            .data_directory = get_temporary_directory() / ("mock-" + name),
                                            .listen_address = {get_loopback_ip(), 0}},
                                           {.on_message = handle_message}));
  }

  ProcessConfig load_config(const std::string& name) {
    return unwrap_result(load_process_config(get_layout().get_config_path(name)));
  }

  std::unique_ptr<MonitorClient> connect_client(std::map<std::string, Address> addresses, Duration timeout) {
    ProcessConfig config = load_config("admin.0");
    config.path.clear();  // No saved directory, and no reload.
    config.messenger.peer_addresses = std::move(addresses);
    return unwrap_result(MonitorClient::create(config, {.request_timeout = timeout}));
  }

  std::atomic<bool> is_first_monitor_silent =
      false;  // monitor.0 leads until then, and the others afterwards.
};

// During an outage, each late renewal adds such requests. A scan of them at each event took the CPU time that
// the renewals needed afterward. It made the ratio about 50.
TEST_F(RequestRouterTest, CostOfARequestDoesNotGrowWithThoseOutstandingAtSingleMonitors) {
  create_cluster({.monitor_count = 1});
  const auto mock = start_mock("monitor.0", [](const Session&, const Request&) {});
  ProcessConfig config = load_config("admin.0");
  config.path.clear();
  config.messenger.peer_addresses = {{"monitor.0", mock->get_listen_address()}};
  const auto router = unwrap_result(client::RequestRouter::create(config, {}));
  const auto measure_cpu_seconds = [&] {
    const auto read_cpu_seconds = [] {
      timespec time{};
      ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
      return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
    };
    Request request;
    request.mutable_get_status();
    const double start_seconds = read_cpu_seconds();
    for (int index = 0; index < 100; ++index)
      router->send_to_monitor("monitor.0", request, kTimeout, [](Result<Response>&&) {});
    return read_cpu_seconds() - start_seconds;
  };
  std::vector<double> costs(100);
  std::ranges::generate(costs, measure_cpu_seconds);
  const double first_cost = *std::max_element(costs.begin(), costs.begin() + 2);
  EXPECT_LT(*std::min_element(costs.end() - 20, costs.end()), 10 * first_cost);
}

// The mock prepares each change, and refuses its second request. It may first leave that one undecided.
TEST_F(RequestRouterTest, RefusedMapChangeHasAnUnknownOutcomeOnlyAfterAnUndecidedAttempt) {
  create_cluster({.monitor_count = 1});
  const ClientId undecided_id = "client.0@0000000000000001";
  const auto mock = start_mock("monitor.0", [&](const Session& session, const Request& request) {
    Response response = client::make_response(request);
    if (!request.admin().has_prepared_epoch()) {
      response.mutable_admin()->set_is_prepared(true);
    } else if (request.admin().duration_ms() == 0) {
      response.set_code(client::proto::FENCED);
    } else if (request.admin().key() == undecided_id && request.attempt() == 1) {
      response.set_code(client::proto::OUTCOME_UNKNOWN);
    } else {
      response.mutable_admin()->set_limit_refusal("the blocklist is full");
    }
    send_response(session, response);
  });
  const auto client = connect_client({{"monitor.0", mock->get_listen_address()}}, kTimeout);
  EXPECT_EQ(client->blocklist_client("client.0@0000000000000002").error().code,
            ErrorCode::resource_exhausted);
  EXPECT_EQ(client->unblocklist_client("client.0@0000000000000002").error().code, ErrorCode::fenced);
  EXPECT_EQ(client->blocklist_client(undecided_id).error().code, ErrorCode::outcome_unknown);
}

// The mock refuses the first attempt, accepts the probe that follows, and leaves the second attempt
// unanswered.
TEST_F(RequestRouterTest, TimeoutNamesTheCauseOfAnEarlierRefusal) {
  create_cluster({.monitor_count = 1});
  std::atomic<bool> has_second_attempt = false;
  const auto mock = start_mock("monitor.0", [&](const Session& session, const Request& request) {
    if (request.attempt() > 1) {
      has_second_attempt = true;
      return;
    }
    send_response(session, client::make_error_response(request, {ErrorCode::unavailable, "CRC mismatch"}));
  });
  const auto client = connect_client({{"monitor.0", mock->get_listen_address()}}, 1s);
  std::string error_messages;
  wait_until("a request is repeated before its timeout", [&] {
    error_messages += client->get_value("key").error().message;
    return has_second_attempt.load();
  });
  EXPECT_THAT(error_messages, HasSubstr("monitor.0: CRC mismatch"));
}

TEST_F(RequestRouterTest, WatchAcceptsAResponseThatTakesLongerThanTheTimeout) {
  create_cluster({.monitor_count = 1});
  const auto mock = start_mock("monitor.0", [](const Session& session, const Request& request) {
    Response response = client::make_response(request);
    if (!request.watch().has_after_version()) return send_response(session, response);
    response.set_index(request.watch().after_version() + 1);
    response.add_entries()->set_version(response.index());
    session.get_messenger().schedule_task(Clock::now() + 6s, [=] { send_response(session, response); });
  });
  const auto client = connect_client({{"monitor.0", mock->get_listen_address()}}, 5s);
  const Watch watch = unwrap_result(client->watch_prefix(""));
  const std::optional<KeyChange> change = unwrap_result(watch.wait_for_change(kTimeout));
  EXPECT_EQ(change.value_or(KeyChange{}).version, 1);
}

// The answers to the probes wait behind the response, which takes over 3 s. The timeout is also below the
// usual interval of a watch's probes.
TEST_F(RequestRouterTest, WatchAcceptsAResponseThatBlocksASlowLinkForLongerThanTheTimeout) {
  create_cluster({.monitor_count = 1});
  const auto mock = start_mock("monitor.0", [](const Session& session, const Request& request) {
    Response response = client::make_response(request);
    if (!request.watch().has_after_version()) return send_response(session, response);
    if (request.watch().after_version() > 0) return;
    response.set_index(1);
    response.add_entries()->set_value(std::string(120'000, 'v'));
    response.mutable_entries(0)->set_version(1);
    send_response(session, response);
  });
  TcpRelay relay(mock->get_listen_address());
  relay.set_rate_limit(40'000);
  // A pause of this process can cause a real outage, which needs another attempt.
  wait_until("a watch returns the change without an outage", [&] {
    const auto client = connect_client({{"monitor.0", relay.get_address()}}, 1200ms);
    const auto change =
        client->watch_prefix("").and_then([](const Watch& watch) { return watch.wait_for_change(kTimeout); });
    return change && *change;
  });
}

// The mock answers no write until it has all, so they must be in flight together.
TEST_F(RequestRouterTest, RefusedWatchesLeaveTheWindowOfWritesOpen) {
  constexpr std::size_t kWriteCount = 100;
  create_cluster({.monitor_count = 1});
  std::atomic<int> refusal_count = 0;
  std::vector<Request> writes;
  const auto mock = start_mock("monitor.0", [&](const Session& session, const Request& request) {
    if (request.watch().has_after_version()) {
      ++refusal_count;
      return send_response(session,
                           client::make_error_response(request, {ErrorCode::would_block, "watches"}));
    }
    if (request.has_watch()) return send_response(session, client::make_response(request));
    writes.push_back(request);
    if (writes.size() < kWriteCount) return;
    for (const Request& write : writes) send_response(session, client::make_response(write));
  });
  std::atomic<std::size_t> success_count = 0;
  const auto client = connect_client({{"monitor.0", mock->get_listen_address()}}, kTimeout);
  const Watch watch = unwrap_result(client->watch_prefix(""));
  wait_until("the watch is sent again", [&] { return refusal_count >= 2; });
  for (std::size_t index = 0; index < kWriteCount; ++index)
    client->put_value_async("key", "",
                            [&](const Result<WriteResult>& result) { success_count += result ? 1 : 0; });
  wait_until("every write has completed", [&] { return success_count == kWriteCount; });
}

TEST_F(RequestRouterTest, FinalRefusalsOpenTheWindowAgain) {
  constexpr std::size_t kWriteCount = 10;
  create_cluster({.monitor_count = 1});
  std::vector<Request> writes;
  const auto mock = start_mock("monitor.0", [&](const Session& session, const Request& request) {
    if (request.write().key() != "key") {
      const bool is_overloaded = request.write().key() == "overloaded" && request.attempt() == 1;
      const Error error{is_overloaded ? ErrorCode::would_block : ErrorCode::fenced, "refused"};
      return send_response(session, client::make_error_response(request, error));
    }
    writes.push_back(request);
    if (writes.size() < kWriteCount) return;
    for (const Request& write : writes) send_response(session, client::make_response(write));
  });
  std::atomic<std::size_t> success_count = 0;
  const auto client = connect_client({{"monitor.0", mock->get_listen_address()}}, kTimeout);
  ASSERT_EQ(client->put_value("overloaded", "").error().code, ErrorCode::fenced);
  for (std::size_t count = 0; count < kWriteCount * kWriteCount; ++count)
    ASSERT_EQ(client->put_value("fenced", "").error().code, ErrorCode::fenced);
  for (std::size_t index = 0; index < kWriteCount; ++index)
    client->put_value_async("key", "",
                            [&](const Result<WriteResult>& result) { success_count += result ? 1 : 0; });
  wait_until("every write has completed", [&] { return success_count == kWriteCount; });
}

// The window has one slot, and the queue is as old as the timeout. So each write is sent just before it
// expires, unless the client sheds the oldest ones.
TEST_F(RequestRouterTest, WritesSucceedAgainAfterAllHaveExpiredInFlight) {
  create_cluster({.monitor_count = 1});
  std::atomic<bool> is_answering = false;
  std::unique_ptr<Messenger> mock;
  mock = start_mock("monitor.0", [&](const Session& session, const Request& request) {
    if (request.request_number() == 1 && request.attempt() == 1)
      return send_response(session, client::make_error_response(request, {ErrorCode::would_block, "full"}));
    if (!is_answering) return;
    mock->schedule_task(Clock::now() + 150ms, [session, response = client::make_response(request)] {
      send_response(session, response);
    });
  });
  std::atomic<int> failure_count = 0;
  std::atomic<bool> has_success = false;
  const auto client = connect_client({{"monitor.0", mock->get_listen_address()}}, 2s);
  ASSERT_FALSE(client->put_value("key", ""));
  wait_until("a write succeeds", [&] {
    client->put_value_async("key", "", [&](const Result<WriteResult>& result) {
      if (result) has_success = true;
      if (!result && ++failure_count == 10) is_answering = true;
    });
    return has_success.load();
  });
}

TEST_F(RequestRouterTest, WatchAboveTheLimitOfOneClientFails) {
  constexpr std::size_t kThreadCount = 32;
  create_cluster({.monitor_count = 1});
  const auto mock = start_mock("monitor.0", [](const Session& session, const Request& request) {
    if (!request.watch().has_after_version()) send_response(session, client::make_response(request));
  });
  const auto client = connect_client({{"monitor.0", mock->get_listen_address()}}, kTimeout);
  std::array<std::vector<Watch>, kThreadCount> watch_lists;
  {
    std::vector<std::jthread> threads;
    threads.reserve(kThreadCount);
    for (std::vector<Watch>& watches : watch_lists) {
      threads.emplace_back([&] {
        while (watches.size() < kMaxWatchesPerClient / kThreadCount)
          watches.push_back(unwrap_result(client->watch_prefix("")));
      });
    }
  }
  const Result<Watch> excess_watch = client->watch_prefix("");
  ASSERT_FALSE(excess_watch);
  EXPECT_EQ(excess_watch.error().code, ErrorCode::resource_exhausted);
  watch_lists[0].pop_back();
  EXPECT_TRUE(client->watch_prefix(""));
}

TEST_F(RequestRouterTest, WatchReportsAnOutageOfALeaderWhoseConnectionStaysOpen) {
  create_cluster({.monitor_count = 1});
  const auto mock = start_mock("monitor.0", [this](const Session& session, const Request& request) {
    is_first_monitor_silent = request.watch().has_after_version();
    if (!is_first_monitor_silent) send_response(session, client::make_response(request));
  });
  const auto client = connect_client({{"monitor.0", mock->get_listen_address()}}, 5s);
  const Watch watch = unwrap_result(client->watch_prefix(""));
  const Result<std::optional<KeyChange>> change = watch.wait_for_change(kTimeout);
  ASSERT_FALSE(change);
  EXPECT_EQ(change.error().code, ErrorCode::unavailable);
}

// The mock never answers the search for the changes that its log lacks.
TEST_F(RequestRouterTest, WatchReportsNoOutageWhileItSearchesTheFollowers) {
  create_cluster({.monitor_count = 1});
  std::atomic<bool> is_outage_over = false;
  std::atomic<bool> is_searching = false;
  const auto mock = start_mock("monitor.0", [&](const Session& session, const Request& request) {
    if (request.has_local_read()) {
      is_searching = true;
    } else if (!request.watch().has_after_version()) {
      send_response(session, client::make_response(request));
    } else {
      const ErrorCode code = is_outage_over ? ErrorCode::not_found : ErrorCode::would_block;
      send_response(session, client::make_error_response(request, {code, "mock"}));
    }
  });
  const auto client = connect_client({{"monitor.0", mock->get_listen_address()}}, 3s);
  const Watch watch = unwrap_result(client->watch_prefix(""));
  ASSERT_EQ(watch.wait_for_change(kTimeout).error().code, ErrorCode::unavailable);
  is_outage_over = true;
  wait_until("the watch searches the followers", [&] { return is_searching.load(); });
  const Result<std::optional<KeyChange>> change = watch.wait_for_change(0s);
  EXPECT_TRUE(change || change.error().code == ErrorCode::not_found) << change.error().message;
}

TEST_F(RequestRouterTest, WatcherProbesLessOftenAsAnOutageLasts) {
  create_cluster({.monitor_count = 1});
  std::atomic<TimePoint> outage_time = TimePoint::max();
  std::atomic<int> late_probe_count = 0;
  std::atomic<bool> is_measured = false;
  const auto mock = start_mock(
      "monitor.0",
      [&](const Session& session, const Request& request) {
        if (!request.watch().has_after_version())
          return send_response(session, client::make_response(request));
        outage_time = std::min(outage_time.load(), Clock::now());
        send_response(session, client::make_error_response(request, {ErrorCode::unavailable, ""}));
      },
      [&](const Request&, Response& response) {
        if (outage_time.load() == TimePoint::max()) return;
        response.set_code(client::proto::NOT_LEADER);
        const Duration age = Clock::now() - outage_time.load();
        is_measured = age > 4s;
        if (age > 3s && !is_measured) ++late_probe_count;
      });
  const auto client = connect_client({{"monitor.0", mock->get_listen_address()}}, kTimeout);
  const Watch watch = unwrap_result(client->watch_prefix(""));
  wait_until("the outage has lasted 4 s", [&] { return is_measured.load(); });
  EXPECT_LE(late_probe_count, 25);
}

// The leader would count the watches again under the session's name.
TEST_F(RequestRouterTest, ReportOfTheWatchCountNamesItsClient) {
  create_cluster({.monitor_count = 1});
  std::atomic<std::size_t> client_id_bytes = SIZE_MAX;
  const auto mock = start_mock(
      "monitor.0",
      [](const Session& session, const Request& request) {
        if (!request.watch().has_after_version()) send_response(session, client::make_response(request));
      },
      [&](const Request& probe, Response&) {
        if (probe.request_number() != 0) client_id_bytes = probe.client_id().size();
      });
  const auto client = connect_client({{"monitor.0", mock->get_listen_address()}}, kTimeout);
  unwrap_result(client->watch_prefix(""));
  wait_until("the client reports the closed watch", [&] { return client_id_bytes != SIZE_MAX; });
  EXPECT_EQ(client_id_bytes, client::kClientIdBytes);
}

TEST_F(RequestRouterTest, WatchStartsAlthoughItsFirstChangeTakesLongerThanTheTimeout) {
  create_cluster({.monitor_count = 1});
  const auto mock = start_mock("monitor.0", [](const Session& session, const Request& request) {
    Response response = client::make_response(request);
    response.set_index(request.watch().after_version());
    response.set_has_more(request.watch().stops_before_change());
    if (response.has_more()) return send_response(session, response);
    response.set_index(response.index() + 1);
    response.add_entries()->set_version(response.index());
    session.get_messenger().schedule_task(Clock::now() + 6s, [=] { send_response(session, response); });
  });
  const auto client = connect_client({{"monitor.0", mock->get_listen_address()}}, 5s);
  const Watch watch = unwrap_result(client->watch_prefix("", 7));
  EXPECT_EQ(unwrap_result(watch.wait_for_change(kTimeout)).value_or(KeyChange{}).version, 8);
}

TEST_F(RequestRouterTest, WatchFailsToStartIfItsFirstChangeIsRefused) {
  create_cluster({.monitor_count = 1});
  const auto mock = start_mock("monitor.0", [](const Session& session, const Request& request) {
    Response response = client::make_response(request);
    response.set_index(request.watch().after_version());
    response.set_has_more(request.watch().stops_before_change());
    if (!response.has_more()) response.set_code(client::proto::INVALID_ARGUMENT);
    send_response(session, response);
  });
  const auto client = connect_client({{"monitor.0", mock->get_listen_address()}}, kTimeout);
  const Result<Watch> watch = client->watch_prefix("", 7);
  ASSERT_FALSE(watch);
  EXPECT_EQ(watch.error().code, ErrorCode::invalid_argument);
}

TEST_F(RequestRouterTest, RetriedReadWaitsForTheResponseOfTheExpiredOne) {
  create_cluster({.monitor_count = 1});
  std::promise<std::pair<Session, Request>> first_read;
  std::atomic<int> read_count = 0;
  const auto mock = start_mock("monitor.0", [&](const Session& session, const Request& request) {
    if (request.has_get() && ++read_count == 1) return first_read.set_value({session, request});
    send_response(session, client::make_response(request));
  });
  const auto client = connect_client({{"monitor.0", mock->get_listen_address()}}, 1s);
  wait_until("the first read has expired", [&] { return !client->get_value("key") && read_count > 0; });
  wait_until("a retry has expired beside a leader", [&] {
    const Result<GetResult> result = client->get_value("key");
    return result || result.error().message.starts_with("the leader answers, but");
  });
  wait_until("a write passes", [&] { return client->put_value("key", "value").has_value(); });
  EXPECT_EQ(read_count, 1);
  const auto [session, request] = first_read.get_future().get();
  EXPECT_THAT(request.timeout_ms(), testing::AllOf(testing::Gt(0), testing::Le(1000)));
  send_response(session, client::make_response(request));
  wait_until("a read passes", [&] { return client->get_value("key").has_value(); });
}

TEST_F(RequestRouterTest, CallRunsNoCallbackOfAnotherRequest) {
  create_cluster({.monitor_count = 1});
  const auto mock = start_mock("monitor.0", [](const Session& session, const Request& request) {
    send_response(session, client::make_error_response(request, {ErrorCode::would_block, "overloaded"}));
  });
  std::atomic<int> shed_count = 0;
  int foreign_callback_count = 0;
  std::uint64_t running_call = 0;
  const std::thread::id caller = std::this_thread::get_id();
  const auto client = connect_client({{"monitor.0", mock->get_listen_address()}}, 1s);
  for (const TimePoint deadline = Clock::now() + kTimeout; shed_count < 100 && Clock::now() < deadline;) {
    ++running_call;
    client->get_value_async("key", [&, caller, call = running_call](const Result<GetResult>& result) {
      if (result.error().code == ErrorCode::shutting_down) return;
      if (std::this_thread::get_id() == caller && running_call != call) ++foreign_callback_count;
      if (result.error().message.ends_with("is about to expire")) ++shed_count;
    });
  }
  EXPECT_EQ(foreign_callback_count, 0);
  EXPECT_GE(shed_count, 100);
}

TEST_F(RequestRouterTest, ClientWithAShortTimeoutLeavesASilentLeader) {
  create_cluster();
  const auto answer_request = [](const Session& session, const Request& request) {
    send_response(session, client::make_response(request));
  };
  const auto leader = start_mock("monitor.0", answer_request);
  const auto successor = start_mock("monitor.1", answer_request);
  const auto client = connect_client(
      {{"monitor.0", leader->get_listen_address()}, {"monitor.1", successor->get_listen_address()}}, 250ms);
  // Each read follows an idle period.
  const auto can_read = [&] {
    std::this_thread::sleep_for(150ms);
    return client->get_value("key").has_value();
  };
  wait_until("the leader answers", can_read);
  is_first_monitor_silent = true;
  wait_until("the successor answers", can_read);
}

// Each mock answers for the history that it has at that time, and the client has seen a write of the other.
TEST_F(RequestRouterTest, ReadFailsIfAMonitorThatWasVerifiedEarlierLacksASeenWrite) {
  create_cluster();
  std::atomic<int> leader_number = 0;
  std::vector<std::unique_ptr<Messenger>> mocks;
  std::map<std::string, Address> addresses;
  for (const int number : {0, 1}) {
    const auto handle_message = [&, number](Delivery& delivery) {
      Request request;
      ASSERT_TRUE(client::decode_message(delivery.message, MessageType::request, request));
      Response response = client::make_response(request);
      response.mutable_position()->set_leadership_id(100 + number);
      response.mutable_position()->set_index(10 + number);
      if (request.find_leader().seen_position().index() > response.position().index())
        response.set_code(client::proto::CLUSTER_BEHIND);
      if (number == 1 && leader_number != 1) response.set_code(client::proto::NOT_LEADER);
      // A pause: the responses of monitor.0 leave when it leads again.
      const auto send_when_running = [&, number, response,
                                      session = delivery.session](const auto& self) -> void {
        if (number == 1 || leader_number == 0) return send_response(session, response);
        session.get_messenger().schedule_task(Clock::now() + 10ms, [self] { self(self); });
      };
      send_when_running(send_when_running);
    };
    const std::string name = "monitor." + std::to_string(number);
    mocks.push_back(
        unwrap_result(Messenger::create({.name = name,
                                         .credentials = load_config(name).messenger.credentials,
                                         .data_directory = get_temporary_directory() / ("mock-" + name),
                                         .listen_address = {"127.0.0.1", 0}},
                                        {.on_message = handle_message})));
    addresses[name] = mocks.back()->get_listen_address();
  }
  const auto client = connect_client(addresses, kTimeout);
  ASSERT_TRUE(client->get_value("key"));
  leader_number = 1;
  ASSERT_TRUE(client->put_value("key", "value"));
  // The read waits for the answer to a probe that preceded the write.
  leader_number = 2;
  auto read = std::async(std::launch::async, [&] { return client->get_value("key"); });
  std::this_thread::sleep_for(200ms);
  leader_number = 0;
  const Result<GetResult> result = read.get();
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::corrupt_data);
}

TEST_F(RequestRouterTest, LeaderIsReachableWhileItsConnectionCarriesData) {
  create_cluster({.monitor_count = 1});
  const auto leader = start_mock("monitor.0", [](const Session&, const Request&) {});
  const auto messenger =
      unwrap_result(Messenger::create({.name = "admin.0",
                                       .credentials = load_config("admin.0").messenger.credentials,
                                       .peer_addresses = {{"monitor.0", leader->get_listen_address()}},
                                       .is_client = true},
                                      {.on_message = [](Delivery&) {}}));
  const TimePoint probe_time = Clock::now();
  client::MonitorLinks links{{"monitor.0",
                              {.session = unwrap_result(messenger->open_session("monitor.0")),
                               .is_probe_outstanding = true,
                               .last_probe_time = probe_time}}};
  client::MonitorLink& link = links.at("monitor.0");
  const auto find_unreachable_leader = [&](Duration probe_age) {
    client::update_link_progress(link, probe_time + probe_age);
    return std::string(
        client::get_unreachable_leader(links, {.leader_name = "monitor.0"}, probe_time + probe_age));
  };
  EXPECT_EQ(find_unreachable_leader(200ms), "");
  Request request;
  request.mutable_write()->set_value(std::string(100'000, 'v'));
  ASSERT_TRUE(link.session.send(client::encode_message(MessageType::request, request)));
  ASSERT_TRUE(link.session.flush(kTimeout));
  EXPECT_EQ(find_unreachable_leader(1500ms), "");
  EXPECT_EQ(find_unreachable_leader(2500ms), "monitor.0");
  // Small frames, such as keepalives, do not add up to progress.
  request.mutable_write()->set_value(std::string(200, 'v'));
  for (Duration probe_age = 4s; probe_age < 14s; probe_age += 1s) {
    ASSERT_TRUE(link.session.send(client::encode_message(MessageType::request, request)));
    ASSERT_TRUE(link.session.flush(kTimeout));
    EXPECT_EQ(find_unreachable_leader(probe_age), "monitor.0");
  }
}

// monitor.0 is unreachable. A follower's connection carries data for 2 s after a write, as during its upload,
// and the answers to the write and to the probes follow that data.
TEST_F(RequestRouterTest, SlowRequestGoesThroughOnlyOneFollower) {
  create_cluster();
  std::atomic<int> write_count = 0;
  std::vector<std::unique_ptr<Messenger>> followers;
  const TcpSocket closed_port = TcpSocket::bind_free_port();
  std::map<std::string, Address> addresses{{"monitor.0", closed_port.get_local_address()}};
  for (const std::string name : {"monitor.1", "monitor.2"}) {
    const auto handle_message = [&write_count](Delivery& delivery) {
      Request request;
      ASSERT_TRUE(client::decode_message(delivery.message, MessageType::request, request));
      Response response = client::make_response(request);
      response.set_leader_name("monitor.0");
      if (request.unreachable_leader().empty()) response.set_code(client::proto::NOT_LEADER);
      if (request.has_write()) {
        ++write_count;
        client::proto::WatchProgress filler;
        filler.mutable_request_numbers()->Resize(2000, 0);
        for (int count = 0; count < 100; ++count) {
          std::ignore = delivery.session.send(client::encode_message(MessageType::watch_progress, filler));
          std::this_thread::sleep_for(20ms);
        }
      }
      send_response(delivery.session, response);
    };
    followers.push_back(
        unwrap_result(Messenger::create({.name = name,
                                         .credentials = load_config(name).messenger.credentials,
                                         .data_directory = get_temporary_directory() / ("mock-" + name),
                                         .listen_address = {"127.0.0.1", 0},
                                         .dispatch_threads = 1},
                                        {.on_message = handle_message})));
    addresses[name] = followers.back()->get_listen_address();
  }
  const auto client = connect_client(addresses, kTimeout);
  // A pause of this process can make the follower silent, which needs another attempt.
  wait_until("a write reaches only one follower", [&] {
    write_count = 0;
    return client->put_value("key", "value") && write_count == 1;
  });
}

// monitor.0 serves from a stale disk, and has not heard monitor.1, whose later list has a third member.
TEST_F(RequestRouterTest, ClientWithOneSessionLearnsTheLaterListOfAMemberThatItsMonitorHasNotHeard) {
  create_cluster({.monitor_count = 3});
  std::ignore = create_client("client.0");  // Issues the certificate.
  ProcessConfig config = load_config("client.0");
  config.path.clear();
  config.messenger.data_directory.clear();
  client::proto::Directory directory;
  directory.set_cluster_id(config.cluster_id);
  directory.set_log_id(1);
  const auto start_monitor = [&](const std::string& name) {
    const auto handle_message = [&, name](Delivery& delivery) {
      Request request;
      ASSERT_TRUE(client::decode_message(delivery.message, MessageType::request, request));
      client::proto::Directory own_directory = directory;
      own_directory.set_member_list_version(name == "monitor.0" ? 2 : 3);
      if (name == "monitor.0") own_directory.add_unconfirmed_names("monitor.1");
      if (name != "monitor.0") (*own_directory.mutable_addresses())["monitor.2"] = get_loopback_ip() + ":1";
      std::ignore = delivery.session.send(client::encode_message(MessageType::directory, own_directory));
      if (name == "monitor.0") send_response(delivery.session, client::make_response(request));
    };
    return unwrap_result(Messenger::create({.name = name,
                                            .credentials = load_config(name).messenger.credentials,
                                            .data_directory = get_temporary_directory() / ("mock-" + name),
                                            .listen_address = {get_loopback_ip(), 0}},
                                           {.on_message = handle_message}));
  };
  const auto stale_monitor = start_monitor("monitor.0");
  const auto current_monitor = start_monitor("monitor.1");
  for (const Messenger* monitor : {stale_monitor.get(), current_monitor.get()})
    (*directory.mutable_addresses())[monitor->get_name()] = to_string(monitor->get_listen_address());
  config.messenger.peer_addresses = {{"monitor.0", stale_monitor->get_listen_address()}};
  const auto client = unwrap_result(MonitorClient::create(config, {.request_timeout = 1s}));
  wait_until("the stale monitor is refused", [&] {
    const auto result = client->get_value("client.0/key");
    std::this_thread::sleep_for(200ms);  // A busy client would open further sessions.
    return !result && result.error().message.find("precedes the known one") != std::string::npos;
  });
}

TEST_F(RequestRouterTest, ListLimitAboveThePageLimitIsRefused) {
  start_cluster({.monitor_count = 1});
  EXPECT_TRUE(get_client().list_keys({.limit = kMaxListEntries}));
  const Result<ListPage> page = get_client().list_keys({.limit = kMaxListEntries + 1});
  ASSERT_FALSE(page);
  EXPECT_THAT(page.error().message, HasSubstr("limit 10001 exceeds"));
}

TEST_F(RequestRouterTest, OneSlowCorrectAddressSufficesBesideReusedAddresses) {
  start_cluster({.monitor_count = 1});
  const Address address = load_config("admin.0").messenger.peer_addresses.at("monitor.0");
  const auto successor = start_mock("monitor.0", {});
  const Address reused_address = successor->get_listen_address();
  // An initial member list that omits most known monitors would count as a separate cluster.
  run_json({"monitor", "add", "monitor.9", to_string(reused_address)});
  pause_process("monitor.0");
  const auto client = connect_client(
      {{"monitor.0", address}, {"monitor.1", reused_address}, {"monitor.2", reused_address}}, kTimeout);
  const std::jthread resumer([this] {
    std::this_thread::sleep_for(1s);
    resume_process("monitor.0");
  });
  unwrap_result(client->get_value("key"));
}

}  // namespace
}  // namespace seqlink::test
