// Which input makes a connection's socket readable.
#include "transport/connection.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "support/cluster/unwrap_result.h"
#include "support/messenger/wait_until.h"
#include "transport/socket.h"

namespace seqlink::transport {
namespace {

using test::unwrap_result;

bool is_readable(int socket) {
  pollfd request{socket, POLLIN, 0};
  return ::poll(&request, 1, 0) == 1;
}

class ConnectionReadinessTest : public testing::TestWithParam<Security> {
 protected:
  void SetUp() override {
    const FileDescriptor listener = unwrap_result(open_listener({"127.0.0.1", 0}));
    sender_socket =
        unwrap_result(start_connect("127.0.0.1", unwrap_result(get_local_address(listener.get()))));
    ASSERT_TRUE(test::wait_until([&] { return is_readable(listener.get()); }));
    receiver.emplace(FileDescriptor(::accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK)),
                     ConnectionKeys{GetParam()});
    ASSERT_EQ(receive_record_count(), 0);
  }

  std::vector<std::byte> make_record(std::size_t frame_size) {
    std::vector<std::byte> buffer(frame_size + 32);
    buffer.resize(codec_.seal_record(buffer, frame_size).size());
    return buffer;
  }

  // Returns whether the receiver's socket is readable once the bytes have arrived.
  bool deliver_bytes(wire::Bytes bytes) {
    EXPECT_EQ(::send(sender_socket.get(), bytes.data(), bytes.size(), 0), std::ssize(bytes));
    EXPECT_TRUE(test::wait_until([&] {
      int queued_size = 0;
      return ::ioctl(receiver->get_socket(), FIONREAD, &queued_size) == 0 && queued_size == std::ssize(bytes);
    }));
    return is_readable(receiver->get_socket());
  }

  int receive_record_count() {
    int count = 0;
    unwrap_result(
        receiver->receive_records(wire::kMaxRecordFrameBytes, [&](wire::Bytes) { return ++count > 0; }));
    return count;
  }

  FileDescriptor sender_socket;
  std::optional<Connection> receiver;

 private:
  RecordCodec codec_{GetParam(), {}};
};

TEST_P(ConnectionReadinessTest, OnlyAnIdleRecordWaitsForTheNextRead) {
  EXPECT_FALSE(deliver_bytes(make_record(wire::kIdleFrameBytes)));
  EXPECT_EQ(receive_record_count(), 1);
  EXPECT_TRUE(deliver_bytes(make_record(wire::kIdleFrameBytes + 1)));
  EXPECT_EQ(receive_record_count(), 1);
}

TEST_P(ConnectionReadinessTest, TheRestOfASplitRecordIsReadableAtEveryOffset) {
  constexpr std::size_t kFrameSize = 50;
  for (std::size_t offset = 1; offset < kFrameSize + RecordCodec(GetParam(), {}).get_overhead_bytes();
       ++offset) {
    const std::vector<std::byte> record = make_record(kFrameSize);
    deliver_bytes(std::span(record).first(offset));
    EXPECT_EQ(receive_record_count(), 0);
    EXPECT_TRUE(deliver_bytes(std::span(record).subspan(offset))) << "offset " << offset;
    EXPECT_EQ(receive_record_count(), 1);
  }
  EXPECT_FALSE(deliver_bytes(make_record(wire::kIdleFrameBytes)));
}

TEST_P(ConnectionReadinessTest, AnUnreadIdleRecordDoesNotTurnTheCloseIntoAReset) {
  EXPECT_FALSE(deliver_bytes(make_record(wire::kIdleFrameBytes)));
  receiver->close_socket();
  ASSERT_TRUE(test::wait_until([&] { return is_readable(sender_socket.get()); }));
  char byte = 0;
  EXPECT_EQ(::recv(sender_socket.get(), &byte, 1, 0), 0);
}

INSTANTIATE_TEST_SUITE_P(Modes, ConnectionReadinessTest, testing::Values(Security::encrypted, Security::crc));

}  // namespace
}  // namespace seqlink::transport
