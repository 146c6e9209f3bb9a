// Overload control of handshakes: the dial throttle, the order of answers, and the reuse of cancelled dials.
#include "transport/connector.h"

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <linux/filter.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <deque>
#include <future>
#include <latch>
#include <thread>

#include "support/messenger/wait_until.h"
#include "transport/socket.h"
#include "unit/transport/setup_fixture.h"

namespace seqlink::transport {
namespace {

using namespace std::literals;

class HandshakeLimitTest : public testing::Test {
 protected:
  // Returns how long the dialer needs to start 200 handshakes, if each of its wake-ups waits for `wait`, and
  // each handshake is answered after `duration`.
  Duration start_handshakes(Duration wait, Duration duration) {
    HandshakeLimit limit;
    RunQueueDelay delay;
    TimePoint now;
    std::deque<std::pair<TimePoint, HandshakeLimit::Ticket>> running;
    for (int count = 0; count < 200;) {
      if (!running.empty() && running.front().first <= std::max(now, limit.get_next_start())) {
        now = running.front().first;
        limit.release_slot(running.front().second, /*needs_gap=*/true, now);
        running.pop_front();
        continue;
      }
      now = std::max(now, limit.get_next_start());
      delay.wait_time += wait;
      ++delay.wait_count;
      running.emplace_back(now + duration, limit.acquire_slot(delay, now));
      max_running_count = std::max(max_running_count, running.size());
      ++count;
    }
    return now - TimePoint();
  }

  std::size_t max_running_count = 0;
};

TEST_F(HandshakeLimitTest, IdleCpusStartAHandshakeWhenOneEnds) {
  EXPECT_EQ(start_handshakes(0ms, 2ms), 198ms);
  EXPECT_EQ(max_running_count, HandshakeLimit::kSlotCount);
}

TEST_F(HandshakeLimitTest, BusyCpusGetGapsOfBoundedLength) {
  EXPECT_GT(start_handshakes(1ms, 5ms), 2s);
  EXPECT_LT(start_handshakes(3ms, 10ms), 5s);
  EXPECT_EQ(max_running_count, HandshakeLimit::kSlotCount);
}

TEST_F(HandshakeLimitTest, OverloadStartsNoFurtherHandshakes) {
  EXPECT_GT(start_handshakes(300ms, 1500ms), 100s);
  EXPECT_EQ(max_running_count, HandshakeLimit::kSlotCount);
}

TEST_F(HandshakeLimitTest, PausedOrDistantPeersLoseTheirSlots) {
  EXPECT_LE(start_handshakes(0ms, 1h), 100 * HandshakeLimit::kMaxComputeTime);
}

TEST_F(HandshakeLimitTest, GapIsOptionalAndALostSlotIsNotReleased) {
  HandshakeLimit limit;
  const RunQueueDelay delay{.wait_time = 1ms, .wait_count = 1};
  const HandshakeLimit::Ticket lost_ticket = limit.acquire_slot(delay, TimePoint());
  std::ignore = limit.acquire_slot(delay, TimePoint(1ms));
  const TimePoint now = limit.get_next_start();
  const HandshakeLimit::Ticket ticket = limit.acquire_slot(delay, now);
  limit.release_slot(lost_ticket, /*needs_gap=*/false, now);
  EXPECT_GT(limit.get_next_start(), now);
  limit.release_slot(ticket, /*needs_gap=*/false, now);
  EXPECT_EQ(limit.get_next_start(), now);
}

TEST(HandshakeWorkersTest, RunsJobsInParallelOnlyWhileManyWait) {
  std::latch all_running(4);
  HandshakeWorkers workers("test", 3);
  EXPECT_FALSE(workers.submit_job([] {}, HandshakeWorkers::kWaitingJobsPerThread - 1));
  for (int count = 0; count < 3; ++count)
    ASSERT_TRUE(workers.submit_job([&] { all_running.arrive_and_wait(); },
                                   3 * HandshakeWorkers::kWaitingJobsPerThread));
  all_running.arrive_and_wait();
}

TEST(HandshakeAdmissionTest, RetriesFollowTheRateOfHandshakesUpToTheMaximumDelay) {
  HandshakeAdmission admission(100, 8s);
  for (int count = 0; count < 5000; ++count) admission.record_step(2ms, 4);
  const TimePoint now(1h);
  std::array<int, 8> retry_counts_by_second{};
  for (int count = 0; count < 10'000; ++count)
    ++retry_counts_by_second.at((admission.reserve_retry_delay(DialerRole::client, now) - 1ns) / 1s);
  EXPECT_NEAR(retry_counts_by_second[1], 2000, 10);
  EXPECT_NEAR(retry_counts_by_second[7], 1000, 10);
  EXPECT_LE(admission.reserve_retry_delay(DialerRole::daemon, now), 50ms);
  EXPECT_LE(admission.reserve_retry_delay(DialerRole::client, now + 8s), 50ms);
}

// The connector's thread starts only after the test's first flights are in the listener's backlog.
class ConnectorTest : public SetupTest {
 protected:
  void TearDown() override { connector->stop_thread(); }

  void create_connector(Duration handshake_timeout, Connector::Callbacks callbacks = {},
                        const std::string& ip = "127.0.0.1") {
    MessengerConfig config;
    config.name = first.name;
    config.handshake_timeout = handshake_timeout;
    config.peer_prefix_before_join = "monitor.";
    callbacks.on_accepted = [](EstablishedConnection accepted) {
      accepted.connection->send_record(
          [&](wire::FrameWriter& writer) { writer.write_bytes(accepted.first_frames); });
    };
    connector = std::make_unique<Connector>(unwrap_result(Poller::create()), first.authenticator, config,
                                            std::move(callbacks));
    listen_address = unwrap_result(connector->replace_listener({ip, 0}));
  }

  // `attempt` creates and starts the connector. It returns false, before it checks a result, if this process
  // has stalled for so long that the result is undefined. One attempt must reach its checks.
  void repeat_while_stalled(const std::function<bool()>& attempt) {
    constexpr int kMaxAttemptCount = 10;
    for (int count = 0; count < kMaxAttemptCount; ++count) {
      if (attempt()) return;
      connector->stop_thread();
    }
    FAIL() << "each of " << kMaxAttemptCount << " attempts has exceeded its time limit";
  }

  // Each role gets kSlotCount slots, and twice as many connections may be without one.
  static constexpr int kSlotCount = 12;
  void create_connector_with_few_slots() {
    rlimit limit{};
    ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &limit), 0);
    const rlimit low_limit{rlim_t{16} * kSlotCount, limit.rlim_max};
    ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &low_limit), 0);
    create_connector(1h);
    ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &limit), 0);
  }

  // These return the dialer's socket.
  int queue_first_flight(const Process& dialer) {
    const int socket = ::dup(unwrap_result(start_connect("0.0.0.0", listen_address)).get());
    wait_for_event(socket, POLLOUT);
    Endpoint& endpoint = endpoints_.emplace_back(dialer, socket, first.name);
    if (unwrap_result(endpoint.begin_dial()) == State::established) endpoint.send_text("request");
    return socket;
  }
  int queue_client_hello() { return queue_first_flight(second); }
  [[nodiscard]] Process create_client(const std::string& name = "client.0") const {
    const Credentials credentials = unwrap_result(issue_credentials(authority, name));
    return {
        .name = name,
        .credentials = credentials,
        .authenticator = unwrap_result(Authenticator::create(name, credentials, Security::encrypted, true))};
  }
  // The secret is one that the dialer shares with `acceptor`.
  int queue_resumption(const std::string& dialer_name, const Process& acceptor) {
    const Process dialer = create_process(dialer_name);
    EXPECT_FALSE(is_next_dial_resumed(dialer, acceptor));
    return queue_first_flight(dialer);
  }

  [[nodiscard]] static bool is_flight_answered(int socket) {
    wait_for_event(socket, POLLIN);
    const std::string answer = read_socket(socket);
    return !answer.empty() && !answer.starts_with("seqretry");
  }

  // Starts the thread, and returns the sockets in the order of their answers, which epoll keeps.
  std::vector<int> list_answered_sockets() {
    Poller poller = unwrap_result(Poller::create());
    for (Endpoint& endpoint : endpoints_)
      unwrap_result(poller.add_descriptor(endpoint.socket, EPOLLIN, &endpoint));
    unwrap_result(connector->start_thread());
    for (const Endpoint& endpoint : endpoints_) wait_for_event(endpoint.socket, POLLIN);
    std::vector<int> sockets;
    for (const epoll_event& event : poller.wait_for_events(Duration{}))
      sockets.push_back(static_cast<Endpoint*>(event.data.ptr)->socket);
    return sockets;
  }

  // Returns whether a dial that is cancelled and restarted for `new_port` keeps its connection.
  bool is_dial_continued(std::optional<std::uint16_t> new_port) {
    create_connector(1h, {.on_dialed = [](EstablishedConnection) {},
                          .on_dial_failed = [](const std::string&, const Error&) {}});
    unwrap_result(connector->start_thread());
    const FileDescriptor listener = unwrap_result(open_listener({"127.0.0.1", 0}));
    const Address address = unwrap_result(get_local_address(listener.get()));
    const Process peer = create_process(new_port ? "daemon.3" : "daemon.4");
    connector->start_dial(peer.name, address, {}, true);
    wait_for_event(listener.get(), POLLIN);
    Endpoint acceptor(peer, ::accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK), "");
    wait_for_event(acceptor.socket, POLLIN);

    std::promise<void> is_restarted;
    connector->post_task([&] {
      connector->cancel_dial(peer.name);
      connector->start_dial(peer.name, {address.ip, new_port.value_or(address.port)}, {}, true);
      connector->post_task([&] { is_restarted.set_value(); });
    });
    is_restarted.get_future().wait();
    const bool is_continued = acceptor.run_step() && is_flight_answered(acceptor.socket);
    connector->stop_thread();
    return is_continued;
  }

  static void wait_for_event(int socket, short events) {
    pollfd request{socket, events, 0};
    ASSERT_EQ(::poll(&request, 1, 90'000), 1);
  }

  std::unique_ptr<Connector> connector;
  Address listen_address;

 private:
  std::deque<Endpoint> endpoints_;
};

// The thread is not started, so no time passes for the previous listener.
TEST_F(ConnectorTest, KernelKeepsTheSocketOfAFailedDialOnlyBriefly) {
  std::latch failure(1);
  create_connector(1h, {.on_dial_failed = [&](const std::string&, const Error&) { failure.count_down(); }});
  unwrap_result(connector->start_thread());
  const FileDescriptor listener = unwrap_result(open_listener({"127.0.0.1", 0}));
  connector->start_dial(second.name, unwrap_result(get_local_address(listener.get())), {}, true);
  wait_for_event(listener.get(), POLLIN);
  const FileDescriptor acceptor =
      FileDescriptor::create_close_on_fork([&] { return ::accept(listener.get(), nullptr, nullptr); });
  wait_for_event(acceptor.get(), POLLIN);
  // A duplicate of the dialer's descriptor shows its options after the close.
  const Address dialer_address = unwrap_result(get_remote_address(acceptor.get()));
  int descriptor = 0;
  while (descriptor < 1024 && get_local_address(descriptor).value_or(Address{}) != dialer_address)
    ++descriptor;
  const FileDescriptor dialer = FileDescriptor::create_close_on_fork([&] { return ::dup(descriptor); });
  ::shutdown(acceptor.get(), SHUT_WR);
  failure.wait();
  connector->stop_thread();
  const auto get_option = [&](int name) {
    int value = 0;
    socklen_t size = sizeof(value);
    EXPECT_EQ(::getsockopt(dialer.get(), IPPROTO_TCP, name, &value, &size), 0);
    return value;
  };
  EXPECT_EQ(get_option(TCP_USER_TIMEOUT), 10'000);
  EXPECT_EQ(get_option(TCP_LINGER2), 10);
}

TEST_F(ConnectorTest, TasksWithoutADeadlineDoNotAccumulate) {
  create_connector(1h);
  unwrap_result(connector->start_thread());
  const auto token = std::make_shared<int>();
  for (int round = 0; round < 5; ++round) {
    std::this_thread::sleep_for(20ms);
    for (int count = 0; count < 2000; ++count) connector->post_task([token] {}, TimePoint::max());
  }
  const TimePoint deadline = Clock::now() + 20s;
  while (token.use_count() > 2000 && Clock::now() < deadline) std::this_thread::sleep_for(1ms);
  EXPECT_LE(token.use_count(), 2000);
}

TEST_F(ConnectorTest, KeepsThePreviousPortAndCanReturnToIt) {
  create_connector(1h);
  const Address next_address = unwrap_result(connector->replace_listener({"127.0.0.1", 0}));
  EXPECT_FALSE(open_listener(listen_address));
  EXPECT_EQ(unwrap_result(connector->replace_listener(listen_address)), listen_address);
  EXPECT_FALSE(open_listener(next_address));
  connector->stop_thread();
  EXPECT_TRUE(open_listener(next_address));
}

TEST_F(ConnectorTest, LaterRebindsKeepAnEarlierPortWhetherTheyFailOrSucceed) {
  create_connector(1h);
  const FileDescriptor other_listener = unwrap_result(open_listener({"127.0.0.1", 0}));
  unwrap_result(connector->replace_listener({"127.0.0.1", 0}));
  EXPECT_FALSE(connector->replace_listener(unwrap_result(get_local_address(other_listener.get()))));
  EXPECT_FALSE(open_listener(listen_address));
  unwrap_result(connector->replace_listener({"127.0.0.1", 0}));
  EXPECT_FALSE(open_listener(listen_address));
}

TEST_F(ConnectorTest, AdditionalListenerOutlastsRebinds) {
  create_connector(1h);
  listen_address = unwrap_result(connector->add_listener({"127.0.0.2", 0}));
  for (int count = 0; count < 3; ++count) unwrap_result(connector->replace_listener({"127.0.0.1", 0}));
  unwrap_result(connector->start_thread());
  EXPECT_TRUE(is_flight_answered(queue_client_hello()));
}

TEST_F(ConnectorTest, DefaultListenerAcceptsBothAddressFamilies) {
  create_connector(1h, {}, MessengerConfig().listen_address.ip);
  if (!open_listener({"::1", 0})) GTEST_SKIP() << "this host has no IPv6 loopback address";
  EXPECT_EQ(listen_address.ip, "0.0.0.0");
  unwrap_result(connector->start_thread());
  for (const char* ip : {"127.0.0.1", "::1"}) {
    listen_address.ip = ip;
    EXPECT_TRUE(is_flight_answered(queue_client_hello())) << ip;
  }
}

TEST_F(ConnectorTest, ClosedPortIsReportedAsConnectionRefused) {
  std::promise<ErrorCode> code;
  create_connector(
      1h, {.on_dial_failed = [&](const std::string&, const Error& error) { code.set_value(error.code); }});
  unwrap_result(connector->start_thread());
  connector->start_dial("daemon.2", {"127.0.0.2", listen_address.port}, {}, true);
  EXPECT_EQ(code.get_future().get(), ErrorCode::connection_refused);
  connector->stop_thread();
}

TEST_F(ConnectorTest, SilentConnectionsNeitherKeepOutADialerNorCountAsFailures) {
  create_connector(1h);
  unwrap_result(connector->start_thread());
  std::vector<FileDescriptor> silent_sockets(300);
  for (FileDescriptor& socket : silent_sockets)
    socket = unwrap_result(start_connect("0.0.0.0", listen_address));
  const auto is_evicted = [](const FileDescriptor& socket) { return !is_connected(socket.get()); };
  ASSERT_TRUE(
      test::wait_until([&] { return std::ranges::count_if(silent_sockets, is_evicted) >= 300 - 256; }));
  EXPECT_TRUE(is_flight_answered(queue_client_hello()));
  MessengerMetrics metrics;
  connector->add_metrics(metrics);
  EXPECT_EQ(metrics.failed_handshakes, 0U);
}

// No timeout frees a slot, so every answer shows that the dialer did not wait for one.
TEST_F(ConnectorTest, PartialFirstFlightsKeepOutNoDialer) {
  create_connector(1h);
  const int first_hello_socket = queue_first_flight(create_client());
  std::vector<FileDescriptor> sockets(300);
  for (std::size_t index = 0; index < sockets.size(); ++index) {
    sockets[index] = unwrap_result(start_connect("0.0.0.0", listen_address));
    wait_for_event(sockets[index].get(), POLLOUT);
    write_socket(sockets[index].get(), std::array{"\x16"sv, "s"sv, "\x16\x03\x01\x01\x01\x01"sv}[index % 3]);
  }
  const int last_hello_socket = queue_first_flight(create_client());
  const int resumption_socket = queue_resumption("daemon.3", first);
  unwrap_result(connector->start_thread());
  for (const int socket : {first_hello_socket, last_hello_socket, resumption_socket})
    EXPECT_TRUE(is_flight_answered(socket));
  // The kernel reports ages in timer ticks, so the order among these sockets is not exact.
  const auto is_evicted = [](const FileDescriptor& socket) { return !is_connected(socket.get()); };
  EXPECT_TRUE(test::wait_until([&] { return std::ranges::count_if(sockets, is_evicted) >= 300 - 256; }));
  EXPECT_TRUE(is_connected(last_hello_socket));
  EXPECT_TRUE(is_connected(first_hello_socket));
}

TEST_F(ConnectorTest, ServersPassMoreClientsThanThereAreSlots) {
  create_connector_with_few_slots();
  const Process client = create_client();
  std::vector<int> client_sockets(400);
  std::ranges::generate(client_sockets, [&] { return queue_first_flight(client); });
  const std::array server_sockets{queue_client_hello(), queue_first_flight(create_client("daemon.4")),
                                  queue_resumption("daemon.3", first)};
  unwrap_result(connector->start_thread());
  for (const int socket : server_sockets) EXPECT_TRUE(is_flight_answered(socket));
  EXPECT_TRUE(is_flight_answered(client_sockets.front()));
}

TEST_F(ConnectorTest, ExcessDialersGetARetryDelayAndDisplaceNoHandshake) {
  create_connector_with_few_slots();
  const Process client = create_client();
  std::vector<int> sockets(std::size_t{5} * kSlotCount);
  std::ranges::generate(sockets, [&] { return queue_first_flight(client); });
  unwrap_result(connector->start_thread());
  std::erase_if(sockets, [](int socket) {
    wait_for_event(socket, POLLIN);
    return read_socket(socket, MSG_PEEK).starts_with("seqretry");
  });
  ASSERT_EQ(sockets.size(), kSlotCount);
  for (const int socket : sockets) {
    EXPECT_TRUE(is_flight_answered(socket));
    EXPECT_TRUE(is_connected(socket));
  }
  MessengerMetrics metrics;
  connector->add_metrics(metrics);
  EXPECT_EQ(metrics.failed_handshakes, 0U);

  ::shutdown(sockets.front(), SHUT_WR);
  wait_for_event(sockets.front(), POLLRDHUP);
  EXPECT_TRUE(is_flight_answered(queue_first_flight(client)));
}

TEST_F(ConnectorTest, PostponedDialFailsAndTheNextOneFollowsTheRetryDelay) {
  const FileDescriptor listener = unwrap_result(open_listener({"127.0.0.1", 0}));
  const Address address = unwrap_result(get_local_address(listener.get()));
  std::atomic<int> failure_count = 0;
  create_connector(1h, {.on_dial_failed = [&](const std::string& name, const Error& error) {
                     EXPECT_EQ(error.code, ErrorCode::unavailable);
                     ++failure_count;
                     connector->start_dial(name, address, {}, true);
                   }});
  unwrap_result(connector->start_thread());
  connector->start_dial(second.name, address, {}, true);
  wait_for_event(listener.get(), POLLIN);
  const FileDescriptor socket(::accept(listener.get(), nullptr, nullptr));
  wait_for_event(socket.get(), POLLIN);
  const TimePoint answer_time = Clock::now();
  write_socket(socket.get(), "seqretry\xc8\0\0\0"sv);
  wait_for_event(listener.get(), POLLIN);
  EXPECT_GE(Clock::now() - answer_time, 200ms);
  EXPECT_EQ(failure_count, 1);
  connector->stop_thread();
}

TEST_F(ConnectorTest, UnknownSecretsThatCannotWaitForTheJoinAreRefused) {
  create_connector_with_few_slots();
  connector->set_joined(false);
  const Process previous_process = create_process(first.name);
  std::vector<int> sockets(std::size_t{2} * kSlotCount + 1);
  std::ranges::generate(sockets, [&] { return queue_resumption("daemon.3", previous_process); });
  unwrap_result(connector->start_thread());
  ASSERT_TRUE(test::wait_until([&] { return !std::ranges::all_of(sockets, is_connected); }));
  EXPECT_TRUE(is_flight_answered(*std::ranges::find_if_not(sockets, is_connected)));
}

TEST_F(ConnectorTest, DaemonsPrecedeEarlierClientsAndLeaveThemAShare) {
  create_connector(1h);
  const std::array client_sockets{queue_first_flight(create_client()), queue_first_flight(create_client())};
  const Process daemon = create_client("daemon.4");
  for (int count = 0; count < 20; ++count) queue_first_flight(daemon);
  const std::vector<int> sockets = list_answered_sockets();
  EXPECT_THAT(client_sockets, testing::UnorderedElementsAre(sockets.at(7), sockets.at(15)));
}

TEST_F(ConnectorTest, AnswersAServerBeforeEarlierClients) {
  create_connector(1h);
  for (int count = 0; count < 3; ++count) queue_first_flight(create_client());
  const int server_socket = queue_client_hello();
  EXPECT_EQ(list_answered_sockets().at(0), server_socket);
}

// The connector's thread is not started.
TEST_F(ConnectorTest, UrgentResumptionConnectsOnTheCallingThread) {
  create_connector(1h);
  const FileDescriptor listener = unwrap_result(open_listener({"127.0.0.1", 0}));
  const Address address = unwrap_result(get_local_address(listener.get()));
  EXPECT_FALSE(connector->dial_now(second.name, address));
  ASSERT_FALSE(is_next_dial_resumed(first, second));
  const auto established = connector->dial_now(second.name, address);
  wait_for_event(listener.get(), POLLIN);
  // A kernel that is busy with other packets can end the connect after the system call.
  EXPECT_TRUE(!established || established->certificate_name == second.name);
}

// The listener drops the packets of half of the source ports. No attempt times out, and TCP repeats a SYN
// with the same port.
TEST_F(ConnectorTest, UnansweredConnectIsRepeatedFromAnotherSourcePort) {
  create_connector(1h, {.on_dial_failed = [](const std::string&, const Error&) {}});
  unwrap_result(connector->start_thread());
  const FileDescriptor listener = unwrap_result(open_listener({"127.0.0.1", 0}));
  constexpr std::uint32_t kDroppedPortBit = 2;
  std::array<sock_filter, 4> instructions{{BPF_STMT(BPF_LD | BPF_H | BPF_ABS, offsetof(tcphdr, source)),
                                           BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, kDroppedPortBit, 0, 1),
                                           BPF_STMT(BPF_RET | BPF_K, 0), BPF_STMT(BPF_RET | BPF_K, ~0U)}};
  const sock_fprog filter{instructions.size(), instructions.data()};
  ASSERT_EQ(::setsockopt(listener.get(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof(filter)), 0);
  for (int index = 0; index < 24; ++index) {
    connector->start_dial(fmt::format("other.{}", index), unwrap_result(get_local_address(listener.get())),
                          {}, true, 100us);
    // A connect that has lost against another one is closed without a ClientHello.
    for (bool has_hello = false; !has_hello;) {
      ASSERT_NO_FATAL_FAILURE(wait_for_event(listener.get(), POLLIN));
      const FileDescriptor acceptor(::accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK));
      wait_for_event(acceptor.get(), POLLIN);
      has_hello = !read_socket(acceptor.get()).empty();
    }
  }
}

TEST_F(ConnectorTest, DoesNotAnswerADialerThatHasClosed) {
  create_connector(1h);
  const int socket = queue_client_hello();
  ::shutdown(socket, SHUT_WR);
  unwrap_result(connector->start_thread());
  EXPECT_FALSE(is_flight_answered(socket));
}

TEST_F(ConnectorTest, DoesNotAnswerADialerThatIsAboutToTimeOut) {
  create_connector(500ms);
  const int socket = queue_client_hello();
  std::this_thread::sleep_for(450ms);
  unwrap_result(connector->start_thread());
  EXPECT_FALSE(is_flight_answered(socket));
}

// The notice is due at 2 s, and useless after 3 s. A stall of this process in between changes that.
TEST_F(ConnectorTest, ClientHelloThatStillWaitsGetsANoticeAndALongerTimeout) {
  repeat_while_stalled([&] {
    create_connector(4s);
    const TimePoint start_time = Clock::now();
    const int socket = queue_client_hello();
    std::this_thread::sleep_for(2100ms);
    unwrap_result(connector->start_thread());
    wait_for_event(socket, POLLIN);
    if (Clock::now() - start_time > 2900ms) return false;
    EXPECT_TRUE(read_socket(socket).starts_with("seqqueue"));
    wait_for_event(socket, POLLRDHUP);
    EXPECT_GE(Clock::now() - start_time, 7s);
    return true;
  });
}

// The test accepts the connector's dial.
class SlowAcceptorTest : public ConnectorTest {
 protected:
  static constexpr Duration kTimeout = 2s;

  void accept_dial() {
    result = {};
    create_connector(
        kTimeout, {.on_dialed = [this](EstablishedConnection dialed) { result.set_value(dialed.started_at); },
                   .on_dial_failed = [this](const std::string&, const Error&) { result.set_value({}); }});
    unwrap_result(connector->start_thread());
    const FileDescriptor listener = unwrap_result(open_listener({"127.0.0.1", 0}));
    start_time = Clock::now();
    connector->start_dial(second.name, unwrap_result(get_local_address(listener.get())), {}, true);
    wait_for_event(listener.get(), POLLIN);
    acceptor.emplace(second, ::accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK), "");
    wait_for_event(acceptor->socket, POLLIN);
  }

  TimePoint start_time;
  std::optional<Endpoint> acceptor;
  std::promise<std::optional<TimePoint>> result;  // The start of the session handshake's timeout.
};

TEST_F(SlowAcceptorTest, NoticeLetsADialOutlastItsTimeout) {
  repeat_while_stalled([&] {
    accept_dial();
    write_socket(acceptor->socket, "seqqueue");
    if (Clock::now() - start_time > kTimeout / 2) return false;
    std::this_thread::sleep_until(start_time + kTimeout + 100ms);
    std::ignore = acceptor->run_step();  // If it fails, so does the dial.
    const auto timeout_start = result.get_future().get();
    if (!timeout_start && Clock::now() - start_time > kTimeout * 19 / 10) return false;
    EXPECT_TRUE(timeout_start);
    return true;
  });
}

TEST_F(SlowAcceptorTest, DialAcceptsOnlyOneNotice) {
  accept_dial();
  write_socket(acceptor->socket, "seqqueueseqqueueseqqueue");
  EXPECT_FALSE(result.get_future().get());
}

TEST_F(SlowAcceptorTest, LateAnswerRestartsTheTimeoutForTheSessionHandshake) {
  repeat_while_stalled([&] {
    accept_dial();
    std::this_thread::sleep_for(kTimeout / 2 + 50ms);
    std::ignore = acceptor->run_step();  // If it fails, so does the dial.
    const auto timeout_start = result.get_future().get();
    if (!timeout_start && Clock::now() - start_time > kTimeout) return false;
    EXPECT_GT(timeout_start, start_time + kTimeout / 2);
    return true;
  });
}

TEST_F(ConnectorTest, AnswersAResumptionBeforeEarlierCertificateHandshakes) {
  create_connector(1h);
  std::vector<int> hello_sockets(6);
  std::ranges::generate(hello_sockets, [&] { return queue_client_hello(); });
  const int resumption_socket = queue_resumption("daemon.3", first);
  const std::vector<int> sockets = list_answered_sockets();
  ASSERT_EQ(sockets.size(), hello_sockets.size() + 1);
  EXPECT_EQ(sockets[0], resumption_socket);
  for (const int socket : sockets) EXPECT_TRUE(is_flight_answered(socket));
}

TEST_F(ConnectorTest, AnswersEveryClientHelloOfABurst) {
  create_connector(1h);
  std::vector<int> sockets(60);
  std::ranges::generate(sockets, [&] { return queue_client_hello(); });
  unwrap_result(connector->start_thread());
  for (const int socket : sockets) EXPECT_TRUE(is_flight_answered(socket));
}

TEST_F(ConnectorTest, ReconnectsWaitForTheJoinUnlessItNeedsThem) {
  create_connector(1h);
  connector->set_joined(false);
  const std::array waiting_sockets{queue_resumption("daemon.3", create_process(first.name)),
                                   queue_resumption("daemon.4", first)};
  const std::array needed_sockets{queue_resumption("monitor.0", first), queue_client_hello()};
  unwrap_result(connector->start_thread());
  for (const int socket : needed_sockets) EXPECT_TRUE(is_flight_answered(socket));
  for (const int socket : waiting_sockets) EXPECT_EQ(read_socket(socket), "");
  connector->set_joined(true);
  for (const int socket : waiting_sockets) EXPECT_TRUE(is_flight_answered(socket));
}

TEST_F(ConnectorTest, RefusalWaitsForQueuedCertificateDials) {
  create_connector(1h, {.on_dial_failed = [](const std::string&, const Error&) {}});
  const FileDescriptor silent_listener = unwrap_result(open_listener({"127.0.0.1", 0}));
  const Address address = unwrap_result(get_local_address(silent_listener.get()));
  constexpr int kDialCount = 80;
  for (int index = 0; index < kDialCount; ++index)
    connector->start_dial(fmt::format("other.{}", index), address, {}, true);
  const int socket = queue_resumption("daemon.3", create_process(first.name));
  unwrap_result(connector->start_thread());
  ASSERT_TRUE(is_flight_answered(socket));
  connector->stop_thread();
  int connect_count = 0;
  while (FileDescriptor(::accept(silent_listener.get(), nullptr, nullptr))) ++connect_count;
  EXPECT_EQ(connect_count, kDialCount);
}

TEST_F(ConnectorTest, ReconnectIsAnsweredIfTheJoinIsLate) {
  create_connector(12s);
  connector->set_joined(false);
  const int socket = queue_resumption("daemon.3", create_process(first.name));
  unwrap_result(connector->start_thread());
  EXPECT_TRUE(is_flight_answered(socket));
}

TEST_F(ConnectorTest, RestartedDialKeepsItsConnectionUnlessThePortHasChanged) {
  const FileDescriptor listener = unwrap_result(open_listener({"127.0.0.1", 0}));
  EXPECT_TRUE(is_dial_continued(std::nullopt));
  EXPECT_FALSE(is_dial_continued(unwrap_result(get_local_address(listener.get())).port));
}

// The connector's dials reach a listener that never answers.
class CrossingDialTest : public ConnectorTest {
 protected:
  void SetUp() override { start_connector(1h); }

  void start_connector(Duration handshake_timeout) {
    create_connector(handshake_timeout, {.on_dial_failed = [](const std::string&, const Error&) {}});
    unwrap_result(connector->start_thread());
  }

  void start_dial(const std::string& peer_name) {
    connector->start_dial(peer_name, unwrap_result(get_local_address(listener_.get())), {}, true);
  }
  // Returns an empty descriptor if the connector has made no connection by its next iteration.
  FileDescriptor accept_dial() {
    wait_for_iterations();
    return FileDescriptor(::accept(listener_.get(), nullptr, nullptr));
  }
  FileDescriptor wait_for_dial() {
    wait_for_event(listener_.get(), POLLIN);
    return accept_dial();
  }
  void wait_for_iterations() {
    for (int count = 0; count < 2; ++count) {
      std::promise<void> has_run;
      connector->post_task([&] { has_run.set_value(); });
      has_run.get_future().wait();
    }
  }

 private:
  const FileDescriptor listener_ = unwrap_result(open_listener({"127.0.0.1", 0}));
};

TEST_F(CrossingDialTest, DialWaitsUntilThePeersHandshakeFailsAndYieldsOnlyOnce) {
  const int socket = queue_client_hello();
  ASSERT_TRUE(is_flight_answered(socket));
  start_dial(second.name);
  EXPECT_FALSE(accept_dial());
  ::shutdown(socket, SHUT_WR);
  const FileDescriptor dial = wait_for_dial();
  ASSERT_TRUE(is_flight_answered(queue_client_hello()));
  wait_for_iterations();
  EXPECT_TRUE(is_connected(dial.get()));
}

TEST_F(CrossingDialTest, CancellationRemovesADialThatHasYielded) {
  const int socket = queue_client_hello();
  ASSERT_TRUE(is_flight_answered(socket));
  start_dial(second.name);
  wait_for_iterations();
  connector->cancel_dial(second.name);
  wait_for_iterations();
  ::shutdown(socket, SHUT_WR);
  wait_for_event(socket, POLLRDHUP);
  EXPECT_FALSE(accept_dial());
}

TEST_F(CrossingDialTest, OnlyTheLowerNameClosesItsRunningDial) {
  start_dial("daemon.0");
  const FileDescriptor winning_dial = wait_for_dial();
  start_dial(second.name);
  const FileDescriptor losing_dial = wait_for_dial();
  ASSERT_TRUE(is_flight_answered(queue_first_flight(create_process("daemon.0"))));
  const int socket = queue_client_hello();
  wait_for_event(losing_dial.get(), POLLRDHUP);
  EXPECT_TRUE(is_connected(winning_dial.get()));
  EXPECT_FALSE(accept_dial());
  ::shutdown(socket, SHUT_WR);
  EXPECT_TRUE(wait_for_dial());
}

TEST_F(CrossingDialTest, LateStalledHandshakeDelaysARunningDialByLessThanItsTimeout) {
  constexpr Duration kHandshakeTimeout = 4s;
  connector->stop_thread();
  start_connector(kHandshakeTimeout);
  start_dial(second.name);
  const FileDescriptor first_dial = wait_for_dial();
  std::this_thread::sleep_for(kHandshakeTimeout / 2);
  const int socket = queue_client_hello();
  ASSERT_TRUE(is_flight_answered(socket));
  EXPECT_TRUE(wait_for_dial());
  EXPECT_TRUE(is_connected(socket)) << "the dial waited for the timeout of the stalled handshake";
}

TEST_F(ConnectorTest, CancelledDialIsClosedWithoutACallback) {
  create_connector(1h);  // A call of an empty callback would end the test.
  unwrap_result(connector->start_thread());
  const FileDescriptor listener = unwrap_result(open_listener({"127.0.0.1", 0}));
  connector->start_dial("daemon.2", unwrap_result(get_local_address(listener.get())), {}, true);
  wait_for_event(listener.get(), POLLIN);
  const FileDescriptor socket(::accept(listener.get(), nullptr, nullptr));
  wait_for_event(socket.get(), POLLIN);
  connector->cancel_dial("daemon.2");
  wait_for_event(socket.get(), POLLRDHUP);
}

}  // namespace
}  // namespace seqlink::transport
