// Sending from the application's memory, and receiving into it.
#include <gtest/gtest-spi.h>
#include <pthread.h>

#include <algorithm>
#include <future>

#include "support/messenger/test_node.h"

namespace seqlink::test {
namespace {

std::string get_thread_name() {
  std::array<char, 16> name{};
  ::pthread_getname_np(::pthread_self(), name.data(), name.size());
  return name.data();
}

class CallerBufferTest : public ::testing::Test {
 protected:
  // The callback overwrites the bytes and frees them, so the receiver or AddressSanitizer detects a later
  // use.
  Payload wrap_copy(const Payload& source) {
    auto bytes = std::make_shared<std::string>(source.get_text());
    ++wrapped_count;
    return Payload::wrap_buffer(std::as_bytes(std::span(*bytes)), [this, bytes] {
      std::ranges::fill(*bytes, '!');
      if (on_release) on_release();
      ++release_count;
    });
  }

  Message make_wrapped_message(std::uint64_t index, std::size_t payload_bytes,
                               std::size_t segment_count = 1) {
    Message message = make_message(index, payload_bytes);
    std::vector<Payload> segments;
    for (std::size_t segment_index = 0; segment_index < segment_count; ++segment_index) {
      const std::size_t offset = payload_bytes * segment_index / segment_count;
      const std::size_t end_offset = payload_bytes * (segment_index + 1) / segment_count;
      segments.push_back(wrap_copy(message.payload.make_slice(offset, end_offset - offset)));
    }
    message.payload = Payload::gather_segments(segments);
    return message;
  }

  BufferPool create_pool(std::size_t buffer_count, std::size_t buffer_bytes) {
    const auto memory = std::make_shared<PayloadBuffer>(buffer_count * buffer_bytes, 4096);
    return unwrap_result(
        BufferPool::create({{memory->get_bytes(), buffer_bytes}}, [this, memory] { ++release_count; }));
  }

  const TestEnvironment environment;
  std::function<void()> on_release;
  std::size_t wrapped_count = 0;
  std::atomic<std::size_t> release_count = 0;
};

TEST_F(CallerBufferTest, ReleaseFollowsTheLastConfirmationAndMayCallTheMessenger) {
  TestNode sender(environment.make_config("sender"));
  const TestNode first(environment.make_config("first"));
  Gate gate;
  const TestNode second(environment.make_config("second"),
                        {.on_message = [&](Delivery&) { gate.wait_for_open(); }});
  const std::array sessions{sender.connect_to(first), sender.connect_to(second)};
  on_release = [&] {
    EXPECT_THAT(get_thread_name(), ::testing::AnyOf("seqlink-loop", "seqlink-release"));
    // Both would deadlock under a lock of the library.
    EXPECT_TRUE(sessions[1].send(make_message(1)));
    EXPECT_EQ(sender->list_sessions().size(), 2U);
  };
  {
    const Message message = make_wrapped_message(0, 100'000);
    for (const Session& session : sessions) EXPECT_TRUE(session.send(message));
  }
  EXPECT_TRUE(sessions[0].flush(kTestTimeout));
  EXPECT_TRUE(gate.wait_for_arrival());
  EXPECT_EQ(release_count, 0U);
  gate.open();
  sessions[1].request_confirmation();
  EXPECT_TRUE(wait_until([&] { return release_count == 1; }));
  expect_clean_delivery(sender, sessions[1], second, 2);
}

TEST_F(CallerBufferTest, HandlerCanWaitForARelease) {
  const TestNode replica(environment.make_config("replica"));
  std::atomic<bool> is_finished = false;
  const TestNode primary(environment.make_config("primary"));
  const Session session = primary.connect_to(replica);
  primary->post_task([&] {
    EXPECT_TRUE(session.send(make_wrapped_message(0, 4096)));
    session.request_confirmation();
    EXPECT_TRUE(wait_until([&] { return release_count == 1; }));
    is_finished = true;
  });
  EXPECT_TRUE(wait_until([&] { return is_finished.load(); }));
}

TEST_F(CallerBufferTest, SenderMayHoldTheLockThatTheCallbackTakes) {
  std::mutex mutex;
  on_release = [&] {
    const std::lock_guard lock(mutex);
    EXPECT_EQ(get_thread_name(), "seqlink-release");
  };
  const TestNode sender(environment.make_config("sender"));
  const Session session = sender.open_session("absent");
  session.close();
  {
    const std::lock_guard lock(mutex);
    EXPECT_EQ(get_error_code(session.send(make_wrapped_message(0, 4096))), ErrorCode::session_reset);
  }
  sender->shutdown();
  EXPECT_EQ(release_count, 1U);
}

TEST_F(CallerBufferTest, SegmentsAreReplayedIntoThePoolAfterCutsAndCorruption) {
  constexpr std::uint64_t kMessageCount = 120;
  constexpr std::size_t kFaultCount = 12;
  MessengerConfig receiver_config = environment.make_config("second");
  receiver_config.receive_buffers = create_pool(4, 256 << 10);
  RelayedPair pair(environment.make_config("first"), std::move(receiver_config));
  pair.update_relays([](TcpRelay& relay) {
    for (std::size_t index = 0; index < kFaultCount; ++index) {
      relay.queue_connection_fault({index % 3 == 0 ? FaultKind::corrupt : FaultKind::cut,
                                    index % 2 == 0 ? Direction::to_target : Direction::to_dialer,
                                    30'000 + index * 17'001});
    }
  });
  const Session session = pair.open_first_session();
  for (std::uint64_t index = 0; index < kMessageCount; ++index)
    ASSERT_TRUE(
        session.send_wait(make_wrapped_message(index, index * index * 21, 1 + index % 9), kTestTimeout));
  expect_clean_delivery(pair.first, session, pair.second, kMessageCount);
  EXPECT_GT(pair.first->get_metrics().messages_replayed, 0U);
  EXPECT_TRUE(wait_until([&] { return release_count == wrapped_count; }));
}

TEST_F(CallerBufferTest, ResetNoticeKeepsTheBuffersUntilItIsDestroyed) {
  const TestNode receiver(environment.make_config("receiver"));
  ResetNotice notice;
  {
    const TestNode sender(environment.make_config("sender"));
    const Session session = sender.open_session("absent");
    ASSERT_TRUE(session.send(make_wrapped_message(0, 10'000, 3)));
    session.close();
    notice = sender.wait_for_reset();
  }
  EXPECT_EQ(release_count, 0U);
  const TestNode successor(environment.make_config("sender"));
  const Session session = successor.connect_to(receiver);
  ASSERT_TRUE(session.send(std::exchange(notice, {}).channels[0].unconfirmed.at(0).message));
  expect_clean_delivery(successor, session, receiver, 1);
  successor->shutdown();
  EXPECT_EQ(release_count, 3U);
}

TEST_F(CallerBufferTest, ShutdownReleasesQueuedBuffersWhileHandlesRemain) {
  const auto sender = unwrap_result(Messenger::create(environment.make_config("sender"), {}));
  const Session session = unwrap_result(sender->open_session("absent"));
  ASSERT_TRUE(session.send(make_wrapped_message(0, 10'000, 2)));
  const CallHandle call = session.call(make_wrapped_message(1, 10'000), kTestTimeout, [](CallResult&) {});
  ASSERT_TRUE(call);
  EXPECT_EQ(release_count, 0U);
  on_release = [&] { sender->shutdown(); };
  sender->shutdown();
  EXPECT_EQ(release_count, 3U);
}

TEST_F(CallerBufferTest, ShutdownWaitsForItsOwnCallbacksAndNotForThoseOfAnotherMessenger) {
  const auto first = unwrap_result(Messenger::create(environment.make_config("first"), {}));
  const auto second = unwrap_result(Messenger::create(environment.make_config("second"), {}));
  Gate gate;
  std::atomic<bool> has_blocked_callback_ended = false;
  {
    const Payload segment = Payload::wrap_buffer(std::as_bytes(std::span("bytes")), [&] {
      gate.wait_for_open();
      has_blocked_callback_ended = true;
    });
    const Session session = unwrap_result(first->open_session("absent"));
    ASSERT_TRUE(session.call({Payload::gather_segments(std::array{segment, segment})}, kTestTimeout,
                             [](CallResult&) {}));
    session.close();
  }
  ASSERT_TRUE(gate.wait_for_arrival());

  ASSERT_TRUE(unwrap_result(second->open_session("absent")).send(make_wrapped_message(0, 10'000)));
  std::ignore = make_wrapped_message(1, 10'000);  // It has no owner.
  second->shutdown();
  EXPECT_EQ(release_count, 2U);
  EXPECT_FALSE(has_blocked_callback_ended);
  gate.open();
  first->shutdown();
  EXPECT_TRUE(has_blocked_callback_ended);
}

// See journal/bug-471-shutdown-waits-for-foreign-release-callbacks.md.
TEST(CallerBufferKnownIssueTest, ShutdownDoesNotWaitForTheCallbackOfABufferThatWasNeverSent) {
  const TestEnvironment environment;
  const auto messenger = unwrap_result(Messenger::create(environment.make_config("sender"), {}));
  std::promise<void> unblock_callback;
  std::ignore = Payload::wrap_buffer({}, [future = unblock_callback.get_future().share()] { future.wait(); });
  const std::future<void> shutdown = std::async(std::launch::async, [&] { messenger->shutdown(); });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(shutdown.wait_for(1s), std::future_status::ready), "shutdown");
  unblock_callback.set_value();
}

TEST_F(CallerBufferTest, ExhaustedPoolFallsBackToAlignedLibraryMemory) {
  constexpr std::size_t kPayloadBytes = 8192;
  std::vector<Payload> payloads;
  {
    MessengerConfig config = environment.make_config("receiver");
    config.payload_alignment_bytes = 4096;
    const BufferPool pool = config.receive_buffers = create_pool(2, kPayloadBytes);
    const TestNode receiver(
        config, {.on_message = [&](Delivery& delivery) { payloads.push_back(delivery.message.payload); }});
    const TestNode sender(environment.make_config("sender"));
    DeliveryPause pause = receiver.open_session("sender").acquire_pause(0);
    const Session session = sender.connect_to(receiver);
    send_messages(session, 0, 3, kPayloadBytes);
    ASSERT_TRUE(wait_until(
        [&] { return receiver->get_metrics().inbox_bytes == 3 * (kPayloadBytes + kMessageOverheadBytes); }));
    pause = {};
    expect_clean_delivery(sender, session, receiver, 3);
    receiver->shutdown();
    EXPECT_THAT(pool.get_status(), ::testing::FieldsAre(2, 0, 1));
    for (std::size_t index = 0; index < 3; ++index) {
      EXPECT_EQ(pool.find_region(payloads.at(index).data()).has_value(), index < 2);
      EXPECT_EQ(reinterpret_cast<std::uintptr_t>(payloads[index].data()) % 4096, 0U);
    }
  }
  EXPECT_EQ(release_count, 0U);
  payloads.clear();
  EXPECT_TRUE(wait_until([&] { return release_count == 1; }));
}

TEST_F(CallerBufferTest, CreateRefusesAPoolBelowThePayloadAlignment) {
  alignas(4096) std::array<std::byte, 4096> memory{};
  MessengerConfig config = environment.make_config("receiver");
  config.payload_alignment_bytes = 4096;
  config.receive_buffers = unwrap_result(BufferPool::create({{memory, 512}}));
  const auto messenger = Messenger::create(config, {});
  ASSERT_FALSE(messenger);
  EXPECT_EQ(messenger.error().message,
            "receive_buffers are aligned to 512 bytes, below payload_alignment_bytes 4096");
}

}  // namespace
}  // namespace seqlink::test
