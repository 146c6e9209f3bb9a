#include "transport/connector.h"

#include <sys/socket.h>

#include <algorithm>

#include "common/log.h"
#include "common/thread.h"
#include "transport/socket.h"

namespace seqlink::transport {
namespace {

using std::chrono::milliseconds;

// Dials without a waiting message start at random times, so that a storm's handshakes do not take the CPU
// from the data path, and do not queue in front of urgent ones at a peer that lost all its connections.
// Most urgent dials come at the start, so the first fifth of the spread is left to them.
constexpr Duration kIdleDialSpreadPerPeer = std::chrono::microseconds(1500);
constexpr Duration kMaxIdleDialSpread = milliseconds(500);

// A session reset or a new address cancels a dial and soon starts another. That one takes over the first
// one's ClientHello, which is a third of a resumed handshake's cost, and its position in the peer's queue.
constexpr Duration kCancelledDialLifetime = milliseconds(250);

// After a rebind, peers dial the old port until they learn the new one.
constexpr Duration kPreviousListenerLifetime = std::chrono::seconds(2);

// Further connections wait in the kernel's backlog. Once the oldest is kEvictionAge old, it makes room.
constexpr std::size_t kMaxAcceptCount = 256;
constexpr Duration kEvictionAge = milliseconds(1500);
constexpr Duration kAcceptRetryDelay = milliseconds(100);

// Between two polls. It bounds the wait of handshakes that have begun, and of a reconnect that arrives.
constexpr int kMaxAnswersPerPoll = 4;

constexpr std::size_t kMaxFirstRecordFrameBytes = 512;
constexpr Duration kMaxWait = std::chrono::hours(1);

}  // namespace

Connector::Connector(Poller poller, std::shared_ptr<TlsContext> tls_context, std::string source_ip,
                     Duration handshake_timeout, Callbacks callbacks)
    : source_ip_(std::move(source_ip)),
      handshake_timeout_(handshake_timeout),
      callbacks_(std::move(callbacks)),
      poller_(std::move(poller)),
      tls_context_(std::move(tls_context)) {}

void Connector::start_thread() {
  thread_ = start_library_thread("seqlink-connect", [this] { run_loop(); });
}

void Connector::stop_thread() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
    listener_.close();
    previous_listener_.close();
    tasks_.clear();
  }
  poller_.wake_waiter();
  if (thread_.joinable()) thread_.join();
  hello_queues_ = {};
  dials_.clear();
  accepts_.clear();
}

Result<Address> Connector::replace_listener(const Address& address) {
  const std::lock_guard lock(mutex_);
  close_previous_listener();  // It may hold the requested port.
  auto listener = open_listener(address);
  SEQLINK_RETURN_IF_ERROR(listener);
  auto bound_address = get_local_address(listener->get());
  SEQLINK_RETURN_IF_ERROR(bound_address);
  if (is_stopping_) return make_error(ErrorCode::shutting_down, "the messenger has shut down");
  SEQLINK_RETURN_IF_ERROR(poller_.add_descriptor(listener->get(), is_accepting_ ? EPOLLIN : 0U, this));
  previous_listener_ = std::exchange(listener_, std::move(*listener));
  previous_listener_deadline_ = Clock::now() + kPreviousListenerLifetime;
  poller_.wake_waiter();
  return bound_address;
}

void Connector::close_previous_listener() {
  if (previous_listener_) poller_.remove_descriptor(previous_listener_.get());
  previous_listener_.close();
}

void Connector::post_task(std::function<void()> task) {
  std::unique_lock lock(mutex_);
  if (is_stopping_) return;
  tasks_.push_back(std::move(task));
  if (tasks_.size() > 1) return;
  lock.unlock();
  poller_.wake_waiter();
}

void Connector::replace_tls_context(std::shared_ptr<TlsContext> tls_context) {
  post_task([this, tls_context = std::move(tls_context)] { tls_context_ = tls_context; });
}

void Connector::set_joined(bool is_joined) {
  post_task([=, this] { is_joined_ = is_joined; });
}

void Connector::start_dial(const std::string& peer_name, const Address& address, Duration delay,
                           bool is_urgent) {
  post_task([=, this] {
    if (continue_running_dial(peer_name, address, is_urgent)) return;
    remove_queued_dial(peer_name);
    const bool is_redial = tls_context_->has_keys(peer_name);
    DialQueue& queue = *std::ranges::find_if(dial_queues_, [&](const DialQueue& candidate) {
      return candidate.is_urgent == is_urgent && candidate.is_redial == is_redial;
    });
    const TimePoint start_at = Clock::now() + (is_urgent ? delay : delay + draw_idle_dial_delay());
    queued_dials_[peer_name] = {address, &queue, queue.names.emplace(start_at, peer_name)};
  });
}

bool Connector::continue_running_dial(const std::string& peer_name, const Address& address, bool is_urgent) {
  const auto dial = dials_by_name_.find(peer_name);
  if (dial == dials_by_name_.end()) return false;
  Attempt& attempt = *dial->second;
  // After a rebind, the peer still answers what it has accepted on its old port. But that port may also
  // belong to a paused process that was replaced, and a waiting message must not take that risk.
  if (attempt.address == address || (attempt.address.ip == address.ip && !is_urgent)) {
    attempt.cancelled_at.reset();
    return true;
  }
  remove_attempt(attempt);
  return false;
}

Duration Connector::draw_idle_dial_delay() {
  const auto peer_count = static_cast<Duration::rep>(tls_context_->get_peer_count());
  const Duration spread = std::min(kIdleDialSpreadPerPeer * peer_count, kMaxIdleDialSpread);
  return Duration(std::uniform_int_distribution<Duration::rep>(spread.count() / 5, spread.count())(random_));
}

void Connector::cancel_dial(const std::string& peer_name) {
  post_task([=, this] {
    remove_queued_dial(peer_name);
    const auto dial = dials_by_name_.find(peer_name);
    if (dial == dials_by_name_.end()) return;
    if (dial->second->handshake) {
      dial->second->cancelled_at = Clock::now();
    } else {
      remove_attempt(*dial->second);
    }
  });
}

TimePoint Connector::close_cancelled_dials(TimePoint now) {
  TimePoint deadline = TimePoint::max();
  for (auto next = dials_.begin(); next != dials_.end();) {
    Attempt& attempt = *next++;
    if (!attempt.cancelled_at) continue;
    if (const TimePoint close_at = *attempt.cancelled_at + kCancelledDialLifetime; close_at > now) {
      deadline = std::min(deadline, close_at);
    } else {
      remove_attempt(attempt);
    }
  }
  return deadline;
}

void Connector::remove_queued_dial(const std::string& peer_name) {
  if (const auto node = queued_dials_.extract(peer_name))
    node.mapped().queue->names.erase(node.mapped().position);
}

void Connector::add_metrics(MessengerMetrics& metrics) const {
  metrics.resumed_tls_handshakes += resumed_count_;
  metrics.failed_handshakes += failed_accept_count_;
  metrics.accept_errors += accept_error_count_;
}

void Connector::run_loop() {
  while (true) {
    std::vector<std::function<void()>> tasks;
    {
      const std::lock_guard lock(mutex_);
      if (is_stopping_) return;
      tasks.swap(tasks_);
    }
    for (const auto& task : tasks) task();
    const TimePoint answer_at = answer_client_hellos();
    const TimePoint now = Clock::now();
    const TimePoint deadline =
        std::min({now + kMaxWait, answer_at, close_cancelled_dials(now), begin_due_dials(now),
                  expire_attempts(dials_, now), expire_attempts(accepts_, now), update_accepting(now)});
    // An event removes only its own attempt, so the other pointers in the batch stay valid.
    for (const epoll_event& event : poller_.wait_for_events(deadline - now)) {
      if (event.data.ptr == this) {
        accept_connections(listener_);
        accept_connections(previous_listener_);
      } else {
        handle_attempt_event(*static_cast<Attempt*>(event.data.ptr), event.events);
      }
    }
  }
}

Connector::HelloQueue& Connector::get_hello_queue(KeyOffer key_offer) {
  return hello_queues_.at(static_cast<std::size_t>(key_offer));
}

TimePoint Connector::answer_client_hellos() {
  TimePoint deadline = TimePoint::max();
  int answer_count = 0;
  for (HelloQueue& queue : hello_queues_) {
    // With every slot taken, a wait for the join would keep out the peers that the join needs.
    const bool waits_for_join =
        !is_joined_ && &queue == &get_hello_queue(KeyOffer::unknown_key) && accepts_.size() < kMaxAcceptCount;
    while (!queue.empty()) {
      const auto [connected_at, attempt] = *queue.begin();
      const TimePoint now = Clock::now();
      if (answer_count == kMaxAnswersPerPoll) return now;
      if (waits_for_join && now < connected_at + handshake_timeout_ / 4) {
        deadline = connected_at + handshake_timeout_ / 4;
        break;
      }
      if (now - connected_at > handshake_timeout_ * 3 / 4) {
        // Its dialer would time out before the handshake ends. In a long queue, every dialer would.
        fail_attempt(*attempt, {ErrorCode::timed_out, "it waited for three quarters of handshake_timeout"});
        continue;
      }
      queue.erase(queue.begin());
      ++answer_count;
      poller_.modify_descriptor(attempt->socket.get(), EPOLLIN, attempt);
      advance_attempt(*attempt);
    }
  }
  return deadline;
}

TimePoint Connector::begin_due_dials(TimePoint now) {
  if (dials_.empty() && queued_dials_.empty()) dial_window_.limit_estimate();
  TimePoint deadline = TimePoint::max();
  // The peers whose ClientHellos wait here are mostly those that this process would dial.
  const std::size_t idle_slot_count =
      std::ranges::all_of(hello_queues_, &HelloQueue::empty) ? dial_window_.get_slot_count() : 1;
  for (DialQueue& queue : dial_queues_) {
    // Urgent dials have more slots, so that idle ones never make them wait.
    const std::size_t slot_count = queue.is_urgent ? 2 * dial_window_.get_slot_count() : idle_slot_count;
    while (!queue.names.empty()) {
      TimePoint start_at = queue.names.begin()->first;
      if (dials_.size() >= slot_count) {
        const Attempt& oldest_in_slot = *std::prev(dials_.end(), static_cast<std::ptrdiff_t>(slot_count));
        start_at = std::max(start_at, oldest_in_slot.started_at + dial_window_.get_slot_duration());
      }
      if (start_at > now) {
        deadline = std::min(deadline, start_at);
        break;
      }
      const std::string peer_name = queue.names.begin()->second;
      const Address address = queued_dials_.at(peer_name).address;
      remove_queued_dial(peer_name);
      begin_dial(peer_name, address);
    }
  }
  return deadline;
}

TimePoint Connector::expire_attempts(std::list<Attempt>& attempts, TimePoint now) {
  while (!attempts.empty()) {
    const TimePoint deadline = attempts.front().started_at + handshake_timeout_;
    if (deadline > now) return deadline;
    fail_attempt(attempts.front(), {ErrorCode::timed_out, "handshake_timeout expired"});
  }
  return TimePoint::max();
}

TimePoint Connector::update_accepting(TimePoint now) {
  if (accepts_.size() >= kMaxAcceptCount && now >= accepts_.front().started_at + kEvictionAge) {
    fail_attempt(accepts_.front(), {ErrorCode::timed_out, "too many connections are in their handshake"});
  }
  const bool is_full = accepts_.size() >= kMaxAcceptCount;
  const TimePoint resume_at = is_full ? accepts_.front().started_at + kEvictionAge : accept_retry_at_;
  const bool should_accept = !is_full && now >= resume_at;
  const std::lock_guard lock(mutex_);
  if (now >= previous_listener_deadline_) close_previous_listener();
  if (std::exchange(is_accepting_, should_accept) != should_accept) {
    for (const FileDescriptor* listener : {&listener_, &previous_listener_}) {
      if (*listener) poller_.modify_descriptor(listener->get(), should_accept ? EPOLLIN : 0U, this);
    }
  }
  return std::min(should_accept ? TimePoint::max() : resume_at,
                  previous_listener_ ? previous_listener_deadline_ : TimePoint::max());
}

void Connector::begin_dial(const std::string& peer_name, const Address& address) {
  auto socket = start_connect(source_ip_, address);
  if (!socket) {
    callbacks_.on_dial_failed(peer_name, fmt::format("{}: {}", to_string(address), socket.error().message));
    return;
  }
  add_attempt(dials_, {.dialed_name = peer_name, .address = address, .socket = std::move(*socket)}, EPOLLOUT);
}

void Connector::accept_connections(const FileDescriptor& listener) {
  for (std::size_t count = 0; count < kMaxAcceptCount && accepts_.size() < kMaxAcceptCount; ++count) {
    std::unique_lock lock(mutex_);
    if (!listener) return;
    FileDescriptor socket(::accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    const int error_number = errno;
    lock.unlock();
    if (socket) {
      Address address = get_remote_address(socket.get()).value_or(Address{});
      const TimePoint connected_at = Clock::now() - get_receive_idle_time(socket.get());
      add_attempt(accepts_,
                  {.address = std::move(address), .socket = std::move(socket), .connected_at = connected_at},
                  EPOLLIN | EPOLLRDHUP);
    } else if (error_number != ECONNABORTED) {
      if (error_number == EAGAIN) return;
      ++accept_error_count_;
      accept_retry_at_ = Clock::now() + kAcceptRetryDelay;
      SEQLINK_LOG(warning, "{}{}", make_system_error("accept", error_number).value().message,
                  error_number == EMFILE ? "; raise the descriptor limit (ulimit -n)" : "");
      return;
    }
  }
}

void Connector::add_attempt(std::list<Attempt>& attempts, Attempt attempt, std::uint32_t events) {
  Attempt& added = attempts.emplace_back(std::move(attempt));
  added.position = std::prev(attempts.end());
  added.started_at = added.result.started_at = Clock::now();
  if (!added.dialed_name.empty()) dials_by_name_[added.dialed_name] = &added;
  if (auto result = poller_.add_descriptor(added.socket.get(), events, &added); !result) {
    fail_attempt(added, result.error());
  }
}

Result<bool> Connector::continue_attempt(Attempt& attempt) {
  if (attempt.result.connection) return receive_first_record(attempt);
  const int socket = attempt.socket.get();
  if (!attempt.handshake) {
    if (!attempt.dialed_name.empty()) {
      SEQLINK_RETURN_IF_ERROR(get_connect_result(socket));
      poller_.modify_descriptor(socket, EPOLLIN, &attempt);
    }
    attempt.handshake = std::make_unique<TlsHandshake>(tls_context_, socket, attempt.dialed_name);
  }
  if (auto is_finished = attempt.handshake->continue_handshake(); !is_finished || !*is_finished)
    return is_finished;

  if (attempt.handshake->is_resumed()) ++resumed_count_;
  attempt.result.certificate_name = attempt.handshake->get_peer_name();
  attempt.result.connection =
      std::make_unique<Connection>(std::move(attempt.socket), attempt.handshake->get_keys());
  attempt.handshake.reset();
  return attempt.dialed_name.empty() ? receive_first_record(attempt) : true;
}

Result<bool> Connector::receive_first_record(Attempt& attempt) {
  int record_count = 0;
  SEQLINK_RETURN_IF_ERROR(
      attempt.result.connection->receive_records(kMaxFirstRecordFrameBytes, [&](wire::Bytes frames) {
        attempt.result.first_frames.assign(frames.begin(), frames.end());
        return ++record_count == 1;
      }));
  if (record_count > 1)
    return make_error(ErrorCode::protocol_error, "a second record precedes the reply to the first");
  return record_count == 1;
}

void Connector::handle_attempt_event(Attempt& attempt, std::uint32_t events) {
  if (attempt.cancelled_at) {
    remove_attempt(attempt);
  } else if (!attempt.dialed_name.empty() || attempt.handshake || attempt.result.connection) {
    advance_attempt(attempt);
  } else if (events != EPOLLIN) {
    fail_attempt(attempt,
                 {ErrorCode::io_error, "the dialer closed the connection before its handshake began"});
  } else {
    attempt.key_offer = tls_context_->peek_key_offer(attempt.socket.get());
    get_hello_queue(*attempt.key_offer).emplace(attempt.connected_at, &attempt);
    poller_.modify_descriptor(attempt.socket.get(), EPOLLRDHUP, &attempt);
  }
}

void Connector::advance_attempt(Attempt& attempt) {
  const Result<bool> is_finished = continue_attempt(attempt);
  if (!is_finished) {
    fail_attempt(attempt, is_finished.error());
  } else if (*is_finished && Clock::now() - attempt.started_at > handshake_timeout_) {
    // This process was paused. The peer has given up, and the pause must not count as handshake time.
    fail_attempt(attempt, {ErrorCode::timed_out, "handshake_timeout expired"});
  } else if (*is_finished && attempt.dialed_name.empty()) {
    callbacks_.on_accepted(remove_attempt(attempt).result);
  } else if (*is_finished) {
    dial_window_.record_read_delay(get_receive_idle_time(attempt.result.connection->get_socket()));
    callbacks_.on_dialed(remove_attempt(attempt).result);
  }
}

void Connector::fail_attempt(Attempt& attempt, const Error& error) {
  const Attempt failed = remove_attempt(attempt);
  const std::string description = fmt::format("{}: {}", to_string(failed.address), error.message);
  if (error.code == ErrorCode::permission_denied) {
    SEQLINK_LOG(warning, "handshake with {}", description);
  } else {
    SEQLINK_LOG(debug, "handshake with {}", description);
  }
  if (failed.dialed_name.empty()) {
    ++failed_accept_count_;
  } else if (!failed.cancelled_at) {
    callbacks_.on_dial_failed(failed.dialed_name, description);
  }
}

Connector::Attempt Connector::remove_attempt(Attempt& attempt) {
  if (attempt.key_offer) get_hello_queue(*attempt.key_offer).erase({attempt.connected_at, &attempt});
  Attempt removed = std::move(attempt);
  poller_.remove_descriptor(removed.socket ? removed.socket.get() : removed.result.connection->get_socket());
  dials_by_name_.erase(removed.dialed_name);
  (removed.dialed_name.empty() ? accepts_ : dials_).erase(removed.position);
  return removed;
}

}  // namespace seqlink::transport
