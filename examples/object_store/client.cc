#include "client.h"

#include <algorithm>
#include <future>

namespace object_store {
namespace {

constexpr std::size_t kGroupCount = 8;
constexpr auto kLockTtl = 2s;

tl::unexpected<seqlink::Error> make_retry_error(std::string message) {
  return seqlink::make_error(seqlink::ErrorCode::unavailable, std::move(message));
}

}  // namespace

Client::Client(const seqlink::ProcessConfig& config, std::vector<std::string> daemon_names)
    : daemon_names_(std::move(daemon_names)),
      monitors_(get_value_or_exit(seqlink::MonitorClient::create(config))),
      cluster_(get_value_or_exit(seqlink::ClusterClient::create(
          config, {}, [this](const seqlink::DaemonList& changes) { handle_map_change(changes); }))) {
  const auto try_take_over = [&] {
    return get_lock_prefix(config.messenger.name).and_then([this](const std::string& key_prefix) {
      return take_over(key_prefix);
    });
  };
  for (seqlink::Result<void> result; !(result = try_take_over());) {
    const auto& [code, message] = result.error();
    if (code == seqlink::ErrorCode::fenced) exit_as_fenced();
    exit_unless(code == seqlink::ErrorCode::unavailable || code == seqlink::ErrorCode::outcome_unknown ||
                    code == seqlink::ErrorCode::timed_out,
                message);
    std::this_thread::sleep_for(kRetryDelay);
  }
  placement_thread_ = std::jthread([this](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      const seqlink::MapEpoch epoch = cluster_->get_map_epoch();
      probe_lagging_daemons();
      std::ignore = write_placement();  // After a failure, the next round tries again.
      std::ignore = cluster_->wait_for_map_epoch(epoch.get_next(), kRetryDelay);
    }
  });
}

// Every certificate name must use the same lock. Another name than the first needs a grant for that prefix.
seqlink::Result<std::string> Client::get_lock_prefix(const std::string& certificate_name) {
  const auto creation =
      monitors_->set_map_value(kLockPrefixKey, certificate_name + '/', {.value_epoch = seqlink::MapEpoch{}});
  if (!creation) return tl::unexpected(creation.error());
  if (const auto result = cluster_->wait_for_map_epoch(creation->epoch, kCallTimeout); !result)
    return make_retry_error("the map is behind");
  const auto prefix = cluster_->find_map_value(kLockPrefixKey);
  if (!prefix || !prefix->value) return make_retry_error("the lock's prefix was deleted");
  return *prefix->value;
}

seqlink::Result<void> Client::take_over(const std::string& key_prefix) {
  if (!take_over_) {
    auto take_over = monitors_->take_over_locks({key_prefix + "lock"}, {.lock = {.ttl = kLockTtl}});
    if (!take_over) return tl::unexpected(take_over.error());
    take_over_ = std::move(*take_over);
  }
  if (const auto result = cluster_->wait_for_map_epoch(take_over_->fence_epoch, kCallTimeout); !result)
    return result;
  const auto placement = write_placement();
  if (!placement) return tl::unexpected(placement.error());
  if (!placement->is_applied) return make_retry_error("the map has changed");
  while (get_placement_epoch() < placement->epoch) std::this_thread::sleep_for(1ms);
  return {};
}

seqlink::Result<seqlink::MapValueResult> Client::write_placement() {
  const seqlink::DaemonList map = cluster_->list_daemons();
  const auto is_available_in_map = [&](const std::string& name) {
    const auto daemon = std::ranges::find(map.daemons, name, &seqlink::DaemonInfo::name);
    const std::lock_guard lock(mutex_);
    return daemon != map.daemons.end() && seqlink::is_available(*daemon) && !lagging_daemons_.contains(name);
  };
  std::string table;
  for (std::size_t group = 0; group < kGroupCount; ++group) {
    std::size_t index = group;
    while (index < group + daemon_names_.size() &&
           !is_available_in_map(daemon_names_[index % daemon_names_.size()]))
      ++index;
    table += daemon_names_[index % daemon_names_.size()] + '\n';
  }
  const auto current = std::ranges::find(map.values, kPlacementKey, &seqlink::MapValue::key);
  if (current != map.values.end() && current->value == table)
    return seqlink::MapValueResult{current->epoch, true};
  return monitors_->set_map_value(kPlacementKey, table, {.map_epoch = map.epoch});
}

seqlink::MapEpoch Client::get_placement_epoch() {
  const std::lock_guard lock(mutex_);
  return placement_.epoch;
}

Client::Reply Client::write_object(const std::string& name, const Object& object) {
  std::unique_lock lock(mutex_);
  return call_daemon(lock, {placement_.get_primary(name), name},
                     make_message(kClientRequest, Kind::write, name, object, get_request_epoch()));
}

Client::Reply Client::read_object(const std::string& daemon_name, Kind kind, const std::string& name) {
  std::unique_lock lock(mutex_);
  if (!is_available(daemon_name)) return tl::unexpected(seqlink::ErrorCode::unavailable);
  return call_daemon(lock, {daemon_name}, make_message(kClientRequest, kind, name, {}, get_request_epoch()));
}

// The call starts under the lock, so that handle_map_change sees each one that has chosen its daemon.
Client::Reply Client::call_daemon(std::unique_lock<std::mutex>& lock, PendingCall call,
                                  const seqlink::Message& request) {
  const auto promise = std::make_shared<std::promise<Reply>>();
  std::future<Reply> future = promise->get_future();
  const auto session = cluster_->get_messenger().open_session(call.daemon_name);
  if (!session) return tl::unexpected(session.error().code);
  call.handle = session->call(request, kCallTimeout, [promise](seqlink::CallResult& reply) {
    if (const std::optional<Object> object = parse_reply(reply)) return promise->set_value(*object);
    promise->set_value(tl::unexpected(reply ? seqlink::ErrorCode::protocol_error : reply.error()));
  });
  if (!call.handle) return tl::unexpected(call.handle.error());
  const auto position = calls_.insert(calls_.end(), std::move(call));
  lock.unlock();
  future.wait();
  lock.lock();
  Reply reply = future.get();
  // A daemon that reaches no monitor stays available in the map, but rejects each request for a later epoch.
  if (!reply && reply.error() == seqlink::ErrorCode::unavailable)
    lagging_daemons_.try_emplace(position->daemon_name, false);
  calls_.erase(position);
  return reply;
}

// Such a daemon gets requests again once it answers one for the current table.
void Client::probe_lagging_daemons() {
  const std::lock_guard lock(mutex_);
  for (auto& [daemon_name, is_probe_pending] : lagging_daemons_) {
    if (is_probe_pending) continue;
    const auto handle_reply = [this, name = daemon_name](const seqlink::CallResult& reply) {
      const std::lock_guard reply_lock(mutex_);
      if (reply) {
        lagging_daemons_.erase(name);
      } else {
        lagging_daemons_[name] = false;
      }
    };
    const auto session = cluster_->get_messenger().open_session(daemon_name);
    const auto request = make_message(kClientRequest, Kind::get_version, "probe", {}, get_request_epoch());
    is_probe_pending = session && session->call(request, kCallTimeout, handle_reply);
  }
}

seqlink::MapEpoch Client::get_request_epoch() const {
  return std::max(placement_.epoch, take_over_->fence_epoch);
}

bool Client::is_available(const std::string& daemon_name) const {
  const std::optional<seqlink::DaemonInfo> daemon = cluster_->find_daemon(daemon_name);
  return daemon && seqlink::is_available(*daemon) && !lagging_daemons_.contains(daemon_name);
}

void Client::handle_map_change(const seqlink::DaemonList& changes) {
  const std::lock_guard lock(mutex_);
  update_placement(placement_, changes);
  for (const PendingCall& call : calls_) {
    if (call.written_name.empty() ? !is_available(call.daemon_name)
                                  : placement_.get_primary(call.written_name) != call.daemon_name)
      call.handle.cancel();
  }
}

}  // namespace object_store
