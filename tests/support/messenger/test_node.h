// In-process messengers with an application that records every event. The application fails the running
// test if handlers for one peer overlap, a payload is damaged, a sequence number is skipped or repeated,
// a message follows its session's reset, or an older incarnation follows a newer one.
// Every function is safe from any thread.
#pragma once

#include <gmock/gmock.h>

#include <atomic>
#include <map>
#include <mutex>
#include <set>
#include <stdexcept>

#include "seqlink/messenger.h"
#include "support/cluster/unwrap_result.h"
#include "support/messenger/tcp_relay.h"
#include "support/messenger/wait_until.h"
#include "support/temporary_directory.h"

namespace seqlink::test {

using namespace std::chrono_literals;

// Returns the code of a Result or a SendResult, or nothing for a success.
template <typename T, typename E>
std::optional<ErrorCode> get_error_code(const tl::expected<T, E>& result) {
  if (result) return std::nullopt;
  if constexpr (std::is_same_v<E, Error>) {
    return result.error().code;
  } else {
    return result.error();
  }
}

// The header holds `index`, and the payload is a function of `index` and `payload_bytes`.
[[nodiscard]] Message make_message(std::uint64_t index, std::size_t payload_bytes = 16, Channel channel = 0);
[[nodiscard]] std::uint64_t get_message_index(const Message& message);

// Sends the indexes [first_index, first_index + count), and waits for queue space.
void send_messages(const Session& session, std::uint64_t first_index, std::uint64_t count,
                   std::size_t payload_bytes = 16, Channel channel = 0);
// The earliest time at which a peer that makes progress now can count as stuck.
[[nodiscard]] inline TimePoint get_earliest_stuck_time() { return Clock::now() + 700ms; }
// Expects `expected_code`. From `stuck_time` on, unavailable is valid too.
void expect_refusal(const SendResult& result, ErrorCode expected_code, TimePoint stuck_time);
// Sends indexes from 0 until a refusal, and expects would_block as expect_refusal does. Returns the accepted
// count.
std::uint64_t fill_send_queue(const Session& session, std::size_t payload_bytes,
                              TimePoint stuck_time = TimePoint::max());
[[nodiscard]] bool is_connected(const Session& session);

// A certificate authority and a temporary directory for data directories.
class TestEnvironment {
 public:
  TestEnvironment();

  [[nodiscard]] MessengerConfig make_config(const std::string& name) const;
  [[nodiscard]] MessengerConfig make_client_config(const std::string& name) const;

  const CertificateAuthority authority;
  const TemporaryDirectory temporary_directory;
  const std::filesystem::path directory = temporary_directory.get_path();
};

struct DeliveryRecord {
  Session session;
  Incarnation peer_incarnation;
  Channel channel;
  std::uint64_t index;
  std::size_t payload_bytes;
};

struct ResetRecord {
  Session session;
  ResetNotice notice;
};

class TestNode {
 public:
  // Each of `handlers` runs after the event has been recorded.
  explicit TestNode(MessengerConfig config, Handlers handlers = {});
  ~TestNode() { messenger_.reset(); }

  Messenger* operator->() const { return messenger_.get(); }

  // Sets the peer's address and opens the session.
  Session connect_to(const std::string& peer_name, const Address& address) const;
  Session connect_to(const TestNode& peer) const;
  Session open_session(std::string_view peer_name) const;

  [[nodiscard]] std::size_t get_delivery_count() const { return delivery_count_; }
  [[nodiscard]] std::vector<DeliveryRecord> get_deliveries() const;
  [[nodiscard]] std::vector<std::uint64_t> get_delivered_indexes(std::string_view peer_name) const;
  [[nodiscard]] std::vector<ResetRecord> get_resets() const;
  [[nodiscard]] bool wait_for_deliveries(std::size_t count) const;
  // Waits for the first reset, and throws if there is none.
  [[nodiscard]] ResetNotice wait_for_reset() const;

 private:
  struct PeerRecord {
    bool is_in_handler = false;
    Incarnation incarnation;
  };
  struct SessionRecord {
    std::array<SequenceNumber, kChannelCount> last_sequences;
    bool has_reset = false;
  };

  void record_delivery(const Delivery& delivery);
  void record_reset(const Session& session, const ResetNotice& notice);
  void set_in_handler(const std::string& peer_name, bool is_in_handler);

  std::atomic<std::size_t> delivery_count_ = 0;
  mutable std::mutex mutex_;  // Guards the records.
  std::vector<DeliveryRecord> deliveries_;
  std::vector<ResetRecord> resets_;
  std::map<std::string, PeerRecord> peers_;
  std::map<std::uint64_t, SessionRecord> sessions_;
  std::unique_ptr<Messenger> messenger_;
};

// Expects that `session` of `sender` is confirmed, that `receiver` got exactly the indexes [0, count) from
// `sender` in order, and that neither had a reset.
void expect_clean_delivery(const TestNode& sender, const Session& session, const TestNode& receiver,
                           std::uint64_t count);

// Two nodes that reach each other only through relays.
struct RelayedPair {
  RelayedPair(MessengerConfig first_config, MessengerConfig second_config, Handlers first_handlers = {},
              Handlers second_handlers = {});

  [[nodiscard]] Session open_first_session() const { return first.open_session(second->get_name()); }
  [[nodiscard]] Session open_second_session() const { return second.open_session(first->get_name()); }
  // Applies `action` to both relays.
  void update_relays(const std::function<void(TcpRelay&)>& action);
  // Cuts every connection and refuses new ones.
  void disconnect_nodes();
  // Stalls or releases every byte between the nodes.
  void set_partitioned(bool is_partitioned);
  [[nodiscard]] std::size_t get_open_connection_count() const;

  TestNode first;
  TestNode second;
  TcpRelay relay_to_first;
  TcpRelay relay_to_second;
};

// Blocks handlers until it opens. Its destructor does not open it, so a test opens it before it returns.
class Gate {
 public:
  void wait_for_open() {
    ++arrival_count_;
    EXPECT_TRUE(wait_until([&] { return is_open_.load(); })) << "the gate never opened";
  }
  [[nodiscard]] bool wait_for_arrival() const {
    return wait_until([&] { return arrival_count_ > 0; });
  }
  void open() { is_open_ = true; }

 private:
  std::atomic<int> arrival_count_ = 0;
  std::atomic<bool> is_open_ = false;
};

}  // namespace seqlink::test
