// The workload of one process. It follows the API's rules: a refused message is retried only from the
// writable event, and a handler that cannot send keeps its token and pauses its channel.
#pragma once

#include <list>

#include "simulation/session/checker.h"

namespace seqlink::session::simulation {

class Link;
class Process;

class Application {
 public:
  explicit Application(Process& process) : process_(process) {}

  void start_workload();
  // Sends one message, of up to the maximum size, to each other daemon.
  void send_to_all_daemons();
  void close_session(Link& link);
  void pause_delivery(Link& link, Duration duration);
  // Returns from the blocked handler, releases the held tokens and ends the injected pauses.
  void stop_faults();

  void schedule_dispatch();
  void dispatch_remaining_events();
  // Checks that this process had to reset a session: dependent sends have waited for a second, and none
  // of those fits.
  void check_deadlock_reset() const;
  [[nodiscard]] Duration get_dispatch_stall() const;
  [[nodiscard]] bool has_refused_send() const { return !refused_sends_.empty(); }

 private:
  struct Token {
    SessionRecord* session;
    Channel channel;
    MessageTag tag;
  };

  struct Send {
    SessionRecord* session;
    Channel channel;
    std::size_t payload_bytes;
    std::uint32_t remaining_hops;
    std::optional<Token> cause;  // The delivery that this send finishes.
    TimePoint refused_at;
  };

  void send_burst();
  void fill_absent_peer_queues();
  void send_beside_ring(Channel channel);
  [[nodiscard]] std::size_t draw_payload_bytes();
  [[nodiscard]] Link& draw_link();
  [[nodiscard]] SessionRecord* open_session(Link& link);
  // Returns false if the result is would_block.
  bool try_send(const Send& send);
  void start_send(const Send& send);
  void retry_refused_sends(const SessionRecord& session);

  void dispatch_events();
  bool dispatch_event();
  void handle_message(SessionRecord& session, const Event& event);
  void release_token(const Token& token);
  void change_pause_count(SessionRecord& session, Channel channel, int change);
  // Runs `action` after `delay`, or when faults stop.
  void defer_action(Duration delay, std::function<void()> action);

  Process& process_;
  std::list<Send> refused_sends_;
  std::map<std::pair<std::uint32_t, Channel>, int> pause_counts_;
  std::vector<std::function<void()>> deferred_actions_;
  std::optional<TimePoint> handler_blocked_at_;
  bool is_dispatch_scheduled_ = false;
};

}  // namespace seqlink::session::simulation
