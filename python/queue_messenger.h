// The Python Messenger: a Messenger whose handlers only fill a queue. Every function needs the GIL.
//
// No message is lost silently. An event leaves the queue only when receive returns it, and messages that a
// reset has returned, and that the application has not received, are reported by __exit__, the destructor
// or the end of the interpreter.
#pragma once

#include "call_site.h"
#include "common/fork.h"
#include "event_queue.h"
#include "seqlink/cluster_client.h"
#include "support.h"

namespace seqlink::python {

// The longest pause of a peer that the guarantees cover.
inline constexpr double kDefaultFlushTimeoutSeconds = 30;

struct QueueMetrics : MessengerMetrics {
  std::uint64_t returned_bytes = 0;  // Of the messages in queued reset notices.
};

class QueueMessenger {
 public:
  QueueMessenger(MessengerConfig config, bool confirm_on_receive,
                 std::optional<double> flush_timeout_seconds);
  // Its messenger is that of a ClusterClient.
  QueueMessenger(const ProcessConfig& config, bool confirm_on_receive,
                 std::optional<double> flush_timeout_seconds);
  QueueMessenger(const QueueMessenger&) = delete;
  QueueMessenger& operator=(const QueueMessenger&) = delete;
  ~QueueMessenger();

  [[nodiscard]] Messenger& get_messenger() const { return *messenger_; }
  // Raises used_after_fork. Precondition: it was constructed from a ProcessConfig.
  [[nodiscard]] ClusterClient& get_cluster_client() const {
    get_value_or_raise(fork_detector_.check_process("ClusterClient"));
    return *cluster_client_;
  }
  // A ClusterClient also has sessions with the monitors.
  [[nodiscard]] Result<void> replace_credentials(const Credentials& credentials) const {
    return cluster_client_ ? cluster_client_->replace_credentials(credentials)
                           : messenger_->replace_credentials(credentials);
  }
  [[nodiscard]] std::shared_ptr<MonitorClient> share_monitor_client() const {
    return {cluster_client_, &cluster_client_->get_monitor_client()};
  }
  [[nodiscard]] QueueSession open_session(const std::string& peer_name);
  std::shared_ptr<Timer> start_timer(double delay);
  bool cancel_call(std::uint64_t call_id);
  [[nodiscard]] QueueMetrics get_metrics() const;

  // Each returns None or an empty list after `timeout`.
  py::object receive_event(std::optional<double> timeout);
  py::list receive_events(std::size_t max_count, std::optional<double> timeout);
  // The steps of receive_async. start_receive runs in the caller's task, and returns the `caller` of each
  // try.
  py::capsule start_receive();
  py::list try_receive_events(std::size_t max_count, const py::capsule& caller);

  void add_wakeup_descriptor(int descriptor);
  void remove_wakeup_descriptor(int descriptor);

  // Implements __enter__. See UnreportedSends::get_owner_id.
  void set_owner_to_caller();
  void close();
  // Implements __exit__. `exception` is None if the block raised none.
  void exit_context(const py::object& exception);
  // Its two steps. `exception` of finish_exit is the one that will propagate.
  void flush_before_exit(const py::object& exception);
  void finish_exit(const py::object& exception, bool is_interrupted);

  // Reports the losses of the messengers that the interpreter has not destroyed. Needs no interpreter.
  static void close_remaining_messengers();

 private:
  struct Caller {
    ReceiveTicket ticket;
    py::object job;  // See CallSite::find_calling_job. Null if it is that of the running call.
  };
  // The job of a caller that has got a withdrawal. A job that is done can stay referenced, with its ticket.
  struct HoldOwner {
    using Tickets = std::map<std::uint64_t, std::weak_ptr<const void>>;  // By call_id.

    py::weakref job;
    std::shared_ptr<Tickets> tickets;  // Shared with the job's one callback.
  };

  // `create_messenger` runs without the GIL.
  void start_messenger(const std::function<Result<std::shared_ptr<Messenger>>(Handlers)>& create_messenger);
  void shut_down_messenger() const;
  ReceiveTicket renew_ticket();
  void record_hold_owner(const CallSite& call_site, const Caller& caller, std::uint64_t call_id);
  py::list wait_for_events(const char* operation, std::size_t max_count, std::optional<double> timeout);
  // Returns an empty list if revoke_popped_events has restored `events` meanwhile.
  py::list take_events(const CallSite& call_site, const Caller& caller, std::vector<Event> events);
  bool pop_events(std::vector<Event>& events, std::size_t max_count, const ReceiveTicket& ticket);
  // Restores the events of a receive that is running signal handlers, so that no other call skips them.
  void revoke_popped_events();
  // Returns an empty string if nothing is lost. Precondition: the messenger has shut down.
  [[nodiscard]] std::string describe_losses() const;

  bool confirm_on_receive_;
  std::optional<double> flush_timeout_seconds_;
  bool has_exited_context_ = false;
  std::vector<HoldOwner> hold_owners_;
  std::vector<Event>* revocable_events_ = nullptr;  // See revoke_popped_events.
  ForkDetector fork_detector_;
  std::shared_ptr<EventQueue> queue_;
  // These two are destroyed first, because their handlers use queue_.
  std::shared_ptr<ClusterClient> cluster_client_;  // If it is not null, it owns the messenger.
  std::shared_ptr<Messenger> messenger_;
};

}  // namespace seqlink::python
