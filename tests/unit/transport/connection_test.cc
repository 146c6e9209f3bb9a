// Which input makes a connection's socket readable.
#include "transport/connection.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "support/messenger/wait_until.h"
#include "transport/socket.h"
#include "unit/transport/setup_fixture.h"

namespace seqlink::transport {
namespace {

bool is_readable(int socket) {
  pollfd request{socket, POLLIN, 0};
  return ::poll(&request, 1, 0) == 1;
}

class ConnectionReadinessTest : public SetupTest, public testing::WithParamInterface<Security> {
 protected:
  void SetUp() override { connect_sockets(0); }

  // The sender's records are made over a socket pair, and the test forwards them over TCP. The last
  // `late_byte_count` bytes of the first record arrive in a later read.
  void connect_sockets(std::size_t late_byte_count) {
    const FileDescriptor listener = unwrap_result(open_listener({"127.0.0.1", 0}));
    sender_socket =
        unwrap_result(start_connect("127.0.0.1", unwrap_result(get_local_address(listener.get()))));
    ASSERT_TRUE(test::wait_until([&] { return is_readable(listener.get()); }));
    const Process from = create_process("daemon.3", GetParam());
    const Process to = create_process("daemon.4", GetParam());
    ASSERT_FALSE(is_next_dial_resumed(from, to));
    const std::string flight = dial.emplace(from, to).take_first_flight();
    write_socket(sender_socket.get(), flight.substr(0, flight.size() - late_byte_count));
    Endpoint acceptor(to, ::accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK), "");
    if (late_byte_count > 0) {
      ASSERT_TRUE(test::wait_until([&] { return is_readable(acceptor.socket); }));
      ASSERT_EQ(acceptor.run_step(), State::needs_input);
      write_socket(sender_socket.get(), flight.substr(flight.size() - late_byte_count));
    }
    ASSERT_TRUE(test::wait_until(
        [&] { return acceptor.result.connection || acceptor.run_step() == State::established; }));
    receiver = std::move(acceptor.result.connection);
  }

  std::vector<std::byte> take_sent_bytes() {
    const std::string text = read_socket(dial->acceptor.socket);
    const wire::Bytes bytes = std::as_bytes(std::span(text));
    return {bytes.begin(), bytes.end()};
  }

  std::vector<std::byte> make_record(std::size_t frame_size) {
    dial->dialer.send_text(std::string(frame_size, 'x'));
    return take_sent_bytes();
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
  std::optional<Dial> dial;
  std::unique_ptr<Connection> receiver;
};

TEST_P(ConnectionReadinessTest, OnlyAnIdleRecordWaitsForTheNextRead) {
  EXPECT_FALSE(deliver_bytes(make_record(wire::kIdleFrameBytes)));
  EXPECT_EQ(receive_record_count(), 1);
  EXPECT_TRUE(deliver_bytes(make_record(wire::kIdleFrameBytes + 1)));
  EXPECT_EQ(receive_record_count(), 1);
}

TEST_P(ConnectionReadinessTest, TheRestOfASplitRecordIsReadableAtEveryOffset) {
  constexpr std::size_t kFrameSize = 50;
  for (std::size_t offset = 1; offset < kFrameSize + RecordCodec(GetParam(), {}).get_overhead_bytes(1);
       ++offset) {
    const std::vector<std::byte> record = make_record(kFrameSize);
    deliver_bytes(std::span(record).first(offset));
    EXPECT_EQ(receive_record_count(), 0);
    EXPECT_TRUE(deliver_bytes(std::span(record).subspan(offset))) << "offset " << offset;
    EXPECT_EQ(receive_record_count(), 1);
  }
  EXPECT_FALSE(deliver_bytes(make_record(wire::kIdleFrameBytes)));
}

// The first record has the trailer of an encrypted one in both modes.
TEST_P(ConnectionReadinessTest, SmallRecordIsReadableAfterASplitFirstRecord) {
  ASSERT_NO_FATAL_FAILURE(connect_sockets(sizeof(AesGcm::Tag) + std::strlen("request")));
  EXPECT_TRUE(deliver_bytes(make_record(wire::kIdleFrameBytes + 1)));
}

TEST_P(ConnectionReadinessTest, AnUnreadIdleRecordDoesNotTurnTheCloseIntoAReset) {
  EXPECT_FALSE(deliver_bytes(make_record(wire::kIdleFrameBytes)));
  receiver->close_socket();
  ASSERT_TRUE(test::wait_until([&] { return is_readable(sender_socket.get()); }));
  char byte = 0;
  EXPECT_EQ(::recv(sender_socket.get(), &byte, 1, 0), 0);
}

TEST_P(ConnectionReadinessTest, OneSendCarriesABoundedNumberOfRecords) {
  const std::size_t size =
      dial->dialer.result.connection->send_records([frame_size = 1](wire::FrameWriter& writer) mutable {
        writer.write_bytes(std::vector<std::byte>(frame_size *= 3));
        return true;
      });
  const std::vector<std::byte> records = take_sent_bytes();
  EXPECT_EQ(records.size(), size);
  EXPECT_TRUE(deliver_bytes(records));
  EXPECT_EQ(receive_record_count(), Connection::kMaxRecordsPerSend);
}

INSTANTIATE_TEST_SUITE_P(Modes, ConnectionReadinessTest, testing::Values(Security::encrypted, Security::crc));

}  // namespace
}  // namespace seqlink::transport
