#include "support/messenger/test_node.h"

#include <sys/resource.h>

#include <numeric>

namespace seqlink::test {
namespace {

// A prime, so that a fragment at a wrong offset does not match the pattern.
constexpr std::size_t kPatternPeriod = 4093;

// Calls `visit(offset, bytes)` for each consecutive part of the payload that belongs to `index`.
template <typename Visitor>
void visit_payload_pattern(std::uint64_t index, std::size_t payload_bytes, Visitor visit) {
  static const std::string pattern = [] {
    std::string bytes(2 * kPatternPeriod, '\0');
    for (std::size_t offset = 0; offset < bytes.size(); ++offset) {
      bytes[offset] = static_cast<char>((offset % kPatternPeriod) * (offset % kPatternPeriod) % 251);
    }
    return bytes;
  }();
  for (std::size_t offset = 0; offset < payload_bytes; offset += kPatternPeriod) {
    visit(offset, std::string_view(pattern).substr(index % kPatternPeriod,
                                                   std::min(kPatternPeriod, payload_bytes - offset)));
  }
}

bool has_expected_payload(const Message& message) {
  bool is_equal = true;
  visit_payload_pattern(get_message_index(message), message.payload.size(),
                        [&](std::size_t offset, std::string_view bytes) {
                          is_equal &= message.payload.get_text().substr(offset, bytes.size()) == bytes;
                        });
  return is_equal;
}

}  // namespace

Message make_message(std::uint64_t index, std::size_t payload_bytes, Channel channel) {
  PayloadBuffer buffer(payload_bytes);
  visit_payload_pattern(index, payload_bytes, [&](std::size_t offset, std::string_view bytes) {
    std::memcpy(buffer.get_bytes().data() + offset, bytes.data(), bytes.size());
  });
  return {std::move(buffer).to_payload(), MessageHeader::copy_from(index), channel};
}

std::uint64_t get_message_index(const Message& message) {
  std::uint64_t index = 0;
  std::memcpy(&index, message.header.get_bytes().data(),
              std::min(sizeof index, message.header.get_bytes().size()));
  return index;
}

void send_messages(const Session& session, std::uint64_t first_index, std::uint64_t count,
                   std::size_t payload_bytes, Channel channel) {
  for (std::uint64_t index = first_index; index < first_index + count; ++index) {
    const SendResult result = session.send_wait(make_message(index, payload_bytes, channel), kTestTimeout);
    ASSERT_TRUE(result) << "index " << index << ": " << to_string(result.error());
  }
}

void expect_refusal(const SendResult& result, ErrorCode expected_code, TimePoint stuck_time) {
  if (get_error_code(result) == ErrorCode::unavailable && Clock::now() >= stuck_time) return;
  EXPECT_EQ(get_error_code(result), expected_code);
}

std::uint64_t fill_send_queue(const Session& session, std::size_t payload_bytes, TimePoint stuck_time) {
  for (std::uint64_t count = 0;; ++count) {
    const SendResult result = session.send(make_message(count, payload_bytes));
    if (result) continue;
    expect_refusal(result, ErrorCode::would_block, stuck_time);
    return count;
  }
}

bool is_connected(const Session& session) {
  return session.get_status().connection.state != ConnectionState::disconnected;
}

TestEnvironment::TestEnvironment() : authority(unwrap_result(create_certificate_authority("test"))) {
  // Hundreds of nodes in one process exceed the usual soft limit of 1,024 descriptors.
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

MessengerConfig TestEnvironment::make_config(const std::string& name) const {
  return {.name = name,
          .credentials = unwrap_result(issue_credentials(authority, name)),
          .data_directory = directory / name,
          .listen_address = {get_loopback_ip(), 0}};
}

MessengerConfig TestEnvironment::make_client_config(const std::string& name) const {
  MessengerConfig config = make_config(name);
  config.is_client = true;
  config.data_directory.clear();
  return config;
}

TestNode::TestNode(MessengerConfig config, Handlers handlers) {
  handlers.on_message = [this, handler = std::move(handlers.on_message)](Delivery& delivery) {
    const std::string peer_name = delivery.session.get_peer_name();
    set_in_handler(peer_name, true);
    record_delivery(delivery);
    if (handler) handler(delivery);
    set_in_handler(peer_name, false);
  };
  handlers.on_reset = [this, handler = std::move(handlers.on_reset)](const Session& session,
                                                                     ResetNotice& notice) {
    set_in_handler(session.get_peer_name(), true);
    record_reset(session, notice);
    if (handler) handler(session, notice);
    set_in_handler(session.get_peer_name(), false);
  };
  messenger_ = unwrap_result(Messenger::create(std::move(config), std::move(handlers)));
}

Session TestNode::connect_to(const std::string& peer_name, const Address& address) const {
  messenger_->update_peer(peer_name, {.address = address});
  return open_session(peer_name);
}

Session TestNode::connect_to(const TestNode& peer) const {
  return connect_to(peer->get_name(), peer->get_listen_address());
}

Session TestNode::open_session(std::string_view peer_name) const {
  return unwrap_result(messenger_->open_session(peer_name));
}

std::vector<DeliveryRecord> TestNode::get_deliveries() const {
  const std::lock_guard lock(mutex_);
  return deliveries_;
}

std::vector<std::uint64_t> TestNode::get_delivered_indexes(std::string_view peer_name) const {
  const std::lock_guard lock(mutex_);
  std::vector<std::uint64_t> indexes;
  for (const DeliveryRecord& record : deliveries_) {
    if (get_certificate_name(record.session.get_peer_name()) == peer_name) indexes.push_back(record.index);
  }
  return indexes;
}

std::vector<ResetRecord> TestNode::get_resets() const {
  const std::lock_guard lock(mutex_);
  return resets_;
}

bool TestNode::wait_for_deliveries(std::size_t count) const {
  return wait_until([&] { return delivery_count_ >= count; });
}

ResetNotice TestNode::wait_for_reset() const {
  if (!wait_until([&] { return !get_resets().empty(); })) {
    throw std::runtime_error(messenger_->get_name() + " got no reset notice");
  }
  return get_resets().front().notice;
}

void TestNode::record_delivery(const Delivery& delivery) {
  const Message& message = delivery.message;
  EXPECT_TRUE(has_expected_payload(message)) << "index " << get_message_index(message);
  const std::lock_guard lock(mutex_);
  SessionRecord& session = sessions_[delivery.session.get_id()];
  EXPECT_FALSE(session.has_reset) << "on_message followed on_reset";
  EXPECT_EQ(delivery.sequence.value, session.last_sequences.at(message.channel).value + 1);
  session.last_sequences[message.channel] = delivery.sequence;
  Incarnation& incarnation = peers_[delivery.session.get_peer_name()].incarnation;
  EXPECT_GE(delivery.peer_incarnation.value, incarnation.value);
  incarnation = delivery.peer_incarnation;
  deliveries_.push_back({delivery.session, delivery.peer_incarnation, message.channel,
                         get_message_index(message), message.payload.size()});
  ++delivery_count_;
}

void TestNode::record_reset(const Session& session, const ResetNotice& notice) {
  const std::lock_guard lock(mutex_);
  EXPECT_FALSE(std::exchange(sessions_[session.get_id()].has_reset, true)) << "on_reset ran twice";
  resets_.push_back({session, notice});
}

void TestNode::set_in_handler(const std::string& peer_name, bool is_in_handler) {
  const std::lock_guard lock(mutex_);
  EXPECT_NE(std::exchange(peers_[peer_name].is_in_handler, is_in_handler), is_in_handler)
      << "handlers for " << peer_name << " overlap";
}

void expect_clean_delivery(const TestNode& sender, const Session& session, const TestNode& receiver,
                           std::uint64_t count) {
  const auto result = session.flush(kTestTimeout);
  EXPECT_TRUE(result) << sender->get_name() << " to " << receiver->get_name() << ": "
                      << to_string(result.error())
                      << "; last_connection_error: " << session.get_status().last_connection_error;
  std::vector<std::uint64_t> expected_indexes(count);
  std::iota(expected_indexes.begin(), expected_indexes.end(), 0);
  EXPECT_EQ(receiver.get_delivered_indexes(sender->get_name()), expected_indexes);
  EXPECT_EQ(sender.get_resets().size(), 0U);
  EXPECT_EQ(receiver.get_resets().size(), 0U);
}

RelayedPair::RelayedPair(MessengerConfig first_config, MessengerConfig second_config, Handlers first_handlers,
                         Handlers second_handlers)
    : first(std::move(first_config), std::move(first_handlers)),
      second(std::move(second_config), std::move(second_handlers)),
      relay_to_first(first->get_listen_address()),
      relay_to_second(second->get_listen_address()) {
  first->update_peer(second->get_name(), {.address = relay_to_second.get_address()});
  second->update_peer(first->get_name(), {.address = relay_to_first.get_address()});
}

void RelayedPair::update_relays(const std::function<void(TcpRelay&)>& action) {
  action(relay_to_first);
  action(relay_to_second);
}

// Both relays refuse first, or the nodes could answer the first cut with a handshake through the other.
void RelayedPair::disconnect_nodes() {
  update_relays([](TcpRelay& relay) { relay.set_refusing(true); });
  update_relays([](TcpRelay& relay) { relay.cut_connections(); });
}

void RelayedPair::set_partitioned(bool is_partitioned) {
  update_relays([&](TcpRelay& relay) {
    relay.set_stalled(Direction::to_target, is_partitioned);
    relay.set_stalled(Direction::to_dialer, is_partitioned);
  });
}

std::size_t RelayedPair::get_open_connection_count() const {
  return relay_to_first.get_counters().open_connections + relay_to_second.get_counters().open_connections;
}

}  // namespace seqlink::test
