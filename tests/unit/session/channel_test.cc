// A SendChannel and a ReceiveChannel, connected by their frames.
#include <gmock/gmock.h>

#include <deque>

#include "session/receive_channel.h"
#include "session/send_channel.h"
#include "unit/flow/fake_peer.h"

namespace seqlink::session {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kAlignmentBytes = 4096;

class ChannelTest : public testing::Test {
 protected:
  explicit ChannelTest(std::size_t payload_alignment_bytes = 1) : alignment_bytes(payload_alignment_bytes) {
    replace_connection();
  }

  void replace_connection() {
    receiver.revoke_credit();
    EXPECT_TRUE(sender.resume_at(receiver.take_position()));
  }
  void queue_message(const std::string& payload, const std::string& metadata = "") {
    ASSERT_TRUE(sender.try_accept_message(
        {.payload = Payload::copy_from(payload), .metadata = Payload::copy_from(metadata), .call_tag = {42}},
        peer.condition));
  }
  // The frame points into `buffer`.
  wire::Frame write_frame(const std::function<void(wire::FrameWriter&)>& write) {
    wire::FrameWriter writer(buffer);
    write(writer);
    wire::Bytes bytes = writer.get_written_bytes();
    wire::Frame last_frame = wire::Idle{};
    while (!bytes.empty()) last_frame = wire::decode_frame(bytes).value();
    return last_frame;
  }
  wire::Frame write_fragment() {
    return write_frame([&](wire::FrameWriter& writer) { sender.write_fragment(writer, flow::kStartTime); });
  }
  std::size_t transfer_fragments(std::size_t max_count = 1000) {
    std::size_t count = 0;
    for (; count < max_count && sender.has_credited_message(); ++count) {
      const wire::Frame frame = write_fragment();
      const auto* data = std::get_if<wire::Data>(&frame);
      EXPECT_TRUE(data != nullptr
                      ? receiver.handle_data(*data)
                      : receiver.handle_continuation(std::get<wire::Continuation>(frame).fragment));
    }
    return count;
  }
  void transfer_ack() {
    const wire::Frame frame = write_frame([&](wire::FrameWriter& writer) { receiver.write_ack(writer); });
    if (const auto* ack = std::get_if<wire::Ack>(&frame)) {
      EXPECT_TRUE(sender.handle_ack(*ack));
    }
  }

  const std::size_t alignment_bytes;
  flow::FakePeer peer;
  flow::MemoryBudget send_budget{64 * flow::kMiB, flow::kMiB};
  flow::MemoryBudget inbox_budget{64 * flow::kMiB, flow::kMiB, {}, flow::BudgetKind::inbox, alignment_bytes};
  SendChannel sender{send_budget, 0};
  ReceiveChannel receiver{inbox_budget, 0};
  std::array<std::byte, 1000 + wire::kMaxDataOverheadBytes> buffer{};
  Message message;
};

using SendChannelTest = ChannelTest;
using ReceiveChannelTest = ChannelTest;

class AlignedChannelTest : public ChannelTest {
 protected:
  AlignedChannelTest() : ChannelTest(kAlignmentBytes) {}
};

TEST(ShortAckTest, EveryChannelAndCountFitsInOneByte) {
  for (Channel channel = 0; channel < kChannelCount; ++channel) {
    for (std::uint8_t count = 1; count <= wire::ShortAck::kMaxCount; ++count) {
      std::array<std::byte, wire::kIdleFrameBytes> buffer{};
      wire::FrameWriter(buffer).write_frame(wire::ShortAck{channel, count});
      wire::Bytes bytes = buffer;
      const auto ack = std::get<wire::ShortAck>(wire::decode_frame(bytes).value());
      EXPECT_EQ(std::pair(ack.channel, ack.count), std::pair(channel, count));
    }
  }
}

TEST(ShortAckTest, CoversAtMost16DeliveredMessages) {
  flow::MemoryBudget budget{1024 * flow::kMiB, flow::kMiB, {}, flow::BudgetKind::inbox};
  ReceiveChannel receiver{budget, 0};
  std::ignore = receiver.take_position();
  Message message;
  for (std::uint64_t count = 1; count <= wire::ShortAck::kMaxCount + 1; ++count) {
    ASSERT_TRUE(receiver.handle_data({.sequence = {count}}));
    EXPECT_FALSE(receiver.can_postpone_ack()) << count;
    receiver.release_message(receiver.take_message(message));
    EXPECT_EQ(receiver.can_postpone_ack(), count <= wire::ShortAck::kMaxCount) << count;
  }
}

TEST_F(SendChannelTest, MessageAboveTheCreditIsRequestedOnceAndUnusedCreditIsReturned) {
  queue_message(std::string(100'000, 'p'));
  EXPECT_FALSE(sender.has_credited_message());
  const auto write_requests = [&](wire::FrameWriter& writer) { sender.write_requests(writer); };
  receiver.handle_credit_request(std::get<wire::CreditRequest>(write_frame(write_requests)), peer.condition);
  EXPECT_FALSE(sender.has_request());
  EXPECT_TRUE(receiver.is_ack_urgent());
  transfer_ack();
  EXPECT_EQ(transfer_fragments(), 100U);

  const std::size_t credit_bytes = sender.get_credit_bytes();
  for (int count = 0; count < 2; ++count) sender.return_unused_credit(1000);
  EXPECT_EQ(std::get<wire::CreditReturn>(write_frame(write_requests)).returned_bytes, credit_bytes - 1000);
}

TEST_F(SendChannelTest, PositionsAndAcksBeyondWhatWasWrittenAreRefused) {
  queue_message("first");
  queue_message("second");
  write_fragment();
  EXPECT_FALSE(sender.handle_ack({0, {2}}));
  EXPECT_FALSE(sender.resume_at({.received = {2}}));
  EXPECT_FALSE(sender.resume_at({.delivered = {1}}));
  EXPECT_FALSE(sender.resume_at({.partial_bytes = 5}));
  EXPECT_FALSE(sender.resume_at({.received = {1}, .partial_bytes = 1}));
  EXPECT_TRUE(sender.resume_at({.partial_bytes = 4}));
}

TEST_F(SendChannelTest, NoticeSeparatesWrittenFromUnwrittenMessages) {
  for (const char* payload : {"confirmed", "written", "queued"}) queue_message(payload);
  transfer_fragments(2);
  receiver.release_message(receiver.take_message(message));
  transfer_ack();
  EXPECT_EQ(sender.take_latency_sample(flow::kStartTime + 3ms), 3ms);
  sender.close_channel();
  const auto [last_confirmed, unconfirmed] = sender.take_unconfirmed();
  EXPECT_EQ(last_confirmed.value, 1U);
  EXPECT_THAT(unconfirmed,
              testing::ElementsAre(testing::Field(&UnconfirmedMessage::state, DeliveryState::maybe_delivered),
                                   testing::Field(&UnconfirmedMessage::state, DeliveryState::never_sent)));
  EXPECT_EQ(sender.get_account().get_capacity(), 0U);
}

TEST_F(SendChannelTest, CompactionKeepsPartlyWrittenAndOvertakenMessagesIntact) {
  constexpr std::size_t kMessageCount = 60;
  const auto make_text = [](std::size_t index) {
    constexpr std::array<std::size_t, 7> kSizes{1500, 0, 100, 1, 2049, 30, 0};
    return std::string(kSizes[index % kSizes.size()], static_cast<char>(index));
  };
  for (std::size_t index = 0; index < 3; ++index) queue_message(make_text(index), make_text(index + 75));
  for (std::size_t index = 0; index < kMessageCount; ++index) {
    queue_message(make_text(index + 3), make_text(index + 78));
    while (!receiver.can_dispatch()) {
      ASSERT_EQ(transfer_fragments(1), 1U);
      sender.compact_payloads();
    }
    const SequenceNumber sequence = receiver.take_message(message);
    EXPECT_EQ(message.payload.get_text(), make_text(index));
    EXPECT_EQ(message.metadata.get_text(), make_text(index + 75));
    ASSERT_TRUE(sender.handle_selective_ack({0, sequence, sequence}));
    sender.compact_payloads();
    receiver.release_message(sequence);
    transfer_ack();
  }
}

// The calls stay after a first compaction, and then all but one in 12 end.
TEST_F(SendChannelTest, CompactionGathersTheCallsThatOutliveTheirNeighbors) {
  constexpr std::uint64_t kKeptInterval = 12;
  constexpr std::uint64_t kKeptCount = 12;  // One range.
  constexpr std::size_t kPaddedBytes = 112;
  for (std::uint64_t index = 0; index <= kKeptCount * kKeptInterval; ++index) {
    queue_message(std::string(100, static_cast<char>(index)));
    ASSERT_EQ(transfer_fragments(), 1U);
    receiver.release_message(receiver.take_message(message));
    ASSERT_TRUE(sender.handle_ack({0, {}, flow::get_message_cost(100)}));
    std::ignore = receiver.take_position();
  }
  const SequenceNumber last = sender.get_last_accepted();
  ASSERT_TRUE(sender.handle_selective_ack({0, last, last}));
  sender.compact_payloads();
  for (std::uint64_t first = 1; first < last.value; first += kKeptInterval)
    ASSERT_TRUE(sender.handle_selective_ack({0, {first + 1}, {first + kKeptInterval - 1}}));
  sender.compact_payloads();

  const std::vector<UnconfirmedMessage> returned = sender.take_unconfirmed().unconfirmed;
  ASSERT_EQ(returned.size(), kKeptCount);
  for (std::size_t index = 0; index < kKeptCount; ++index) {
    const Payload& payload = returned[index].message.payload;
    EXPECT_EQ(payload.get_text(), std::string(100, static_cast<char>(index * kKeptInterval)));
    EXPECT_EQ(payload.data(), returned[0].message.payload.data() + index * kPaddedBytes) << index;
  }
}

TEST(ReceiveCompactionTest, KeepsAlignedAndPooledPayloadsInPlace) {
  constexpr std::size_t kSectorBytes = 512;
  flow::MemoryBudget budget{1024 * flow::kMiB, flow::kMiB, {}, flow::BudgetKind::inbox, kSectorBytes};
  const auto memory = std::make_shared<PayloadBuffer>(32 * kSectorBytes, kSectorBytes);
  const BufferPool pool = BufferPool::create({{memory->get_bytes(), kSectorBytes}}, [memory] {}).value();
  const std::array<std::byte, kSectorBytes> bytes{};
  for (const bool has_pool : {false, true}) {
    ReceiveChannel receiver{budget, 0};
    std::ignore = receiver.take_position();
    for (std::uint64_t sequence = 1; sequence <= 30; ++sequence) {
      const std::uint32_t size = sequence % 2 == 0 ? kSectorBytes : 100;
      ASSERT_TRUE(receiver.handle_data(
          {.sequence = {sequence}, .payload_size = size, .fragment = std::span(bytes).first(size)},
          TimePoint::max(), has_pool ? pool : BufferPool()));
    }
    receiver.compact_payloads(has_pool);
    for (Message message; receiver.can_dispatch();) {
      receiver.release_message(receiver.take_message(message));
      const bool is_aligned = has_pool || message.payload.size() == kSectorBytes;
      EXPECT_EQ(reinterpret_cast<std::uintptr_t>(message.payload.data()) % (is_aligned ? kSectorBytes : 8),
                0U);
    }
  }
}

TEST_F(AlignedChannelTest, MessageContinuesOnEachNewConnectionAndArrivesAligned) {
  const std::string payload(5000, 'p');
  const std::string metadata(2000, 'm');
  queue_message(payload, metadata);
  receiver.handle_credit_request({0, flow::get_message_cost(payload.size() + metadata.size()), 0},
                                 peer.condition);
  transfer_ack();
  for (int count = 0; count < 7; ++count) {
    EXPECT_FALSE(receiver.can_dispatch());
    EXPECT_EQ(transfer_fragments(1), 1U);
    replace_connection();
  }
  ASSERT_TRUE(receiver.can_dispatch());
  receiver.take_message(message);
  EXPECT_EQ(message.payload.get_text(), payload);
  EXPECT_EQ(message.metadata.get_text(), metadata);
  EXPECT_EQ(message.call_tag.value, 42U);
  EXPECT_EQ(reinterpret_cast<std::uintptr_t>(message.payload.data()) % kAlignmentBytes, 0U);
}

TEST_F(AlignedChannelTest, InboxCountsThePaddingUntilTheRelease) {
  for (const auto& [payload_bytes, padded_bytes] :
       {std::pair(4095U, 4095U), {4096U, 4096U}, {4097U, 8192U}, {4100U, 8192U}}) {
    queue_message(std::string(payload_bytes, 'p'));
    transfer_fragments();
    EXPECT_EQ(inbox_budget.get_used_bytes(), flow::get_message_cost(padded_bytes));
    receiver.release_message(receiver.take_message(message));
    EXPECT_EQ(inbox_budget.get_used_bytes(), 0U);
    transfer_ack();
  }
}

TEST_F(AlignedChannelTest, CreditForAnAnnouncedMessageReservesOnePaddingAndServesNoOther) {
  const std::size_t cost = flow::get_message_cost(flow::kMiB - 1);
  receiver.handle_credit_request({0, cost, 0}, peer.condition);
  transfer_ack();
  EXPECT_EQ(sender.get_credit_bytes(), cost);
  EXPECT_LT(receiver.get_account().get_capacity(), cost + kAlignmentBytes);
  const wire::Bytes fragment = wire::Bytes(buffer).first(10);
  EXPECT_FALSE(receiver.handle_data({.sequence = {1}, .payload_size = 4097, .fragment = fragment}));
  EXPECT_TRUE(receiver.handle_data({.sequence = {1}, .payload_size = flow::kMiB - 1, .fragment = fragment}));
}

// Every channel of every session announces the largest message that an unaligned inbox guarantees.
TEST(AlignedShareTest, CoversThePaddingBesideAFullPool) {
  for (const auto& [limit_bytes, alignment_bytes, session_count] : {std::tuple(64 * flow::kMiB, 512U, 60U),
                                                                    {16 * flow::kMiB, 512U, 5U},
                                                                    {1024 * flow::kMiB, 4096U, 200U},
                                                                    {1024 * flow::kMiB, 4096U, 300U},
                                                                    {1024 * flow::kMiB, 4096U, 1280U}}) {
    SCOPED_TRACE(testing::Message() << "session_count " << session_count);
    flow::FakePeer peer;
    flow::MemoryBudget unaligned_budget(limit_bytes, flow::kMiB);
    flow::MemoryBudget budget(limit_bytes, flow::kMiB, {}, flow::BudgetKind::inbox, alignment_bytes);
    for (unsigned count = 0; count < session_count; ++count) {
      unaligned_budget.add_session();
      budget.add_session();
    }
    flow::MemoryAccount full_account(budget, kChannelCount - 1);
    full_account.set_flushing_backlog(true);
    for (std::size_t bytes = limit_bytes; bytes > 0; bytes /= 2) {
      if (full_account.try_grow_by(bytes, /*is_ready=*/true)) full_account.add_used_bytes(bytes);
    }
    std::size_t capacity_bytes = full_account.get_capacity();
    std::size_t refused_count = 0;
    std::deque<ReceiveChannel> receivers;
    for (unsigned index = 0; index < session_count * kChannelCount; ++index) {
      const auto channel = static_cast<Channel>(index % kChannelCount);
      const std::size_t cost = unaligned_budget.get_share_bytes(channel);
      ReceiveChannel& receiver = receivers.emplace_back(budget, channel);
      receiver.handle_credit_request({channel, cost, 0}, peer.condition);
      refused_count += receiver.take_position().credit_bytes < cost ? 1 : 0;
      capacity_bytes += receiver.get_account().get_capacity();
    }
    EXPECT_EQ(refused_count, 0U);
    EXPECT_LE(capacity_bytes, limit_bytes);
  }
}

TEST_F(ReceiveChannelTest, DiscardedPartialMessageIsReplayed) {
  queue_message(std::string(5000, 'p'));
  transfer_fragments(2);
  receiver.revoke_credit();
  receiver.discard_partial_message();
  EXPECT_EQ(inbox_budget.get_used_bytes(), 0U);
  replace_connection();
  EXPECT_EQ(transfer_fragments(), 5U);
}

TEST_F(ReceiveChannelTest, InvalidDataIsRefusedAndHoldsNoMemory) {
  const wire::Bytes fragment = wire::Bytes(buffer).first(10);
  EXPECT_FALSE(receiver.handle_data({.sequence = {2}}));
  EXPECT_FALSE(receiver.handle_data({.sequence = {1}, .payload_size = flow::kMiB, .fragment = fragment}));
  EXPECT_FALSE(
      receiver.handle_data({.sequence = {1}, .metadata_size = 9, .payload_size = 9, .fragment = fragment}));
  EXPECT_FALSE(receiver.handle_continuation(fragment));
  EXPECT_FALSE(receiver.handle_credit_return(flow::kMiB));
  EXPECT_EQ(inbox_budget.get_used_bytes(), 0U);
}

TEST_F(ReceiveChannelTest, EarlyCreditIsOnlyForTheNextMessageWithinTheShare) {
  receiver.revoke_credit();
  EXPECT_FALSE(receiver.try_grant_early_credit({.sequence = {2}}));
  EXPECT_FALSE(receiver.try_grant_early_credit({.sequence = {1}, .payload_size = flow::kMiB}));
  EXPECT_TRUE(receiver.try_grant_early_credit({.sequence = {1}}));
}

TEST_F(ReceiveChannelTest, AckWaitsForEarlierReleasesAndIsUrgentOnlyOnRequest) {
  for (const char* payload : {"first", "second"}) queue_message(payload);
  transfer_fragments();
  const SequenceNumber first = receiver.take_message(message);
  receiver.release_message(receiver.take_message(message));
  transfer_ack();
  EXPECT_EQ(sender.get_confirmed().value, 0U);
  receiver.release_message(first);
  EXPECT_FALSE(receiver.is_ack_urgent());
  receiver.handle_ack_request({2});
  EXPECT_TRUE(receiver.is_ack_urgent());
  transfer_ack();
  EXPECT_EQ(sender.get_confirmed().value, 2U);
}

}  // namespace
}  // namespace seqlink::session
