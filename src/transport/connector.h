// The thread that listens, dials and runs TLS handshakes, so that their CPU time stays off the data path.
//
// Public functions are thread-safe and never wait for the thread, except stop_thread. Callbacks run on the
// thread with no lock held. Connections that have not proved a name are bounded in count, size and time.
//
// Under overload, handshakes that have begun go first, then reconnects, then first connections. Serving all
// in turn would make all of them time out. See journal/dial-congestion.md.
#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <map>
#include <mutex>
#include <random>
#include <set>
#include <thread>

#include "seqlink/status.h"
#include "transport/dial_window.h"
#include "transport/poller.h"
#include "transport/tls.h"

namespace seqlink::transport {

struct EstablishedConnection {
  std::unique_ptr<Connection> connection;
  std::string certificate_name;
  TimePoint started_at;
  std::vector<std::byte> first_frames;  // Accepted connections only: the dialer's first record.
};

class Connector {
 public:
  struct Callbacks {
    std::function<void(EstablishedConnection)> on_dialed;
    std::function<void(const std::string& peer_name, const std::string& error)> on_dial_failed;
    std::function<void(EstablishedConnection)> on_accepted;
  };

  Connector(Poller poller, std::shared_ptr<TlsContext> tls_context, std::string source_ip,
            Duration handshake_timeout, Callbacks callbacks);
  Connector(const Connector&) = delete;
  Connector& operator=(const Connector&) = delete;

  void start_thread();
  // Closes the listener and every attempt. Must not be called from a callback.
  void stop_thread();

  // Listens on `address`, and returns it with the actual port. The current listener accepts for 2 s more.
  [[nodiscard]] Result<Address> replace_listener(const Address& address);
  void replace_tls_context(std::shared_ptr<TlsContext> tls_context);
  // At most one dial exists for each name. See session::PeerHost::start_dial.
  void start_dial(const std::string& peer_name, const Address& address, Duration delay, bool is_urgent);
  void cancel_dial(const std::string& peer_name);
  // A process that has not joined refuses most peers after their handshake. So while `is_joined` is false,
  // reconnects that need certificates wait for the join, for at most a quarter of handshake_timeout.
  void set_joined(bool is_joined);
  void post_task(std::function<void()> task);
  void add_metrics(MessengerMetrics& metrics) const;

 private:
  struct Attempt {
    std::string dialed_name;  // Empty for an accepted connection.
    Address address;
    TimePoint started_at;
    FileDescriptor socket;
    std::unique_ptr<TlsHandshake> handshake;
    EstablishedConnection result;  // Has the socket once TLS has finished.
    std::list<Attempt>::iterator position;
    std::optional<TimePoint> cancelled_at;  // Dials only.
    // Accepted connections only.
    TimePoint connected_at;             // Before its time in the listener's backlog.
    std::optional<KeyOffer> key_offer;  // Set when its ClientHello arrives.
  };
  // Accepted connections with a ClientHello that is not answered yet, oldest first.
  using HelloQueue = std::set<std::pair<TimePoint, Attempt*>>;

  struct DialQueue {
    bool is_urgent = false;
    bool is_redial = false;                       // A handshake with the peer has succeeded before.
    std::multimap<TimePoint, std::string> names;  // By earliest start.
  };
  struct QueuedDial {
    Address address;
    DialQueue* queue = nullptr;
    std::multimap<TimePoint, std::string>::iterator position;
  };

  void run_loop();
  [[nodiscard]] Duration draw_idle_dial_delay();
  // Returns false if no dial to `peer_name` is running afterwards.
  [[nodiscard]] bool continue_running_dial(const std::string& peer_name, const Address& address,
                                           bool is_urgent);
  void remove_queued_dial(const std::string& peer_name);
  // These five return when they next have work.
  [[nodiscard]] TimePoint answer_client_hellos();
  [[nodiscard]] TimePoint begin_due_dials(TimePoint now);
  [[nodiscard]] TimePoint expire_attempts(std::list<Attempt>& attempts, TimePoint now);
  [[nodiscard]] TimePoint close_cancelled_dials(TimePoint now);
  [[nodiscard]] TimePoint update_accepting(TimePoint now);
  void begin_dial(const std::string& peer_name, const Address& address);
  void accept_connections(const FileDescriptor& listener);
  void close_previous_listener();  // Precondition: mutex_ is held.
  [[nodiscard]] HelloQueue& get_hello_queue(KeyOffer key_offer);
  void add_attempt(std::list<Attempt>& attempts, Attempt attempt, std::uint32_t events);
  // Returns true when the attempt has its result.
  [[nodiscard]] Result<bool> continue_attempt(Attempt& attempt);
  [[nodiscard]] static Result<bool> receive_first_record(Attempt& attempt);
  void handle_attempt_event(Attempt& attempt, std::uint32_t events);
  void advance_attempt(Attempt& attempt);
  void fail_attempt(Attempt& attempt, const Error& error);
  Attempt remove_attempt(Attempt& attempt);

  const std::string source_ip_;
  const Duration handshake_timeout_;
  const Callbacks callbacks_;
  Poller poller_;
  std::thread thread_;
  std::atomic<std::uint64_t> resumed_count_ = 0;
  std::atomic<std::uint64_t> failed_accept_count_ = 0;
  std::atomic<std::uint64_t> accept_error_count_ = 0;

  std::mutex mutex_;  // Guards the members down to tasks_. A leaf lock.
  bool is_stopping_ = false;
  bool is_accepting_ = true;
  FileDescriptor listener_;
  FileDescriptor previous_listener_;
  TimePoint previous_listener_deadline_;
  std::vector<std::function<void()>> tasks_;

  // Owned by the thread.
  std::shared_ptr<TlsContext> tls_context_;
  std::list<Attempt> dials_;  // Oldest first, like accepts_.
  std::list<Attempt> accepts_;
  std::array<HelloQueue, 3> hello_queues_;  // By KeyOffer.
  bool is_joined_ = true;
  std::map<std::string, Attempt*> dials_by_name_;
  std::map<std::string, QueuedDial> queued_dials_;
  // In order of priority.
  std::array<DialQueue, 4> dial_queues_{{{true, true}, {true, false}, {false, true}, {false, false}}};
  DialWindow dial_window_;
  std::minstd_rand random_{std::random_device()()};
  TimePoint accept_retry_at_;
};

}  // namespace seqlink::transport
