// Overload control of handshakes: the dial window, the order of answers, and the reuse of cancelled dials.
#include "transport/connector.h"

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <poll.h>
#include <sys/socket.h>

#include <deque>
#include <future>

#include "support/cluster/unwrap_result.h"
#include "transport/socket.h"

namespace seqlink::transport {
namespace {

using namespace std::chrono_literals;
using test::unwrap_result;

DialWindow make_settled_window(Duration read_delay) {
  DialWindow window;
  for (int count = 0; count < 100; ++count) window.record_read_delay(read_delay);
  return window;
}

TEST(DialWindowTest, ShrinksAsTheReadDelayGrows) {
  EXPECT_EQ(make_settled_window(1ms).get_slot_count(), DialWindow::kMaxSlotCount);
  EXPECT_EQ(make_settled_window(110ms).get_slot_count(), 4U);
  EXPECT_EQ(make_settled_window(4s).get_slot_count(), DialWindow::kMinSlotCount);
}

TEST(DialWindowTest, SlotOutlastsASlowHandshakeButNotAPausedPeer) {
  EXPECT_EQ(make_settled_window(1ms).get_slot_duration(), 50ms);
  EXPECT_GT(make_settled_window(400ms).get_slot_duration(), 400ms);
  EXPECT_EQ(make_settled_window(4s).get_slot_duration(), 1500ms);
}

TEST(DialWindowTest, ForgetsCongestionWhenIdle) {
  DialWindow window = make_settled_window(4s);
  window.limit_estimate();
  EXPECT_EQ(window.get_slot_count(), DialWindow().get_slot_count());
}

// The thread is not started, so no time passes for the previous listener.
TEST(ConnectorListenerTest, KeepsOnlyThePreviousPortAndCanReturnToIt) {
  const auto authority = unwrap_result(create_certificate_authority("test"));
  const auto context = unwrap_result(TlsContext::create(
      "daemon.1", unwrap_result(issue_credentials(authority, "daemon.1")), Security::encrypted));
  Connector connector(unwrap_result(Poller::create()), context, "127.0.0.1", 5s, {});
  const Address first = unwrap_result(connector.replace_listener({"127.0.0.1", 0}));
  const Address second = unwrap_result(connector.replace_listener({"127.0.0.1", 0}));
  EXPECT_FALSE(open_listener(first));
  EXPECT_EQ(unwrap_result(connector.replace_listener(first)), first);
  EXPECT_FALSE(open_listener(second));
  connector.stop_thread();
  EXPECT_TRUE(open_listener(second));
}

// The connector's thread starts only after the test's ClientHellos are in the listener's backlog.
class ConnectorTest : public testing::Test {
 protected:
  void TearDown() override { connector->stop_thread(); }

  void create_connector(Duration handshake_timeout, Connector::Callbacks callbacks = {}) {
    connector = std::make_unique<Connector>(unwrap_result(Poller::create()), context, "127.0.0.1",
                                            handshake_timeout, std::move(callbacks));
    address_ = unwrap_result(connector->replace_listener({"127.0.0.1", 0}));
  }

  // Returns the dialer's socket.
  int queue_client_hello(KeyOffer key_offer = KeyOffer::none) {
    const auto dialer_context = create_context(fmt::format("dialer.{}", sockets_.size()));
    if (key_offer != KeyOffer::none)
      exchange_keys(dialer_context, key_offer == KeyOffer::known_key ? context : create_context("daemon.1"));
    const int socket = sockets_.emplace_back(unwrap_result(start_connect("127.0.0.1", address_))).get();
    wait_for_event(socket, POLLOUT);
    unwrap_result(TlsHandshake(dialer_context, socket, "daemon.1").continue_handshake());
    return socket;
  }

  [[nodiscard]] static bool is_client_hello_answered(int socket) {
    wait_for_event(socket, POLLIN);
    char byte = 0;
    return ::recv(socket, &byte, 1, 0) == 1;
  }

  // Starts the thread, and returns the sockets in the order of their answers, which epoll keeps.
  std::vector<int> list_answered_sockets() {
    Poller poller = unwrap_result(Poller::create());
    for (FileDescriptor& socket : sockets_)
      unwrap_result(poller.add_descriptor(socket.get(), EPOLLIN, &socket));
    connector->start_thread();
    for (const FileDescriptor& socket : sockets_) wait_for_event(socket.get(), POLLIN);
    std::vector<int> sockets;
    for (const epoll_event& event : poller.wait_for_events({}))
      sockets.push_back(static_cast<FileDescriptor*>(event.data.ptr)->get());
    return sockets;
  }

  // Returns whether a dial that is cancelled and restarted for `new_port` keeps its connection.
  bool is_dial_continued(std::optional<std::uint16_t> new_port, bool is_urgent) {
    create_connector(1h, {.on_dialed = [](EstablishedConnection) {},
                          .on_dial_failed = [](const std::string&, const std::string&) {}});
    connector->start_thread();
    const FileDescriptor listener = unwrap_result(open_listener({"127.0.0.1", 0}));
    const Address address = unwrap_result(get_local_address(listener.get()));
    connector->start_dial("daemon.2", address, {}, true);
    wait_for_event(listener.get(), POLLIN);
    const FileDescriptor socket(::accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK));
    wait_for_event(socket.get(), POLLIN);

    std::promise<void> is_restarted;
    connector->post_task([&] {
      connector->cancel_dial("daemon.2");
      connector->start_dial("daemon.2", {address.ip, new_port.value_or(address.port)}, {}, is_urgent);
      connector->post_task([&] { is_restarted.set_value(); });
    });
    is_restarted.get_future().wait();
    TlsHandshake handshake(create_context("daemon.2"), socket.get(), "");
    Result<bool> is_finished = handshake.continue_handshake();
    for (; is_finished && !*is_finished; is_finished = handshake.continue_handshake())
      wait_for_event(socket.get(), POLLIN);
    connector->stop_thread();
    return is_finished.has_value();
  }

  static void wait_for_event(int socket, short events) {
    pollfd request{socket, events, 0};
    ASSERT_EQ(::poll(&request, 1, 90'000), 1);
  }

  [[nodiscard]] std::shared_ptr<TlsContext> create_context(std::string_view name) const {
    return unwrap_result(
        TlsContext::create(name, unwrap_result(issue_credentials(authority, name)), Security::encrypted));
  }

  const CertificateAuthority authority = unwrap_result(create_certificate_authority("test"));
  const std::shared_ptr<TlsContext> context = create_context("daemon.1");
  std::unique_ptr<Connector> connector;

 private:
  static void exchange_keys(const std::shared_ptr<TlsContext>& dialer_context,
                            const std::shared_ptr<TlsContext>& acceptor_context) {
    std::array<int, 2> pair{};
    ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, pair.data()), 0);
    const std::array sockets{FileDescriptor(pair[0]), FileDescriptor(pair[1])};
    TlsHandshake dialer(dialer_context, sockets[0].get(), "daemon.1");
    TlsHandshake acceptor(acceptor_context, sockets[1].get(), "");
    for (TlsHandshake* side : {&dialer, &acceptor, &dialer, &acceptor})
      unwrap_result(side->continue_handshake());
  }

  Address address_;
  std::deque<FileDescriptor> sockets_;
};

TEST_F(ConnectorTest, DoesNotAnswerADialerThatHasClosed) {
  create_connector(1h);
  const int socket = queue_client_hello();
  ::shutdown(socket, SHUT_WR);
  connector->start_thread();
  EXPECT_FALSE(is_client_hello_answered(socket));
}

TEST_F(ConnectorTest, DoesNotAnswerADialerThatIsAboutToTimeOut) {
  create_connector(500ms);
  const int socket = queue_client_hello();
  std::this_thread::sleep_for(450ms);
  connector->start_thread();
  EXPECT_FALSE(is_client_hello_answered(socket));
}

TEST_F(ConnectorTest, AnswersReconnectsBeforeEarlierFirstConnections) {
  create_connector(1h);
  std::vector<int> first_sockets(40);
  std::ranges::generate(first_sockets, [&] { return queue_client_hello(); });
  const int unknown_key_socket = queue_client_hello(KeyOffer::unknown_key);
  const int known_key_socket = queue_client_hello(KeyOffer::known_key);
  const std::vector<int> sockets = list_answered_sockets();
  ASSERT_EQ(sockets.size(), first_sockets.size() + 2);
  EXPECT_EQ(sockets[0], known_key_socket);
  EXPECT_EQ(sockets[1], unknown_key_socket);
  for (const int socket : sockets) EXPECT_TRUE(is_client_hello_answered(socket));
}

TEST_F(ConnectorTest, ReconnectToAPreviousProcessWaitsForTheJoin) {
  create_connector(1h);
  connector->set_joined(false);
  const int reconnect_socket = queue_client_hello(KeyOffer::unknown_key);
  const int first_socket = queue_client_hello();
  connector->start_thread();
  EXPECT_TRUE(is_client_hello_answered(first_socket));
  pollfd request{reconnect_socket, POLLIN, 0};
  EXPECT_EQ(::poll(&request, 1, 0), 0);
  connector->set_joined(true);
  EXPECT_TRUE(is_client_hello_answered(reconnect_socket));
}

TEST_F(ConnectorTest, ReconnectIsAnsweredIfTheJoinIsLate) {
  create_connector(12s);
  connector->set_joined(false);
  const int socket = queue_client_hello(KeyOffer::unknown_key);
  connector->start_thread();
  EXPECT_TRUE(is_client_hello_answered(socket));
}

TEST_F(ConnectorTest, RestartedDialKeepsItsConnectionUnlessAMessageWaitsForANewPort) {
  const FileDescriptor listener = unwrap_result(open_listener({"127.0.0.1", 0}));
  const std::uint16_t new_port = unwrap_result(get_local_address(listener.get())).port;
  EXPECT_TRUE(is_dial_continued(std::nullopt, true));
  EXPECT_TRUE(is_dial_continued(new_port, false));
  EXPECT_FALSE(is_dial_continued(new_port, true));
}

TEST_F(ConnectorTest, CancelledDialIsClosedWithoutACallback) {
  create_connector(1h);  // A call of an empty callback would end the test.
  connector->start_thread();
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
