// Decides with which monitors a client has a session. Sans-I/O; the owner serializes all calls. See
// journal/one-monitor-session.md.
//
// A client keeps one session, with its home monitor, which streams its watches and forwards its requests to
// the leader. So the clients spread over all monitors, and a change of the leader costs them no handshake.
// Only a busy client also connects to the leader. The search for a monitor that works opens further sessions,
// and they are closed once they are unused.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "seqlink/types.h"

namespace seqlink::client {

class SessionPolicy {
 public:
  // A client is busy from a burst of this size until kIdleTimeout after the last. It can sustain as much in
  // each second. A message counts as at least kMinMessageBytes, so 16 small calls make a burst.
  static constexpr std::size_t kBurstBytes = std::size_t{64} << 10;
  static constexpr std::size_t kMinMessageBytes = kBurstBytes / 32;
  static constexpr Duration kIdleTimeout = std::chrono::seconds(10);
  // How long the home may lack a connection: after a failed dial, and while a handshake waits for its turn.
  static constexpr Duration kFailedDialTimeout = std::chrono::seconds(1);
  static constexpr Duration kDialTimeout = std::chrono::seconds(10);
  // After a held session's monitor has failed a request, it does not become the home for this long.
  static constexpr Duration kHeldSessionPause = std::chrono::seconds(30);

  enum class Connection { none, dialing, failed, usable };

  struct Link {
    std::string name;
    Connection connection = Connection::none;
    bool is_held = false;     // The map's subscriber uses the session.
    bool is_awaited = false;  // A pending request needs the session.
    TimePoint last_use_time;
  };

  struct Changes {
    bool should_open_home = false;
    std::vector<std::string> closed_names;
    bool is_settled = false;  // No further change is due until a session or its use changes.
  };

  // With `has_subscriber`, the map's subscriber keeps a session open, and the home follows it.
  SessionPolicy(std::string home, bool has_subscriber, TimePoint now)
      : home_(std::move(home)), has_subscriber_(has_subscriber), home_time_(now) {}

  // Call for each request and each response.
  void record_message(std::size_t size_bytes, TimePoint now);
  [[nodiscard]] bool is_busy(TimePoint now) const { return now < busy_end_time_; }

  [[nodiscard]] const std::string& get_home() const { return home_; }
  // Monitor `name` serves the client's requests.
  void handle_serving_monitor(const std::string& name, TimePoint now);
  // `links` has one element for each monitor, in a stable order.
  [[nodiscard]] Changes update_sessions(const std::vector<Link>& links, TimePoint now);

 private:
  void update_home(const std::vector<Link>& links, TimePoint now);

  std::string home_;
  bool has_subscriber_;
  TimePoint home_time_;  // When it was chosen, or last had a usable connection.
  TimePoint held_pause_end_time_;
  TimePoint drain_time_;  // When the recent messages have passed at kBurstBytes a second.
  TimePoint busy_end_time_;
};

}  // namespace seqlink::client
