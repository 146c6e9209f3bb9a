// The server, which is written as the messenger guide's primary, and its replicas.
#include <unistd.h>

#include <condition_variable>
#include <deque>
#include <fstream>

#include "common/assert.h"
#include "processes.h"
#include "support/cluster/unwrap_result.h"

namespace seqlink::isolation {
namespace {

using test::unwrap_result;

constexpr Duration kReplicationTimeout = std::chrono::seconds(30);
constexpr Duration kDrainTimeout = std::chrono::seconds(60);

std::uint64_t read_status_bytes(std::string_view key) {
  std::ifstream status("/proc/self/status");
  std::string line;
  while (std::getline(status, line) && !line.starts_with(key)) {
  }
  return std::stoull(line.substr(key.size())) << 10;
}

Header parse_header(const Message& message) {
  Header header;
  SEQLINK_ASSERT(message.header.copy_to(header));
  return header;
}

void check_daemon_reset(SharedState& state, const Session& session, const ResetNotice& notice) {
  if (session.get_peer_role() != PeerRole::daemon) return;
  state.report_violation(
      fmt::format("the session with {} was reset: {}", session.get_peer_name(), to_string(notice.reason)));
}

// Runs tasks in order, from a queue without a limit. Lives until the process ends.
class WorkerThread {
 public:
  void post_task(std::function<void()> task) {
    const std::lock_guard lock(mutex_);
    tasks_.push_back(std::move(task));
    task_available_.notify_one();
  }

 private:
  void run_tasks() {
    while (true) {
      std::unique_lock lock(mutex_);
      task_available_.wait(lock, [this] { return !tasks_.empty(); });
      const std::function<void()> task = std::move(tasks_.front());
      tasks_.pop_front();
      lock.unlock();
      task();
    }
  }

  std::mutex mutex_;
  std::condition_variable task_available_;
  std::deque<std::function<void()>> tasks_;
  std::thread thread_{[this] { run_tasks(); }};
};

// Has one dispatch thread, which owns the members.
class Server {
 public:
  Server(const MessengerConfig& config, SharedState& state, const TrialSpec& spec)
      : state_(state), spec_(spec) {
    messenger_ = unwrap_result(
        Messenger::create(config, {.on_message = [this](Delivery& delivery) { handle_request(delivery); },
                                   .on_reset =
                                       [this](const Session& session, ResetNotice& notice) {
                                         check_daemon_reset(state_, session, notice);
                                         last_request_indexes_.erase(session.get_id());
                                       }}));
    for (std::size_t index = 0; index < spec.replica_count; ++index) {
      replicas_.push_back(unwrap_result(messenger_->open_session(get_replica_name(index))));
      while (replicas_.back().get_status().connection.state != ConnectionState::connected)
        std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
  }

  [[noreturn]] void serve_trial() {
    state_.server_port = messenger_->get_listen_address().port;
    state_.wait_for_phase(Phase::draining);
    drain_replicas();
    const MessengerMetrics metrics = messenger_->get_metrics();
    state_.result.peak_resident_bytes = read_status_bytes("VmHWM:");
    state_.result.peak_send_queue_bytes = metrics.peak_send_queue_bytes;
    state_.result.peak_inbox_bytes = metrics.peak_inbox_bytes;
    state_.phase = Phase::drained;
    while (true) ::pause();
  }

 private:
  void handle_request(Delivery& delivery) {
    const Header header = parse_header(delivery.message);
    if (std::uint64_t& last_index = last_request_indexes_[delivery.session.get_id()];
        header.index != ++last_index) {
      state_.report_violation(
          fmt::format("request {} of a client arrived in place of {}", header.index, last_index));
      last_index = header.index;
    }
    if (state_.phase >= Phase::draining) return;
    if (header.operation == Operation::write) return replicate_write(delivery, header);
    if (header.operation == Operation::hold) return held_requests_.push_back(delivery.defer_confirmation());
    if (header.operation == Operation::read && !spec_.reads_on_worker) return send_reply(delivery, header);
    worker_.post_task([this, header, request = delivery.defer_confirmation()] {
      if (header.operation == Operation::work) {
        for (const TimePoint end_time = Clock::now() + kWorkDuration; Clock::now() < end_time;) {
        }
      }
      if (state_.phase < Phase::draining) send_reply(request, header);
      request.confirm();
    });
  }

  static void send_reply(const DeliveryContext& request, const Header& header) {
    const Payload payload = header.operation == Operation::read
                                ? make_payload(header.payload_seed, header.payload_bytes)
                                : Payload();
    if (const auto result = request.reply({payload, MessageHeader::copy_from(header), kClientReplyChannel});
        !result)
      request.reject(result.error());
  }

  void replicate_write(Delivery& delivery, const Header& header) {
    const DeferredConfirmation request = delivery.defer_confirmation();
    const auto reply_count = std::make_shared<std::uint32_t>(0);
    for (std::size_t index = header.first_replica; index < header.first_replica + header.replica_count;
         ++index) {
      ReplicaState& replica = state_.replicas[index];
      Header replica_header = header;
      replica_header.index = ++replica.last_write_index;
      std::atomic<std::uint8_t>& flags = replica.write_flags.at(replica_header.index);
      const auto handle_reply = [=, this, &flags](CallResult& reply) {
        if (reply && parse_header(reply->message).index != replica_header.index)
          state_.report_violation(
              fmt::format("write {} got the reply to another write", replica_header.index));
        if (reply.is_never_sent()) flags |= ReplicaState::kReportedNeverSent;
        if (!reply) {
          request.reject(reply.error());
        } else if (++*reply_count == header.replica_count) {
          send_reply(request, header);
          request.confirm();
        }
        --pending_call_count_;
      };
      ++pending_call_count_;
      const auto call = replicas_[index].call(
          {delivery.message.payload, MessageHeader::copy_from(replica_header), kReplicationChannel},
          kReplicationTimeout, handle_reply);
      if (!call) {
        flags |= ReplicaState::kReportedNeverSent;
        request.reject(call.error());
        --pending_call_count_;
      }
    }
  }

  void drain_replicas() {
    // After this task, no handler starts another write.
    std::atomic<bool> has_task_run = false;
    messenger_->post_task([&] { has_task_run = true; });
    const TimePoint deadline = Clock::now() + kDrainTimeout;
    while (!has_task_run || (pending_call_count_ > 0 && Clock::now() < deadline))
      std::this_thread::sleep_for(std::chrono::milliseconds(5));
    if (pending_call_count_ > 0)
      state_.report_violation(fmt::format("{} calls never ended", pending_call_count_.load()));
    for (const Session& replica : replicas_) {
      if (const auto result = replica.flush(deadline - Clock::now()); !result)
        state_.report_violation(
            fmt::format("flush of {}: {}", replica.get_peer_name(), to_string(result.error())));
    }
  }

  SharedState& state_;
  const TrialSpec& spec_;
  std::vector<Session> replicas_;
  std::map<std::uint64_t, std::uint64_t> last_request_indexes_;  // By session identifier.
  std::vector<DeferredConfirmation> held_requests_;
  std::atomic<std::size_t> pending_call_count_ = 0;
  WorkerThread worker_;
  std::unique_ptr<Messenger> messenger_;
};

}  // namespace

void run_server(const MessengerConfig& config, SharedState& state, const TrialSpec& spec) {
  Server(config, state, spec).serve_trial();
}

void run_replica(const MessengerConfig& config, SharedState& state, std::size_t replica_index) {
  ReplicaState& replica = state.replicas[replica_index];
  std::uint64_t last_index = 0;
  const auto handle_write = [&](Delivery& delivery) {
    const Header header = parse_header(delivery.message);
    if (header.index <= last_index)
      state.report_violation(fmt::format("{} got write {} after {}", config.name, header.index, last_index));
    while (++last_index < header.index) {
      if (replica.write_flags.at(last_index) == ReplicaState::kReportedNeverSent) continue;
      state.report_violation(fmt::format("{} got write {} before its primary knew that {} was never sent",
                                         config.name, header.index, last_index));
    }
    last_index = header.index;
    if (!is_expected_payload(delivery.message.payload, header.payload_seed, header.payload_bytes))
      state.report_violation(fmt::format("write {} to {} has a wrong payload", header.index, config.name));
    replica.write_flags.at(header.index) |= ReplicaState::kDelivered;
    if (const auto result =
            delivery.reply({.header = delivery.message.header, .channel = kReplicaReplyChannel});
        !result)
      state.report_violation(fmt::format("reply of {}: {}", config.name, to_string(result.error())));
  };
  const auto handle_reset = [&](const Session& session, ResetNotice& notice) {
    check_daemon_reset(state, session, notice);
  };
  const auto messenger =
      unwrap_result(Messenger::create(config, {.on_message = handle_write, .on_reset = handle_reset}));
  replica.port = messenger->get_listen_address().port;
  while (true) ::pause();
}

}  // namespace seqlink::isolation
