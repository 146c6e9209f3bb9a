// Overload control of handshakes: the dial window, and accepted connections that are not worth a handshake.
#include "transport/connector.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/socket.h>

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

// The connector's thread starts only after a ClientHello is in the listener's backlog.
class ConnectorBacklogTest : public testing::Test {
 protected:
  void TearDown() override { connector_->stop_thread(); }

  void queue_client_hello(Duration handshake_timeout) {
    connector_ = std::make_unique<Connector>(unwrap_result(Poller::create()), create_context("daemon.1"),
                                             "127.0.0.1", handshake_timeout, Connector::Callbacks{});
    const Address address = unwrap_result(connector_->replace_listener({"127.0.0.1", 0}));
    socket = unwrap_result(start_connect("127.0.0.1", address));
    wait_for_event(POLLOUT);
    unwrap_result(TlsHandshake(create_context("daemon.2"), socket.get(), "daemon.1").continue_handshake());
  }

  [[nodiscard]] bool is_client_hello_answered() {
    connector_->start_thread();
    wait_for_event(POLLIN);
    char byte = 0;
    return ::recv(socket.get(), &byte, 1, 0) == 1;
  }

  FileDescriptor socket;

 private:
  [[nodiscard]] std::shared_ptr<TlsContext> create_context(std::string_view name) const {
    return unwrap_result(
        TlsContext::create(name, unwrap_result(issue_credentials(authority_, name)), Security::encrypted));
  }

  void wait_for_event(short events) const {
    pollfd request{socket.get(), events, 0};
    ASSERT_EQ(::poll(&request, 1, 90'000), 1);
  }

  const CertificateAuthority authority_ = unwrap_result(create_certificate_authority("test"));
  std::unique_ptr<Connector> connector_;
};

TEST_F(ConnectorBacklogTest, AnswersAWaitingDialer) {
  queue_client_hello(1h);
  EXPECT_TRUE(is_client_hello_answered());
}

TEST_F(ConnectorBacklogTest, DoesNotAnswerADialerThatHasClosed) {
  queue_client_hello(1h);
  ::shutdown(socket.get(), SHUT_WR);
  EXPECT_FALSE(is_client_hello_answered());
}

TEST_F(ConnectorBacklogTest, DoesNotAnswerADialerThatIsAboutToTimeOut) {
  queue_client_hello(500ms);
  std::this_thread::sleep_for(450ms);
  EXPECT_FALSE(is_client_hello_answered());
}

}  // namespace
}  // namespace seqlink::transport
