// Usage: audit_fencing OPTIONS_JSON
// A daemon that applies writes, or a client that competes for one lock, as `role` selects. Records each step
// as an event, and shuts down at the end of its input.
//
// A holder fences its predecessor, and ignores the end of its own lock: it writes until it is refused.
#include <condition_variable>
#include <deque>
#include <iostream>
#include <mutex>
#include <thread>

#include "recorder.h"
#include "seqlink/cluster.h"
#include "seqlink/cluster_client.h"
#include "seqlink/monitor_client.h"

namespace audit {
namespace {

using namespace std::chrono_literals;
using seqlink::ErrorCode;

constexpr const char* kLockKey = "lock/lock";
constexpr const char* kWriterKey = "lock/writer";
constexpr const char* kDataKey = "lock/data";

// Its worker is slow, so requests wait in its queue and in the library's.
class Daemon {
 public:
  explicit Daemon(const Json& options) {
    auto config =
        get_value_or_exit(seqlink::load_cluster_config(options.at("config_path").get<std::string>()));
    config.messenger.max_requests_in_progress = 4;
    const auto handle_message = [this](seqlink::Delivery& delivery) {
      Json fields{{"client_id", delivery.session.get_peer_client_id()},
                  {"min_map_epoch", delivery.message.min_map_epoch.value},
                  {"map_epoch", map_epoch_.load()}};
      write_event("dispatch", fields);
      const std::lock_guard lock(mutex_);
      requests_.emplace_back(delivery.defer_confirmation(), std::move(fields));
      has_request_.notify_one();
    };
    member_ = get_value_or_exit(seqlink::ClusterMember::create(
        std::move(config), {.on_message = handle_message},
        {.on_map_change = [this](const seqlink::DaemonList& changes) { map_epoch_ = changes.epoch.value; },
         .on_joined = [](seqlink::Incarnation) { write_event("joined"); }}));
  }

 private:
  void run_worker(const std::stop_token& stop_token) {
    std::unique_lock lock(mutex_);
    while (has_request_.wait(lock, stop_token, [this] { return !requests_.empty(); })) {
      // The newest first, so that a new holder's write overtakes those of its predecessor.
      const auto [request, fields] = std::move(requests_.back());
      requests_.pop_back();
      lock.unlock();
      write_event(request.is_fenced() ? "fenced_request" : "applied_request", fields);
      // With the delay, the queue of fenced requests could outlast the timeout of a shutdown.
      if (!stop_token.stop_requested()) std::this_thread::sleep_for(20ms);
      std::ignore = request.reply({.channel = 1});
      request.confirm();
      lock.lock();
    }
  }

  std::atomic<std::uint64_t> map_epoch_ = 0;
  std::mutex mutex_;
  std::condition_variable_any has_request_;
  std::deque<std::pair<seqlink::DeferredConfirmation, Json>> requests_;
  std::unique_ptr<seqlink::ClusterMember> member_;
  std::jthread worker_{[this](const std::stop_token& stop_token) { run_worker(stop_token); }};
};

// One turn, under a client ID of its own.
class Holder {
 public:
  Holder(const seqlink::ProcessConfig& config, const Json& options, std::stop_token stop_token)
      : daemon_names_(options.at("daemon_names")),
        stop_token_(std::move(stop_token)),
        monitors_(get_value_or_exit(seqlink::MonitorClient::create(config, {.request_timeout = 5s}))),
        cluster_(get_value_or_exit(seqlink::ClusterClient::create(config))) {}

  void run_turn() {
    const auto lock = monitors_->acquire_lock(
        kLockKey, "", {.ttl = 1s, .should_continue = [this] { return !stop_token_.stop_requested(); }});
    if (!lock) return std::this_thread::sleep_for(100ms);  // It may have no grant yet.
    token_ = lock->get_fencing_token();
    record_step("lock_acquired");
    if (!fence_previous_holder()) return;
    const auto release_time = seqlink::Clock::now() + 1s;
    for (bool is_released = false; !is_fenced_ && !stop_token_.stop_requested();
         std::this_thread::sleep_for(20ms)) {
      if (const std::uint64_t time_ns = get_time_ns(); !is_released && lock->is_held())
        record_step("lock_held", {{"held_ns", time_ns}});
      if (seqlink::Clock::now() >= release_time && !std::exchange(is_released, true))
        std::ignore = lock->release();
      write_to_monitors();
      write_to_daemons();
    }
  }

 private:
  bool fence_previous_holder() {
    const seqlink::KeyVersionEquals is_held{kLockKey, token_};
    const auto writer = monitors_->commit_transaction({{is_held}, {seqlink::GetValue{kWriterKey}}});
    if (!writer || !writer->is_applied) return false;
    const auto& previous = writer->entries[0];
    if (previous) {
      record_step("fence_started", {{"target", previous->value}});
      const auto epoch = monitors_->blocklist_client(previous->value);
      if (!epoch) return false;
      fence_epoch_ = *epoch;
    }
    const auto registration = monitors_->commit_transaction(
        {{is_held}, {seqlink::PutValue{kWriterKey, monitors_->get_client_id()}}});
    if (!registration || !registration->is_applied) return false;
    if (previous) {
      record_step(
          "fence",
          {{"target", previous->value}, {"epoch", fence_epoch_.value}, {"version", registration->index}});
    }
    return true;
  }

  void write_to_monitors() {
    const auto conditional = monitors_->commit_transaction(
        {{seqlink::KeyVersionEquals{kLockKey, token_}}, {seqlink::PutValue{kDataKey, "conditional"}}});
    if (conditional)
      record_step(conditional->is_applied ? "conditional_write" : "refused_write",
                  {{"version", conditional->index}});
    const auto plain = monitors_->put_value(kDataKey, "plain");
    if (plain) record_step("plain_write", {{"version", plain->index}});
    is_fenced_ = !plain && plain.error().code == ErrorCode::fenced;
    if (is_fenced_) record_step("fenced_by_monitor");
  }

  void write_to_daemons() {
    for (const std::string& name : daemon_names_) {
      const auto session = cluster_->get_messenger().open_session(name);
      for (int count = 0; session && count < 4; ++count) {
        std::ignore = session->call({.min_map_epoch = fence_epoch_}, 10s, [this](seqlink::CallResult& reply) {
          if (!reply && reply.error() == ErrorCode::fenced) record_step("fenced_by_daemon");
        });
      }
    }
  }

  void record_step(std::string_view name, Json fields = Json::object()) const {
    fields["client_id"] = monitors_->get_client_id();
    fields["token"] = token_;
    write_event(name, std::move(fields));
  }

  const std::vector<std::string> daemon_names_;
  const std::stop_token stop_token_;
  std::uint64_t token_ = 0;
  seqlink::MapEpoch fence_epoch_;
  bool is_fenced_ = false;
  const std::unique_ptr<seqlink::MonitorClient> monitors_;
  const std::unique_ptr<seqlink::ClusterClient> cluster_;  // Last, because its callbacks use the others.
};

void run_holders(const std::stop_token& stop_token, const Json& options) {
  auto config = get_value_or_exit(seqlink::load_process_config(options.at("config_path").get<std::string>()));
  write_event("started");
  for (; !stop_token.stop_requested(); ++config.messenger.client_index)
    Holder(config, options, stop_token).run_turn();
}

}  // namespace
}  // namespace audit

int main(int argument_count, char** arguments) {
  if (argument_count != 2) audit::exit_with_error("usage: audit_fencing OPTIONS_JSON");
  const audit::Json options = audit::Json::parse(arguments[1]);
  std::optional<audit::Daemon> daemon;
  std::jthread holder_thread;
  if (options.at("role") == "daemon") {
    daemon.emplace(options);
  } else {
    holder_thread = std::jthread(audit::run_holders, options);
  }
  std::cin.ignore(std::numeric_limits<std::streamsize>::max());
  return 0;
}
