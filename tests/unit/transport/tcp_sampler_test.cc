#include "transport/tcp_sampler.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include "support/messenger/wait_until.h"
#include "transport/socket.h"

namespace seqlink::transport {
namespace {

using namespace std::chrono_literals;

class TcpSamplerTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(test::wait_until([&] { return is_connected(sender.get()); }));
    ASSERT_TRUE(test::wait_until([&] {
      return static_cast<bool>(receiver = FileDescriptor(::accept(listener.get(), nullptr, nullptr)));
    }));
  }

  void fill_socket() const {
    while (::send(sender.get(), bytes.data(), bytes.size(), 0) > 0) {
    }
  }

  const std::string bytes = std::string(1000, 'b');
  const FileDescriptor listener = open_listener({"127.0.0.1", 0}).value();
  const FileDescriptor sender = start_connect("0.0.0.0", get_local_address(listener.get()).value()).value();
  FileDescriptor receiver;
};

TEST_F(TcpSamplerTest, SampleOfAnInvalidSocketIsEmpty) {
  EXPECT_FALSE(sample_tcp(-1).has_backlog());
  EXPECT_EQ(sample_tcp(-1).segment_bytes, 0U);
}

// That is how a paused peer differs from a dead path.
TEST_F(TcpSamplerTest, BacklogBehindAClosedWindowAwaitsNoAck) {
  EXPECT_TRUE(test::wait_until([&] {
    fill_socket();
    const TcpSample sample = sample_tcp(sender.get());
    return sample.has_backlog() && !sample.is_awaiting_ack;
  }));
}

TEST_F(TcpSamplerTest, DeliveredBytesAreAcknowledgedAfterAReset) {
  ASSERT_EQ(::send(sender.get(), bytes.data(), bytes.size(), 0), std::ssize(bytes));
  ASSERT_TRUE(test::wait_until([&] { return sample_tcp(sender.get()).acked_bytes >= bytes.size(); }));
  receiver.close();
  ASSERT_TRUE(test::wait_until([&] { return !is_connected(sender.get()); }));
  EXPECT_EQ(count_unacked_bytes(sender.get()), 0U);
  EXPECT_TRUE(test::wait_until([&] { return sample_tcp(sender.get()).last_send_age > 0s; }));
}

TEST_F(TcpSamplerTest, BytesThatAResetHasDiscardedStayUnacknowledged) {
  fill_socket();
  receiver.close();
  ASSERT_TRUE(test::wait_until([&] { return !is_connected(sender.get()); }));
  EXPECT_GT(count_unacked_bytes(sender.get()), 0U);
}

TEST_F(TcpSamplerTest, BothEndsReportAnAckDelayUpToTheKernelsDefault) {
  for (const int socket : {sender.get(), receiver.get()}) {
    EXPECT_GE(get_max_ack_delay(socket), kMinRetransmissionTimeout);
    EXPECT_LE(get_max_ack_delay(socket), kDefaultMaxAckDelay);
  }
}

}  // namespace
}  // namespace seqlink::transport
