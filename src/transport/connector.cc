#include "transport/connector.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>

#include "common/cpu_count.h"
#include "common/log.h"
#include "common/thread.h"
#include "transport/socket.h"

namespace seqlink::transport {
namespace {

using std::chrono::milliseconds;
using State = ConnectionSetup::State;

// On Linux, nice applies to the calling thread, and the workers inherit it. A monitor's handshakes then weigh
// about as much as one of its loops. Otherwise they delay its heartbeats, so that daemons change their
// monitor and cause more handshakes. See journal/monitor-scale.md.
constexpr int kMonitorNiceIncrement = 5;
// A session reset cancels a dial and soon starts another. That one takes over the first one's ClientHello,
// and its position in the peer's queue.
constexpr Duration kCancelledDialLifetime = milliseconds(250);

// Clients get at least one of this many handshakes, so that a store stays usable while its daemons reconnect.
constexpr std::size_t kClientHelloInterval = 8;
// An acceptor names no longer retry delay. The answer is not authenticated, so a dialer follows no longer
// one.
constexpr Duration kMaxRetryDelay = std::chrono::seconds(8);
constexpr Duration kMinRetryDelay = milliseconds(5);

constexpr Duration kAcceptRetryDelay = milliseconds(100);

// Dials or accepts between two polls. It bounds the wait of an urgent dial behind a burst of others.
constexpr std::size_t kBatchSize = 8;

constexpr std::size_t kMaxWorkerCount = 3;

// Tasks without a deadline would otherwise accumulate for as long as the thread sleeps.
constexpr std::size_t kMaxDelayedTaskCount = 1024;

// The wall clock can jump past the expiry of a certificate. The wait ends at a multiple of this, so that an
// address probe does not move the timer.
constexpr Duration kMaxWait = std::chrono::seconds(60);
constexpr Duration kThreadIdleTimeout = std::chrono::seconds(2);
// The thread runs for this long before an association expires, because a handler can delay resume_thread.
constexpr Duration kExpiryMargin = std::chrono::minutes(10);

// The descriptor limit over `divisor`, from 8 to `max_count`.
std::size_t get_descriptor_share(rlim_t divisor, rlim_t max_count) {
  rlimit descriptors{};
  ::getrlimit(RLIMIT_NOFILE, &descriptors);
  return std::clamp<rlim_t>(descriptors.rlim_cur / divisor, 8, max_count);
}

}  // namespace

Connector::Attempt::Attempt(std::shared_ptr<Authenticator> authenticator, FileDescriptor descriptor,
                            std::string name)
    : dialed_name(std::move(name)),
      socket(descriptor.get()),
      setup(std::move(authenticator), std::move(descriptor), dialed_name, started_at) {}

Connector::Attempt::~Attempt() {
  if (!is_taken) limit_orphan_lifetime(socket);
}

EstablishedConnection Connector::Attempt::take_connection() {
  is_taken = true;
  EstablishedConnection established = setup.take_connection();
  // The session's handshake gets the rest of the timeout.
  established.started_at = std::min(get_timeout_start(), Clock::now());
  return established;
}

Connector::Connector(Poller poller, std::shared_ptr<Authenticator> authenticator,
                     const MessengerConfig& config, Callbacks callbacks)
    : authenticator_(std::move(authenticator)),
      name_(config.name),
      source_ip_(config.listen_address.ip),
      is_client_(config.is_client),
      is_client_of_daemon_(config.is_client && get_peer_role(config.name) == PeerRole::daemon),
      may_suspend_thread_(config.is_client && !is_client_of_daemon_),
      peer_prefix_before_join_(config.peer_prefix_before_join),
      handshake_timeout_(config.handshake_timeout),
      yields_to_sessions_(!config.is_client && get_peer_role(config.name) == PeerRole::monitor),
      max_accept_count_(get_descriptor_share(8, 256)),
      callbacks_(std::move(callbacks)),
      poller_(std::move(poller)),
      admission_(get_descriptor_share(16, 512), kMaxRetryDelay),
      workers_("seqlink-tls", std::min(count_usable_cpus() - 1, kMaxWorkerCount)) {}

Result<void> Connector::start_thread() {
  auto thread = create_library_thread("seqlink-connect", [this] {
    if (yields_to_sessions_) std::ignore = ::nice(kMonitorNiceIncrement);
    run_loop();
    release_openssl_thread_state();
  });
  SEQLINK_RETURN_IF_ERROR(thread);
  thread_ = std::move(*thread);
  return {};
}

bool Connector::is_idle() const {
  return dials_.empty() && dial_queue_.is_empty() && accepts_.empty() && admitted_accepts_.empty();
}

bool Connector::try_suspend_thread() {
  if (authenticator_->expire_associations(get_wall_time()) <= kExpiryMargin) return false;
  const MutexLock lock(mutex_);
  if (task_deadline_ != TimePoint::max()) return false;
  sleep_deadline_ = TimePoint::max();
  return is_suspended_ = true;
}

void Connector::restart_thread() {
  if (thread_.joinable()) thread_.join();
  handshake_limit_ = {};  // It has the previous thread's counters.
  is_suspended_ = !start_thread();
}

void Connector::resume_thread() {
  if (!may_suspend_thread_) return;
  const bool is_expiry_near = authenticator_->expire_associations(get_wall_time()) <= kExpiryMargin;
  const MutexLock lock(mutex_);
  if (is_suspended_ && !is_stopping_ && (is_expiry_near || task_deadline_ != TimePoint::max()))
    restart_thread();
}

void Connector::stop_thread() {
  listeners_.close_listeners();
  std::vector<std::function<void()>> discarded_tasks;  // Destroyed without the lock.
  {
    const MutexLock lock(mutex_);
    is_stopping_ = true;
    discarded_tasks.swap(tasks_);
  }
  poller_.wake_waiter();
  if (thread_.joinable()) thread_.join();
  workers_.stop_threads();
  for (Attempts* attempts : {&dials_, &accepts_, &admitted_accepts_}) {
    while (!attempts->empty()) remove_attempt(*attempts->front());
  }
}

void Connector::post_task(std::function<void()> task, TimePoint deadline) {
  {
    const MutexLock lock(mutex_);
    if (is_stopping_) return;
    tasks_.push_back(std::move(task));
    if (tasks_.size() >= kMaxDelayedTaskCount) deadline = TimePoint::min();
    task_deadline_ = std::min(task_deadline_, deadline);
    if (deadline >= sleep_deadline_) return;
    if (is_suspended_) return restart_thread();
    sleep_deadline_ = TimePoint::min();
  }
  poller_.wake_waiter();
}

void Connector::set_joined(bool is_joined) {
  post_task([=, this] { is_joined_ = is_joined; });
}

void Connector::start_dial(const std::string& peer_name, const Address& address, Duration delay,
                           bool is_urgent, Duration round_trip_time) {
  const TimePoint start_at = Clock::now() + delay;
  const auto queue_dial = [=, this] {
    if (continue_running_dial(peer_name, address)) return;
    const DialQueue::Dial dial{peer_name, address, round_trip_time};
    if (const auto retry = retry_times_.find(peer_name);
        retry != retry_times_.end() && retry->second.first == address && retry->second.second > start_at) {
      return dial_queue_.add_dial(dial, DialClass::urgent_certificates, retry->second.second);
    }
    const DialClass certificate_class =
        is_urgent ? DialClass::urgent_certificates : DialClass::idle_certificates;
    dial_queue_.add_dial(
        dial, authenticator_->has_secret(peer_name) ? DialClass::resumption : certificate_class, start_at);
  };
  post_task(queue_dial, has_running_dial_ ? TimePoint::min() : start_at);
}

std::optional<EstablishedConnection> Connector::dial_now(const std::string& peer_name, const Address& address,
                                                         Duration round_trip_time) {
  if (authenticator_->has_secret(peer_name)) {
    auto socket = connect_to_peer(peer_name, address);
    if (!socket || !is_connected(socket->get())) {
      post_task([=, this, connecting = std::make_shared<Result<FileDescriptor>>(std::move(socket))] {
        dial_queue_.remove_dial(peer_name);
        if (!continue_running_dial(peer_name, address))
          add_dial({peer_name, address, round_trip_time}, std::move(*connecting));
      });
      return std::nullopt;
    }
    ConnectionSetup setup(authenticator_, std::move(*socket), peer_name, Clock::now());
    if (setup.begin_dial() == State::established) return setup.take_connection();
  }
  start_dial(peer_name, address, {}, true, round_trip_time);
  return std::nullopt;
}

bool Connector::continue_running_dial(const std::string& peer_name, const Address& address) {
  const auto dial = dials_by_name_.find(peer_name);
  if (dial == dials_by_name_.end()) return false;
  if (dial->second->address == address) {
    dial->second->cancelled_at.reset();
    return true;
  }
  remove_attempt(*dial->second);
  return false;
}

void Connector::cancel_dial(const std::string& peer_name) {
  post_task(
      [=, this] {
        dial_queue_.remove_dial(peer_name);
        if (const auto dial = dials_by_name_.find(peer_name); dial != dials_by_name_.end())
          dial->second->cancelled_at = Clock::now();
      },
      has_running_dial_ ? TimePoint::min() : TimePoint::max());
}

void Connector::add_metrics(MessengerMetrics& metrics) const {
  metrics.resumed_tls_handshakes += authenticator_->get_resumption_count();
  metrics.failed_handshakes += failed_accept_count_;
  metrics.accept_errors += accept_error_count_;
  metrics.max_handshake_duration = std::max(metrics.max_handshake_duration, max_setup_duration_.load());
}

void Connector::run_loop() {
  set_batch_policy();  // The workers inherit it. No handler runs on these threads.
  delay_reader_.emplace();
  TimePoint suspend_time = Clock::now() + kThreadIdleTimeout;
  while (true) {
    std::vector<std::function<void()>> tasks;
    {
      const MutexLock lock(mutex_);
      if (is_stopping_) return;
      tasks.swap(tasks_);
      task_deadline_ = TimePoint::max();
      sleep_deadline_ = TimePoint::min();
    }
    for (auto& task : tasks) std::exchange(task, nullptr)();
    const TimePoint now = Clock::now();
    while (accepts_.size() > max_accept_count_) evict_accepted_attempt();
    const TimePoint close_deadline = close_unneeded_dials(now);
    begin_due_dials(now);
    TimePoint deadline =
        std::min({close_deadline, repeat_connects(now), send_queue_notices(now), run_tls_steps(),
                  send_deferred_answers(now), expire_attempts(dials_, now), expire_attempts(accepts_, now),
                  expire_attempts(admitted_accepts_, now), update_accepting(now),
                  now + std::min(kMaxWait - now.time_since_epoch() % kMaxWait,
                                 authenticator_->expire_associations(get_wall_time()))});
    for (const DialClass dial_class : kDialClasses) deadline = std::min(deadline, get_next_start(dial_class));
    if (may_suspend_thread_) {
      const bool has_work = !tasks.empty() || !is_idle();
      if (!has_work && now >= suspend_time && try_suspend_thread()) return;
      if (has_work || now >= suspend_time) suspend_time = now + kThreadIdleTimeout;
      deadline = std::min(deadline, suspend_time);
    }
    // An event removes only its own attempt, so the other pointers in the batch stay valid. A repeated
    // connect has two sockets, and only their first event counts.
    const auto events = poller_.wait_for_events_until(begin_sleep(deadline));
    for (auto event = events.begin(); event != events.end(); ++event) {
      const auto is_same_attempt = [&](const epoll_event& other) {
        return other.data.ptr == event->data.ptr;
      };
      if (event->data.ptr == &listeners_) {
        accept_connections();
      } else if (std::none_of(events.begin(), event, is_same_attempt)) {
        handle_socket_event(*static_cast<Attempt*>(event->data.ptr));
      }
    }
  }
}

TimePoint Connector::begin_sleep(TimePoint deadline) {
  const MutexLock lock(mutex_);
  return sleep_deadline_ = std::min(deadline, task_deadline_);
}

TimePoint Connector::get_next_start(DialClass dial_class) const {
  const TimePoint start_at = dial_queue_.get_earliest_start(dial_class);
  if (dial_class == DialClass::resumption) return start_at;
  // A dial would spend its timeout in this queue, and the servers that wait in it are mostly those to be
  // dialed.
  if (!tls_queue_.empty() && tls_queue_.begin()->first.first <= TlsStep::server_hello)
    return TimePoint::max();
  return std::max(start_at, handshake_limit_.get_next_start());
}

void Connector::begin_due_dials(TimePoint now) {
  std::size_t dial_count = 0;
  for (const DialClass dial_class : kDialClasses) {
    for (; dial_count < kBatchSize && get_next_start(dial_class) <= now; ++dial_count) {
      const DialQueue::Dial dial = dial_queue_.take_earliest_dial(dial_class);
      const bool may_yield = !dial.has_yielded && dial_class != DialClass::resumption;
      if (may_yield && yield_dial(dial, dial_class, now)) continue;
      const HandshakeLimit::Ticket ticket =
          dial_class == DialClass::resumption
              ? 0
              : handshake_limit_.acquire_slot(delay_reader_->read_delay(), now);
      // Of two running dials, the follower's stays, because its session handshake has one flight less.
      add_dial(dial, connect_to_peer(dial.peer_name, dial.address),
               may_yield && name_ < dial.peer_name ? std::optional(dial_class) : std::nullopt, ticket);
    }
  }
}

bool Connector::yield_dial(DialQueue::Dial dial, DialClass dial_class, TimePoint started_at) {
  if (!accepts_by_claimed_name_.contains(dial.peer_name)) return false;
  dial.has_yielded = true;
  // With its new attempt, the dial ends within twice handshake_timeout of `started_at`.
  dial_queue_.add_dial(std::move(dial), dial_class, started_at + handshake_timeout_ / 4 * 3);
  return true;
}

Result<FileDescriptor> Connector::connect_to_peer(const std::string& peer_name, const Address& address) {
  if (!is_client_of_daemon_ || get_peer_role(peer_name) != PeerRole::monitor)
    return start_connect(source_ip_, address);
  auto socket = start_connect(source_selector_.choose_source_ip(address), address);
  if (!socket) source_selector_.record_connect_error(address, socket.error());
  return socket;
}

void Connector::add_dial(const DialQueue::Dial& dial, Result<FileDescriptor> socket,
                         std::optional<DialClass> yield_class, HandshakeLimit::Ticket limit_ticket) {
  if (!socket) {
    handshake_limit_.release_slot(limit_ticket, /*needs_gap=*/false, Clock::now());
    callbacks_.on_dial_failed(dial.peer_name,
                              {socket.error().code, to_string(dial.address) + ": " + socket.error().message});
    return;
  }
  Attempt& attempt = add_attempt(dials_, std::move(*socket), dial.peer_name);
  attempt.address = dial.address;
  attempt.round_trip_time = dial.round_trip_time;
  attempt.yield_class = yield_class;
  attempt.limit_ticket = limit_ticket;
  attempt.stage = Stage::connecting;
  dials_by_name_[dial.peer_name] = &attempt;
  has_running_dial_ = true;
  // A connect within one host ends inside its system call.
  if (has_connect_ended(attempt.socket)) {
    handle_socket_event(attempt);
  } else {
    attempt.repeater.emplace(attempt.socket, dial.address, dial.round_trip_time, attempt.started_at);
    wait_for_event(attempt, Stage::connecting, EPOLLOUT);
  }
}

TimePoint Connector::repeat_connects(TimePoint now) {
  TimePoint deadline = TimePoint::max();
  // The newest dial gets the budget first, so that those to a dead host do not delay the end of a later
  // outage.
  for (auto next = dials_.rbegin(); next != dials_.rend(); ++next) {
    const std::shared_ptr<Attempt>& attempt = *next;
    if (!attempt->repeater) continue;
    ConnectRepeater& repeater = *attempt->repeater;
    const auto get_due_time = [&] {
      return std::max(repeater.get_deadline(), connect_budget_.get_earliest_time());
    };
    if (now >= get_due_time()) {
      if (repeater.has_any_connect_ended()) continue;  // Its event is pending.
      connect_budget_.record_repetition(now);
      stop_polling_repeated_connect(*attempt);
      repeater.repeat_connect(now);
      // After an error, the first connect continues alone.
      std::ignore =
          poller_.add_descriptor(repeater.get_latest_socket().get(), EPOLLOUT | EPOLLONESHOT, attempt.get());
    }
    deadline = std::min(deadline, get_due_time());
  }
  return deadline;
}

void Connector::stop_polling_repeated_connect(const Attempt& attempt) const {
  if (attempt.repeater && attempt.repeater->get_latest_socket())
    poller_.remove_descriptor(attempt.repeater->get_latest_socket().get());
}

void Connector::finish_connect(Attempt& attempt) {
  if (attempt.repeater && attempt.repeater->get_latest_socket()) {
    stop_polling_repeated_connect(attempt);
    poller_.remove_descriptor(attempt.socket);
    attempt.is_polled = false;
    attempt.repeater->keep_ended_connect();
  }
  attempt.repeater.reset();
  const Result<void> result = get_connect_result(attempt.socket);
  if (result) connect_budget_.record_success(Clock::now());
  if (is_client_of_daemon_) source_selector_.record_connect_result(attempt.address, attempt.socket, result);
  handle_setup_state(attempt, result.map([&] { return attempt.setup.begin_dial(); }));
}

void Connector::accept_connections() {
  std::vector<FileDescriptor> sockets;
  if (const auto result = listeners_.accept_connections(kBatchSize, sockets); !result) {
    ++accept_error_count_;
    accept_retry_at_ = Clock::now() + kAcceptRetryDelay;
    SEQLINK_LOG(warning, "{}", result.error().message);
  }
  for (FileDescriptor& socket : sockets) {
    Attempt& attempt = add_attempt(accepts_, std::move(socket), {});
    attempt.connected_at = attempt.started_at - get_receive_idle_time(attempt.socket);
    handle_socket_event(attempt);
  }
}

// The oldest attempt without a first flight goes first.
void Connector::evict_accepted_attempt() {
  const auto get_rank = [](const std::shared_ptr<Attempt>& attempt) {
    const bool has_first_flight = attempt->stage == Stage::deferred ||
                                  (attempt->stage != Stage::refused && attempt->setup.is_resumed());
    return std::pair(has_first_flight, attempt->connected_at);
  };
  Attempt& attempt = **std::ranges::min_element(accepts_, {}, get_rank);
  if (attempt.stage != Stage::deferred || attempt.deferred_state != State::needs_refusal)
    return fail_attempt(attempt, {ErrorCode::timed_out, "too many connections are in their handshake"});
  // Without the refusal, the dialer would return with the same secret.
  attempt.setup.refuse_secret();
  std::ignore = attempt.setup.discard_input();
  remove_attempt(attempt);
}

Connector::Attempt& Connector::add_attempt(Attempts& attempts, FileDescriptor socket,
                                           const std::string& dialed_name) {
  Attempts added{std::make_shared<Attempt>(authenticator_, std::move(socket), dialed_name)};
  Attempt& attempt = *added.front();
  attempt.list = &added;
  attempt.position = added.begin();
  move_attempt(attempt, attempts);
  return attempt;
}

void Connector::move_attempt(Attempt& attempt, Attempts& attempts) {
  const auto earlier = std::ranges::find_if(attempts.rbegin(), attempts.rend(), [&](const auto& other) {
    return other.get() != &attempt && other->get_timeout_start() <= attempt.get_timeout_start();
  });
  attempts.splice(earlier.base(), *attempt.list, attempt.position);
  attempt.list = &attempts;
}

// With the tick that ends it, an attempt still takes less than twice handshake_timeout.
void Connector::extend_attempt(Attempt& attempt) const {
  attempt.extension = handshake_timeout_ / 10 * 9;
  move_attempt(attempt, *attempt.list);
}

TimePoint Connector::send_queue_notices(TimePoint now) {
  while (!unanswered_hellos_.empty()) {
    Attempt& attempt = *unanswered_hellos_.begin()->second;
    const TimePoint notice_time = attempt.connected_at + handshake_timeout_ / 2;
    if (notice_time > now) return notice_time;
    unanswered_hellos_.erase(unanswered_hellos_.begin());
    if (now <= get_answer_deadline(attempt) && attempt.setup.send_queue_notice()) extend_attempt(attempt);
  }
  return TimePoint::max();
}

Connector::TlsQueue::iterator Connector::choose_tls_step() {
  const auto first = tls_queue_.begin();
  if (first->first.first == TlsStep::continuation || ++hello_count_ % kClientHelloInterval != 0) return first;
  const auto client = tls_queue_.lower_bound({TlsStep::client_hello, TimePoint::min()});
  return client != tls_queue_.end() ? client : first;
}

void Connector::finish_tls_step(Attempt& attempt, const Result<State>& state, Duration duration) {
  if (attempt.admitted_role && state) admission_.record_step(duration, workers_.get_thread_count() + 1);
  if (attempt.list != nullptr) handle_setup_state(attempt, state);
}

// This thread runs at most one step, so that a resumption never waits for more.
TimePoint Connector::run_tls_steps() {
  while (!tls_queue_.empty()) {
    const auto next = choose_tls_step();
    const bool is_hello = next->first.first != TlsStep::continuation;
    const std::shared_ptr<Attempt> attempt = *tls_queue_.extract(next).mapped()->position;
    attempt->stage = Stage::running_tls_step;
    unanswered_hellos_.erase({attempt->connected_at, attempt.get()});
    // Returns what remains to be done on this thread.
    const auto run_step = [this, attempt] {
      const TimePoint start_time = Clock::now();
      Result<State> state = attempt->setup.run_tls_step();
      return [this, attempt, state = std::move(state), duration = Clock::now() - start_time] {
        finish_tls_step(*attempt, state, duration);
      };
    };
    if (attempt->cancelled_at) {
      remove_attempt(*attempt);
    } else if (is_hello && !is_connected(attempt->socket)) {
      fail_attempt(*attempt,
                   {ErrorCode::io_error, "the dialer closed the connection before its handshake began"});
    } else if (is_hello && Clock::now() > get_answer_deadline(*attempt)) {
      // Its dialer would time out before the handshake ends. In a long queue, every dialer would.
      fail_attempt(*attempt, {ErrorCode::timed_out, "it waited until its dialer was about to time out"});
    } else if (!workers_.submit_job([this, run_step] { post_task(run_step()); }, tls_queue_.size())) {
      run_step()();
      break;
    }
  }
  return tls_queue_.empty() ? TimePoint::max() : TimePoint{};
}

TimePoint Connector::expire_attempts(Attempts& attempts, TimePoint now) {
  while (!attempts.empty()) {
    Attempt& attempt = *attempts.front();
    const TimePoint deadline = attempt.get_timeout_start() + handshake_timeout_;
    if (deadline > now) return deadline;
    fail_attempt(attempt, {ErrorCode::timed_out, "handshake_timeout expired"});
  }
  return TimePoint::max();
}

TimePoint Connector::close_unneeded_dials(TimePoint now) {
  TimePoint deadline = TimePoint::max();
  for (auto next = dials_by_name_.begin(); next != dials_by_name_.end();) {
    Attempt& attempt = *(next++)->second;
    if (!attempt.cancelled_at) {
      if (attempt.yield_class && yield_dial({attempt.dialed_name, attempt.address, attempt.round_trip_time},
                                            *attempt.yield_class, attempt.started_at))
        remove_attempt(attempt);
      continue;
    }
    // A new connect sends its SYN at once, and the old one may be in TCP's backoff.
    const Duration lifetime = attempt.stage == Stage::connecting ? Duration{} : kCancelledDialLifetime;
    if (const TimePoint close_at = *attempt.cancelled_at + lifetime; close_at > now) {
      deadline = std::min(deadline, close_at);
    } else {
      remove_attempt(attempt);
    }
  }
  return deadline;
}

TimePoint Connector::send_deferred_answers(TimePoint now) {
  TimePoint deadline = TimePoint::max();
  for (auto next = deferred_accepts_.begin(); next != deferred_accepts_.end();) {
    Attempt& attempt = **next++;
    if (should_defer_answer(attempt, attempt.deferred_state, now)) {
      deadline = std::min(deadline, get_answer_deadline(attempt));
    } else {
      deferred_accepts_.erase(&attempt);
      handle_setup_state(attempt, attempt.deferred_state);
    }
  }
  return deadline;
}

TimePoint Connector::update_accepting(TimePoint now) {
  const bool is_accepting = now >= accept_retry_at_;
  listeners_.set_accepting(is_accepting);
  return std::min(is_accepting ? TimePoint::max() : accept_retry_at_,
                  listeners_.close_replaced_listener(now));
}

void Connector::handle_socket_event(Attempt& attempt) {
  if (attempt.cancelled_at) {
    remove_attempt(attempt);
  } else if (attempt.stage == Stage::connecting) {
    finish_connect(attempt);
  } else if (attempt.stage == Stage::awaiting_input) {
    handle_setup_state(attempt, attempt.setup.receive_input(is_joined_));
  } else if (attempt.stage == Stage::refused) {
    close_after_refusal(attempt);
  } else {
    fail_attempt(attempt, {ErrorCode::io_error, "the dialer closed the connection before the answer"});
  }
}

TimePoint Connector::get_answer_deadline(const Attempt& attempt) const {
  return attempt.connected_at + attempt.extension + handshake_timeout_ / 4 * 3;
}

bool Connector::should_defer_answer(const Attempt& attempt, State state, TimePoint now) const {
  if (!attempt.dialed_name.empty() || now >= get_answer_deadline(attempt)) return false;
  if (state == State::established)
    return !is_joined_ && !attempt.setup.get_peer_name().starts_with(peer_prefix_before_join_);
  // A refusal starts a certificate handshake, which would cross a dial.
  return state == State::needs_refusal &&
         (!is_joined_ || dial_queue_.get_earliest_start(DialClass::urgent_certificates) <= now ||
          dial_queue_.get_earliest_start(DialClass::idle_certificates) <= now);
}

void Connector::handle_setup_state(Attempt& attempt, const Result<State>& state) {
  attempt.stage = Stage::awaiting_input;
  if (!state && attempt.dialed_name.empty()) {
    report_failure(attempt, state.error());
    close_after_refusal(attempt);
  } else if (!state) {
    fail_attempt(attempt, state.error());
  } else if (should_defer_answer(attempt, *state, Clock::now())) {
    attempt.deferred_state = *state;
    deferred_accepts_.insert(&attempt);
    wait_for_event(attempt, Stage::deferred, EPOLLRDHUP);
  } else if (*state == State::needs_input || *state == State::queued) {
    if (*state == State::queued) extend_attempt(attempt);
    wait_for_event(attempt, Stage::awaiting_input, EPOLLIN);
  } else if (*state == State::needs_tls_step) {
    queue_tls_step(attempt);
  } else if (*state == State::postponed) {
    postpone_dial(attempt);
  } else if (*state == State::needs_refusal) {
    attempt.setup.refuse_secret();
    close_after_refusal(attempt);
  } else if (*state == State::answered) {
    remove_attempt(attempt);
  } else {
    finish_attempt(attempt);
  }
}

void Connector::queue_tls_step(Attempt& attempt) {
  if (attempt.dialed_name.empty() && !attempt.setup.has_sent_flight()) return admit_client_hello(attempt);
  attempt.is_answered = attempt.setup.has_received_input();
  if (attempt.is_answered) attempt.yield_class.reset();  // The peer has already paid for its answer.
  attempt.stage = Stage::awaiting_tls_step;
  attempt.tls_position = tls_queue_.emplace(std::pair(TlsStep::continuation, attempt.connected_at), &attempt);
}

// A ClientHello of several records passes here once for each.
void Connector::admit_client_hello(Attempt& attempt) {
  if (!attempt.admitted_role) {
    const DialerRole role = attempt.setup.find_claimed_role();
    if (!admission_.acquire_slot(role)) {
      if (!attempt.setup.send_retry_delay(admission_.reserve_retry_delay(role, Clock::now())))
        report_failure(attempt, {ErrorCode::timed_out, "too many connections are in their handshake"});
      remove_attempt(attempt);
      return;
    }
    attempt.admitted_role = role;
    move_attempt(attempt, admitted_accepts_);
    unanswered_hellos_.emplace(attempt.connected_at, &attempt);
    // After a reset, the socket no longer has the address for the log line of a refused certificate.
    attempt.address = get_remote_address(attempt.socket).value_or(Address{});
    attempt.claimed_name = attempt.setup.find_claimed_name();
    if (!attempt.claimed_name.empty()) accepts_by_claimed_name_.emplace(attempt.claimed_name, &attempt);
  }
  constexpr std::array kStepsByRole{TlsStep::server_hello, TlsStep::daemon_hello, TlsStep::client_hello};
  const TlsStep step = kStepsByRole.at(static_cast<std::size_t>(*attempt.admitted_role));
  attempt.stage = Stage::awaiting_tls_step;
  attempt.tls_position = tls_queue_.emplace(std::pair(step, attempt.connected_at), &attempt);
}

// The dial fails, because an acceptor can postpone it again and again. The next one waits for the retry
// delay.
void Connector::postpone_dial(Attempt& attempt) {
  const Duration delay = std::clamp(attempt.setup.get_retry_delay(), kMinRetryDelay, kMaxRetryDelay);
  SEQLINK_LOG(info, "{} has too many handshakes; {} dials it again in {} ms", attempt.dialed_name, name_,
              delay / milliseconds(1));
  const TimePoint now = Clock::now();
  std::erase_if(retry_times_, [&](const auto& retry) { return retry.second.second <= now; });
  retry_times_[attempt.dialed_name] = {attempt.address, now + delay};
  fail_attempt(attempt, {ErrorCode::unavailable, "the peer has too many handshakes"});
}

// One event disables the socket, so none arrives while the attempt waits for a TLS step or a worker runs it.
void Connector::wait_for_event(Attempt& attempt, Stage stage, std::uint32_t events) {
  attempt.stage = stage;
  if (std::exchange(attempt.is_polled, true)) {
    poller_.modify_descriptor(attempt.socket, events | EPOLLONESHOT, &attempt);
  } else if (const auto result = poller_.add_descriptor(attempt.socket, events | EPOLLONESHOT, &attempt);
             !result) {
    fail_attempt(attempt, result.error());
  }
}

void Connector::finish_attempt(Attempt& attempt) {
  const Duration duration = Clock::now() - attempt.connected_at;
  if (duration > handshake_timeout_ + attempt.extension) {
    // This process was paused. The peer has given up, and the pause must not count as handshake time.
    fail_attempt(attempt, {ErrorCode::timed_out, "handshake_timeout expired"});
    return;
  }
  if (duration > handshake_timeout_ / 2) extend_attempt(attempt);
  if (duration > handshake_timeout_) max_setup_duration_ = std::max(max_setup_duration_.load(), duration);
  const std::shared_ptr<Attempt> owner = remove_attempt(attempt);
  if (attempt.dialed_name.empty()) {
    callbacks_.on_accepted(attempt.take_connection());
  } else if (!attempt.cancelled_at) {
    callbacks_.on_dialed(attempt.take_connection());
  }
}

void Connector::report_failure(const Attempt& attempt, const Error& error) {
  const bool is_dial = !attempt.dialed_name.empty();
  // A connection without any input is a check of the address, and a refusal has been reported.
  const bool is_probe =
      !is_dial && attempt.stage == Stage::awaiting_input && !attempt.setup.has_received_input();
  if (is_probe || attempt.stage == Stage::refused) return;
  const Address address =
      attempt.address.port != 0 ? attempt.address : get_remote_address(attempt.socket).value_or(Address{});
  const std::string description = to_string(address) + ": " + error.message;
  if (error.code == ErrorCode::permission_denied || error.code == ErrorCode::not_found ||
      error.code == ErrorCode::protocol_error) {
    SEQLINK_LOG(warning, "handshake with {}", description);
  } else {
    SEQLINK_LOG(debug, "handshake with {}", description);
  }
  if (!is_dial) {
    ++failed_accept_count_;
  } else if (!attempt.cancelled_at) {
    callbacks_.on_dial_failed(attempt.dialed_name, {error.code, description});
  }
}

void Connector::fail_attempt(Attempt& attempt, const Error& error) {
  report_failure(*remove_attempt(attempt), error);
}

void Connector::close_after_refusal(Attempt& attempt) {
  if (attempt.setup.discard_input()) {
    wait_for_event(attempt, Stage::refused, EPOLLIN);
  } else {
    remove_attempt(attempt);
  }
}

std::shared_ptr<Connector::Attempt> Connector::remove_attempt(Attempt& attempt) {
  if (attempt.stage == Stage::awaiting_tls_step) tls_queue_.erase(attempt.tls_position);
  if (attempt.admitted_role) admission_.release_slot(*attempt.admitted_role);
  // A dial without an answer has used little CPU time, and a client's application waits for each of its
  // dials.
  handshake_limit_.release_slot(attempt.limit_ticket, attempt.is_answered && !is_client_, Clock::now());
  deferred_accepts_.erase(&attempt);
  unanswered_hellos_.erase({attempt.connected_at, &attempt});
  if (attempt.is_polled) poller_.remove_descriptor(attempt.socket);
  stop_polling_repeated_connect(attempt);
  dials_by_name_.erase(attempt.dialed_name);
  has_running_dial_ = !dials_by_name_.empty();
  if (const auto claim = accepts_by_claimed_name_.find(attempt.claimed_name);
      claim != accepts_by_claimed_name_.end() && claim->second == &attempt) {
    accepts_by_claimed_name_.erase(claim);
    // After a success, on_accepted cancels the dial before it begins.
    dial_queue_.resume_dial(attempt.claimed_name, Clock::now());
  }
  std::shared_ptr<Attempt> owner = std::move(*attempt.position);
  std::exchange(attempt.list, nullptr)->erase(attempt.position);
  return owner;
}

}  // namespace seqlink::transport
