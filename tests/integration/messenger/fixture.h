// The base fixture of the messenger's integration tests.
#pragma once

#include <deque>

#include "support/messenger/test_node.h"

namespace seqlink::test {

inline constexpr std::size_t kKiB = 1024;
inline constexpr std::size_t kMiB = 1024 * kKiB;

class MessengerTest : public testing::Test {
 protected:
  // Of two daemons, the one with the lower index (below 10) is the controller.
  [[nodiscard]] MessengerConfig make_config(std::size_t index) const {
    MessengerConfig config = environment.make_config("daemon." + std::to_string(index));
    config.separate_handler_thread = has_separate_handler_thread;
    return config;
  }

  [[nodiscard]] MessengerConfig make_limited_config(std::size_t index, std::size_t limit_bytes) const {
    MessengerConfig config = make_config(index);
    config.send_queue_limit_bytes = limit_bytes;
    config.inbox_limit_bytes = limit_bytes;
    return config;
  }

  [[nodiscard]] MessengerConfig make_short_timeout_config(std::size_t index) const {
    MessengerConfig config = make_config(index);
    config.handshake_timeout = 2s;
    config.connection_timeout = 2s;
    return config;
  }

  // Returns a session that has delivered index 0.
  static Session establish_session(const TestNode& sender, const TestNode& receiver) {
    return establish_session(sender.connect_to(receiver));
  }

  static Session establish_session(Session session) {
    send_messages(session, 0, 1);
    EXPECT_TRUE(session.flush(kTestTimeout));
    return session;
  }

  TestEnvironment environment;
  bool has_separate_handler_thread = false;
};

// Sends consecutive indexes from its own thread until it is stopped.
class BackgroundSender {
 public:
  explicit BackgroundSender(const Session& session, std::uint64_t first_index = 0)
      : sent_count_(first_index), thread_([this, session](const std::stop_token& stop_token) {
          while (!stop_token.stop_requested()) {
            send_messages(session, sent_count_, kBatchSize, 200);
            sent_count_ += kBatchSize;
            std::this_thread::sleep_for(1ms);
          }
        }) {}

  // Returns the number of messages sent.
  std::uint64_t stop_sending() {
    thread_ = {};
    return sent_count_;
  }

 private:
  static constexpr std::uint64_t kBatchSize = 10;

  std::uint64_t sent_count_;
  std::jthread thread_;
};

inline std::uint64_t get_connection_count(const Session& session) {
  return session.get_status().connection.connection_count;
}

}  // namespace seqlink::test
