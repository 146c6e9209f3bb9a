// The workload of one process. It follows the API's rules: a refused message is retried only from the
// writable event, and a handler that cannot send keeps its token and pauses its channel. A handler waits only
// for higher channels, or for the next link of a ring.
#pragma once

#include <list>

#include "simulation/session/call_workload.h"

namespace seqlink::session::simulation {

class Link;
class Process;

class Application {
 public:
  explicit Application(Process& process) : process_(process) {}

  void start_workload();
  // Sends one message, of up to the maximum size, to each other daemon.
  void send_to_all_daemons();
  // Sends a message of the maximum size on every channel to each other daemon, the last daemon first.
  void send_largest_messages();
  void send_message(Link& link, Channel channel, std::size_t payload_bytes);
  void close_session(Link& link, ResetReason reason = ResetReason::local_close);
  void pause_all_deliveries();
  void pause_delivery(Link& link, Duration duration);  // Of a random channel.
  void pause_delivery(Link& link, Channel channel, Duration duration);
  void block_handler(Duration duration);
  // Returns from the blocked handler, releases the held tokens and ends the injected pauses.
  void stop_faults();

  void schedule_dispatch();
  void dispatch_remaining_events();
  [[nodiscard]] Duration get_dispatch_stall() const;
  [[nodiscard]] bool has_refused_send() const { return !refused_sends_.empty(); }

  // The cost of the smallest refused message, or 0.
  [[nodiscard]] std::size_t get_refused_bytes(const SessionRecord& session, Channel channel) const;

  [[nodiscard]] CallWorkload& get_calls() { return calls_; }
  [[nodiscard]] bool has_work() const { return has_refused_send() || calls_.has_work(); }

 private:
  friend class CallWorkload;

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
    std::size_t metadata_bytes = 0;
  };

  void send_burst();
  // Sets the limits of the options or higher ones, and schedules the next change.
  void change_tenant_limits();
  // Keeps the event's charge until release_token, and checks the tenant's limits.
  void hold_tenant_charge(SessionRecord& session, Event& event);
  void close_session(SessionRecord& session, ResetReason reason);
  void fill_absent_peer_queues();
  void send_beside_ring(Channel channel);
  [[nodiscard]] std::size_t draw_payload_bytes();
  [[nodiscard]] Link& draw_link();
  [[nodiscard]] SessionRecord* open_session(Link& link);
  // Returns false if the result is would_block.
  bool try_send(const Send& send);
  // Fits the sizes to the channel, and retries after a refusal.
  void start_send(Send send);
  void release_after_confirmation(const Send& forward, SequenceNumber sequence, Duration poll_interval);
  void retry_refused_sends(const SessionRecord& session);

  void dispatch_events();
  bool dispatch_event();
  void handle_message(SessionRecord& session, const Event& event);
  void release_token(const Token& token, ReleasedBy released_by = ReleasedBy::worker);
  void pause_channel(SessionRecord& session, Channel channel, Duration duration);
  void change_pause_count(SessionRecord& session, Channel channel, int change);
  // Runs `action` after `delay`, or when faults stop.
  void defer_action(Duration delay, std::function<void()> action);

  Process& process_;
  CallWorkload calls_{process_};
  std::vector<std::string> peer_names_;  // The daemons to which new work and forwards go.
  std::list<Send> refused_sends_;
  std::map<std::pair<std::uint32_t, Channel>, int> pause_counts_;
  // By tenant and channel, and then by session ID and sequence number.
  std::map<std::pair<std::string, Channel>,
           std::map<std::pair<std::uint32_t, std::uint64_t>, flow::TenantQuota::Charge>>
      tenant_charges_;
  std::vector<std::function<void()>> deferred_actions_;
  std::optional<TimePoint> handler_blocked_at_;
  bool is_dispatch_scheduled_ = false;
};

}  // namespace seqlink::session::simulation
