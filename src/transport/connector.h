// The thread that listens, dials and authenticates connections, so that their CPU time stays off the data
// path.
//
// Public functions are thread-safe and never wait for the thread, except stop_thread. Callbacks run on the
// thread with no lock held. Connections that have not proved a name are bounded in count, size and time.
//
// A resumption is served at once. Certificate handshakes wait in a queue, those that have begun first: under
// overload, serving all in turn would make all of them time out. New ones follow in the order of DialerRole,
// but clients keep a share. HandshakeAdmission bounds the queue, and HandshakeLimit the own dials. The
// listeners are always read, so that no kind of connection waits behind another in the kernel.
//
// Under overload, an attempt that is discarded returns and costs more. So one that advances in the second
// half of handshake_timeout is extended, once. A ClientHello that still waits then gets a notice, which
// extends it on both sides. See journal/handshake-extension.md.
//
// Two peers that dial each other with certificates need only one handshake. So a dial yields to a ClientHello
// that claims its peer's name, and continues only if that handshake fails. The claim is not authenticated, so
// a dial yields only once, and for less than handshake_timeout. See journal/dial-congestion.md.
#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <map>
#include <set>
#include <thread>

#include "common/mutex.h"
#include "seqlink/status.h"
#include "transport/connect_repeater.h"
#include "transport/connection_setup.h"
#include "transport/dial_queue.h"
#include "transport/handshake_limit.h"
#include "transport/handshake_workers.h"
#include "transport/listeners.h"
#include "transport/source_selector.h"

namespace seqlink::transport {

class Connector {
 public:
  struct Callbacks {
    std::function<void(EstablishedConnection)> on_dialed;
    // The code is connection_refused, not_found (another name has the address), permission_denied (a
    // certificate), unavailable (the acceptor has postponed it), timed_out, protocol_error or io_error.
    std::function<void(const std::string& peer_name, const Error& error)> on_dial_failed;
    std::function<void(EstablishedConnection)> on_accepted;
  };

  // Uses name, is_client, listen_address.ip, handshake_timeout and peer_prefix_before_join of `config`.
  Connector(Poller poller, std::shared_ptr<Authenticator> authenticator, const MessengerConfig& config,
            Callbacks callbacks);
  Connector(const Connector&) = delete;
  Connector& operator=(const Connector&) = delete;

  // The thread of a client that is no daemon exits while it has no dials, and the next task starts it again.
  [[nodiscard]] Result<void> start_thread();
  // Call it periodically. It repeats a start that has failed, and starts the thread before a certificate
  // expires.
  void resume_thread();
  // Closes the listeners and every attempt. Must not be called from a callback.
  void stop_thread();

  // See Listeners.
  [[nodiscard]] Result<Address> replace_listener(const Address& address) {
    return listeners_.replace_listener(address);
  }
  void set_published_port(std::uint16_t port) { listeners_.set_published_port(port); }
  [[nodiscard]] Result<Address> add_listener(const Address& address) {
    return listeners_.add_listener(address);
  }
  [[nodiscard]] Authenticator& get_authenticator() const { return *authenticator_; }
  // At most one dial exists for each name. See session::PeerHost::start_dial. A ConnectRepeater repeats its
  // connect, at intervals of at least twice `round_trip_time`.
  void start_dial(const std::string& peer_name, const Address& address, Duration delay, bool is_urgent,
                  Duration round_trip_time = kInitialRoundTripTime);
  // Like an urgent start_dial without delay, but a resumption connects on the calling thread. If the connect
  // ends inside its system call, as it does within one host, this returns the connection and no callback
  // runs.
  [[nodiscard]] std::optional<EstablishedConnection> dial_now(
      const std::string& peer_name, const Address& address, Duration round_trip_time = kInitialRoundTripTime);
  void cancel_dial(const std::string& peer_name);
  // A process that has not joined refuses most peers, which then back off. So while `is_joined` is false,
  // their connections wait for the join, for at most three quarters of handshake_timeout.
  void set_joined(bool is_joined);
  // Tasks run in call order. The thread need not wake for this one before `deadline`.
  void post_task(std::function<void()> task, TimePoint deadline = TimePoint::min());
  void add_metrics(MessengerMetrics& metrics) const;

 private:
  enum class Stage { connecting, awaiting_input, awaiting_tls_step, running_tls_step, deferred, refused };
  struct Attempt;
  using Attempts = std::list<std::shared_ptr<Attempt>>;  // By timeout. A worker shares a running one.
  // In order of priority.
  enum class TlsStep { continuation, server_hello, daemon_hello, client_hello };
  using TlsQueue = std::multimap<std::pair<TlsStep, TimePoint>, Attempt*>;

  struct Attempt {
    Attempt(std::shared_ptr<Authenticator> authenticator, FileDescriptor descriptor, std::string name);
    ~Attempt();
    [[nodiscard]] EstablishedConnection take_connection();
    [[nodiscard]] TimePoint get_timeout_start() const { return started_at + extension; }

    const std::string dialed_name;  // Empty for an accepted connection.
    const TimePoint started_at = Clock::now();
    Duration extension{};  // Of all its deadlines.
    const int socket;
    ConnectionSetup setup;  // The only member that a worker uses.
    Address address;        // Empty for an accepted resumption.
    Stage stage = Stage::awaiting_input;
    bool is_polled = false;
    bool is_taken = false;                    // `setup` no longer owns the socket.
    bool is_answered = false;                 // A dial has received bytes after its ClientHello.
    HandshakeLimit::Ticket limit_ticket = 0;  // Of a dial with certificates.
    std::string claimed_name;                 // By its ClientHello. Empty for a client.
    std::optional<DialerRole> admitted_role;  // Of the slot that it holds.
    Attempts* list = nullptr;                 // Null once it is removed.
    Attempts::iterator position;
    TlsQueue::iterator tls_position;          // In Stage::awaiting_tls_step.
    ConnectionSetup::State deferred_state{};  // In Stage::deferred.
    std::optional<TimePoint> cancelled_at;    // Dials only.
    std::optional<DialClass> yield_class;     // Of a dial that may still yield.
    Duration round_trip_time{};               // Of a dial, as passed to start_dial.
    std::optional<ConnectRepeater> repeater;  // In Stage::connecting, once it has to wait.
    TimePoint connected_at = started_at;      // Before its time in the listener's backlog.
  };

  void run_loop();
  [[nodiscard]] bool is_idle() const;
  // Returns true if the thread must exit.
  [[nodiscard]] bool try_suspend_thread();
  void restart_thread() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Returns `deadline`, or the earlier one of a task.
  [[nodiscard]] TimePoint begin_sleep(TimePoint deadline);
  // Returns false if no dial to `peer_name` is running afterwards.
  [[nodiscard]] bool continue_running_dial(const std::string& peer_name, const Address& address);
  // These return when they next have work.
  [[nodiscard]] TimePoint send_queue_notices(TimePoint now);
  [[nodiscard]] TimePoint run_tls_steps();
  [[nodiscard]] TimePoint expire_attempts(Attempts& attempts, TimePoint now);
  [[nodiscard]] TimePoint close_unneeded_dials(TimePoint now);
  [[nodiscard]] TimePoint repeat_connects(TimePoint now);
  [[nodiscard]] TimePoint send_deferred_answers(TimePoint now);
  [[nodiscard]] TimePoint update_accepting(TimePoint now);

  [[nodiscard]] TimePoint get_next_start(DialClass dial_class) const;
  void begin_due_dials(TimePoint now);
  [[nodiscard]] Result<FileDescriptor> connect_to_peer(const std::string& peer_name, const Address& address);
  void add_dial(const DialQueue::Dial& dial, Result<FileDescriptor> socket,
                std::optional<DialClass> yield_class = std::nullopt, HandshakeLimit::Ticket limit_ticket = 0);
  // Queues the dial until the handshake from its peer has ended. Returns false if there is none.
  [[nodiscard]] bool yield_dial(DialQueue::Dial dial, DialClass dial_class, TimePoint started_at);
  void stop_polling_repeated_connect(const Attempt& attempt) const;
  void finish_connect(Attempt& attempt);
  void accept_connections();
  void evict_accepted_attempt();
  // Precondition: the queue is not empty.
  [[nodiscard]] TlsQueue::iterator choose_tls_step();
  [[nodiscard]] Attempt& add_attempt(Attempts& attempts, FileDescriptor socket,
                                     const std::string& dialed_name);
  // Moves `attempt` to the position of its timeout in `attempts`.
  static void move_attempt(Attempt& attempt, Attempts& attempts);
  void extend_attempt(Attempt& attempt) const;
  // After this time, the dialer would time out before its handshake ends.
  [[nodiscard]] TimePoint get_answer_deadline(const Attempt& attempt) const;
  [[nodiscard]] bool should_defer_answer(const Attempt& attempt, ConnectionSetup::State state,
                                         TimePoint now) const;
  void report_failure(const Attempt& attempt, const Error& error);
  // Each of these may remove `attempt`, and no other.
  void handle_socket_event(Attempt& attempt);
  void handle_setup_state(Attempt& attempt, const Result<ConnectionSetup::State>& state);
  void queue_tls_step(Attempt& attempt);
  void admit_client_hello(Attempt& attempt);
  void finish_tls_step(Attempt& attempt, const Result<ConnectionSetup::State>& state, Duration duration);
  void postpone_dial(Attempt& attempt);
  void wait_for_event(Attempt& attempt, Stage stage, std::uint32_t events);
  void finish_attempt(Attempt& attempt);
  void fail_attempt(Attempt& attempt, const Error& error);
  void close_after_refusal(Attempt& attempt);
  std::shared_ptr<Attempt> remove_attempt(Attempt& attempt);

  const std::shared_ptr<Authenticator> authenticator_;
  const std::string name_;
  const std::string source_ip_;
  const bool is_client_;
  const bool is_client_of_daemon_;
  const bool may_suspend_thread_;
  const std::string peer_prefix_before_join_;
  const Duration handshake_timeout_;
  const bool yields_to_sessions_;
  const std::size_t max_accept_count_;  // Of accepts_.
  const Callbacks callbacks_;
  SourceSelector source_selector_{source_ip_};
  Poller poller_;
  Listeners listeners_{poller_};
  std::thread thread_;
  std::atomic<bool> has_running_dial_ = false;
  std::atomic<std::uint64_t> failed_accept_count_ = 0;
  std::atomic<std::uint64_t> accept_error_count_ = 0;
  std::atomic<Duration> max_setup_duration_{};

  Mutex mutex_;  // A leaf lock.
  bool is_stopping_ ABSL_GUARDED_BY(mutex_) = false;
  bool is_suspended_ ABSL_GUARDED_BY(mutex_) = false;  // The thread has left run_loop because it was idle.
  std::vector<std::function<void()>> tasks_ ABSL_GUARDED_BY(mutex_);
  TimePoint task_deadline_ ABSL_GUARDED_BY(mutex_) = TimePoint::max();
  TimePoint sleep_deadline_ ABSL_GUARDED_BY(mutex_) =
      TimePoint::min();  // The minimum unless a wakeup is needed.

  // Owned by the thread.
  Attempts dials_;
  Attempts accepts_;  // Those without a slot, which have cost no public-key work.
  Attempts admitted_accepts_;
  std::set<Attempt*> deferred_accepts_;  // Those of both lists in Stage::deferred.
  HandshakeAdmission admission_;
  std::size_t hello_count_ = 0;
  std::map<std::string, Attempt*> dials_by_name_;
  std::map<std::string, Attempt*> accepts_by_claimed_name_;  // The first of each name.
  TlsQueue tls_queue_;
  std::set<std::pair<TimePoint, Attempt*>> unanswered_hellos_;  // By connected_at, until their notice.
  DialQueue dial_queue_;
  ConnectBudget connect_budget_;
  std::map<std::string, std::pair<Address, TimePoint>> retry_times_;  // That acceptors have named.
  HandshakeLimit handshake_limit_;
  std::optional<RunQueueDelayReader> delay_reader_;
  HandshakeWorkers workers_;
  bool is_joined_ = true;
  TimePoint accept_retry_at_;
};

}  // namespace seqlink::transport
