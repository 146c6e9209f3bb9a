// The clients, which check every reply.
#include <csignal>
#include <deque>
#include <future>

#include "processes.h"
#include "support/cluster/unwrap_result.h"

namespace seqlink::isolation {
namespace {

using namespace std::chrono_literals;
using test::unwrap_result;

constexpr Duration kRetryDelay = 100ms;
constexpr Duration kTransientClientLifetime = 300ms;
constexpr std::uint64_t kSeedCount = 1024;

// The dispatch thread owns the members.
class Client {
 public:
  // `write_buffer` has the payloads of all seeds, as slices.
  Client(const MessengerConfig& config, SharedState& state, const ClientSpec& spec, Payload write_buffer)
      : state_(state), spec_(spec), write_buffer_(std::move(write_buffer)), start_times_(spec.depth) {
    const auto continue_sending = [this](const Session&, auto&...) { send_requests(); };
    messenger_ = unwrap_result(
        Messenger::create(config, {.on_reset = continue_sending, .on_writable = continue_sending}));
    session_ = unwrap_result(messenger_->open_session(kServerName));
  }

  // Precondition: start_load has not been called.
  void wait_until_connected() const {
    while (session_.get_status().connection.state != ConnectionState::connected)
      std::this_thread::sleep_for(1ms);
  }

  void start_load() {
    messenger_->schedule_task(Clock::now() + spec_.start_delay, [this] {
      if (spec_.reply_pause > Duration::zero()) {
        session_.pause_delivery(kClientReplyChannel);
        messenger_->schedule_task(Clock::now() + spec_.reply_pause,
                                  [session = session_] { session.resume_delivery(kClientReplyChannel); });
      }
      if (spec_.is_first_request_held) {
        const Message request{.header =
                                  MessageHeader::copy_from(Header{Operation::hold, ++last_request_index_})};
        session_.call(request, spec_.timeout, [](CallResult&) {}).value();
      }
      for (std::size_t slot = 0; slot < spec_.depth; ++slot) start_operation(slot);
    });
  }

  // Records the waits of the unfinished operations, and returns once nothing is counted any more.
  void stop_load(TimePoint end_time) {
    std::promise<void> stopped;
    messenger_->post_task([&] {
      for (const std::optional<TimePoint>& start_time : start_times_) {
        if (start_time) record_wait(end_time - *start_time);
      }
      is_stopped_ = true;
      stopped.set_value();
    });
    stopped.get_future().wait();
  }

 private:
  void start_operation(std::size_t slot) {
    start_times_[slot] = Clock::now();
    start_attempt(slot);
  }

  void start_attempt(std::size_t slot) {
    unsent_slots_.push_back(slot);
    if (unsent_slots_.size() == 1) send_requests();
  }

  // After a refusal, on_writable or on_reset calls it again.
  void send_requests() {
    for (; !unsent_slots_.empty() && !is_stopped_; unsent_slots_.pop_front()) {
      const Result<Session> session = messenger_->open_session(kServerName);
      if (!session) return;
      if (std::exchange(session_, *session) != *session) last_request_index_ = 0;
      const Header header{spec_.operation,
                          last_request_index_ + 1,
                          (last_request_index_ + session_.get_id()) % kSeedCount,
                          spec_.payload_bytes,
                          spec_.first_replica,
                          spec_.replica_count};
      Message request{.header = MessageHeader::copy_from(header), .channel = kRequestChannel};
      if (spec_.operation == Operation::write)
        request.payload = write_buffer_.make_slice(header.payload_seed * 8, spec_.payload_bytes);
      const auto callback = [this, header, slot = unsent_slots_.front(),
                             call_session = session_](CallResult& reply) {
        if (is_stopped_) return;
        reply ? handle_reply(slot, header, reply->message) : handle_failure(slot, call_session);
      };
      if (!session_.call(request, spec_.timeout, callback)) return;
      ++last_request_index_;
    }
  }

  void handle_reply(std::size_t slot, const Header& request_header, const Message& reply) {
    Header header;
    const std::size_t expected_bytes = spec_.operation == Operation::read ? spec_.payload_bytes : 0;
    if (!reply.header.copy_to(header) || header.index != request_header.index ||
        !is_expected_payload(reply.payload, request_header.payload_seed, expected_bytes)) {
      state_.report_violation(fmt::format("request {} of a client got a wrong reply", request_header.index));
    }
    increment_count(spec_.is_measured ? state_.result.success_count : state_.result.other_success_count);
    record_wait(Clock::now() - std::exchange(start_times_[slot], std::nullopt).value());
    if (!spec_.is_repeating) {
      ++state_.finished_slot_count;
    } else if (spec_.interval == Duration::zero()) {
      start_operation(slot);
    } else {
      messenger_->schedule_task(Clock::now() + spec_.interval, [this, slot] { start_operation(slot); });
    }
  }

  void handle_failure(std::size_t slot, const Session& session) {
    increment_count(spec_.is_measured ? state_.result.failure_count : state_.result.other_failure_count);
    if (spec_.retry_policy == RetryPolicy::none) {
      ++state_.finished_slot_count;
      return;
    }
    if (spec_.retry_policy == RetryPolicy::new_session) session.close();
    messenger_->schedule_task(Clock::now() + kRetryDelay, [this, slot] { start_attempt(slot); });
  }

  void record_wait(Duration wait) {
    if (!spec_.is_measured) return;
    const std::atomic_ref max_wait(state_.result.max_wait);
    for (Duration previous = max_wait; wait > previous && !max_wait.compare_exchange_weak(previous, wait);) {
    }
  }

  SharedState& state_;
  const ClientSpec spec_;
  const Payload write_buffer_;
  std::vector<std::optional<TimePoint>> start_times_;  // Of each slot's unfinished operation.
  std::deque<std::size_t> unsent_slots_;
  Session session_;
  std::uint64_t last_request_index_ = 0;
  bool is_stopped_ = false;
  std::unique_ptr<Messenger> messenger_;
};

}  // namespace

void run_clients(const MessengerConfig& config, SharedState& state, std::span<const ClientSpec> specs) {
  std::size_t max_write_bytes = 0;
  for (const ClientSpec& spec : specs) {
    if (spec.operation == Operation::write) max_write_bytes = std::max(max_write_bytes, spec.payload_bytes);
  }
  const Payload write_buffer = make_payload(0, max_write_bytes + kSeedCount * 8);
  std::deque<Client> clients;
  for (const ClientSpec& spec : specs) {
    clients.emplace_back(config, state, spec, write_buffer).wait_until_connected();
    ++state.connected_client_count;
  }
  state.wait_for_phase(Phase::running);
  for (Client& client : clients) client.start_load();
  state.wait_for_phase(Phase::stopping);
  const TimePoint end_time = Clock::now();
  for (Client& client : clients) client.stop_load(end_time);
}

void run_transient_client(const MessengerConfig& config, SharedState& state, const TrialSpec& spec) {
  Client client(config, state, spec.transient_client.value(), {});
  client.wait_until_connected();
  client.start_load();
  std::this_thread::sleep_for(kTransientClientLifetime);
  increment_count(state.result.transient_client_count);
  if (spec.kills_transient_clients) std::raise(SIGKILL);
  client.stop_load(Clock::now());
}

}  // namespace seqlink::isolation
