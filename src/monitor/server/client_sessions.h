// The monitor's sessions with clients and daemons, with one limit on all their backlogs together. The owner
// serializes all calls.
#pragma once

#include <optional>
#include <string>
#include <unordered_map>

#include "monitor/environment.h"
#include "monitor/server/outbox.h"

namespace seqlink::monitor {

class ClientSessions {
 public:
  // Past this, the sessions with the largest backlogs are closed.
  static constexpr std::size_t kMaxBacklogBytes = std::size_t{64} << 20;

  // Has no effect on a known session. A new one gets the directory.
  void add_session(const Session& session);
  void remove_session(const std::string& client_name);
  void handle_writable(const std::string& client_name);
  // Sends `directory` on every session as soon as it has space. It replaces a directory that still waits.
  void publish_directory(Message directory);

  // A message for an unknown client is discarded.
  void send_message(const std::string& client_name, Message message);
  [[nodiscard]] bool try_send_message(const std::string& client_name, const Message& message);
  [[nodiscard]] ChannelState get_channel_state(const std::string& client_name, Channel channel) const;
  [[nodiscard]] std::optional<Session> find_session(const std::string& client_name) const;

 private:
  struct Client {
    explicit Client(const Session& session) : outbox(session) {}

    Outbox outbox;
    bool has_directory = false;
  };

  void close_largest_backlogs();

  std::unordered_map<std::string, Client> clients_;
  Message directory_;
  std::size_t backlog_bytes_ = 0;
};

}  // namespace seqlink::monitor
