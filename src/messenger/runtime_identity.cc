// The process's own incarnation: joining, advancing and being superseded.
#include "common/incarnation.h"
#include "common/log.h"
#include "messenger/runtime.h"

namespace seqlink::detail {
namespace {

// Each client can know another predecessor. The limit keeps a client from resetting a server's sessions
// without end.
constexpr int kMaxClientAdvanceCount = 3;

bool is_client_instance(std::string_view peer_name) { return get_certificate_name(peer_name) != peer_name; }

}  // namespace

Incarnation Runtime::get_incarnation() const {
  const MutexLock lock(table_mutex_);
  return identity_.incarnation;
}

// A daemon that joins manually learns the incarnations from the map first, and consensus fences a monitor's
// peers.
Result<void> Runtime::load_peer_incarnations() {
  if (config_.is_client || config_.data_directory.empty() || config_.join_policy != JoinPolicy::first_session)
    return {};
  // The writer has a copy, because a hung write under identity_mutex_ would keep a superseded process
  // serving.
  const IncarnationFile file = [this] {
    const MutexLock identity_lock(identity_mutex_);
    return incarnation_file_;
  }();
  const auto incarnations = peer_incarnation_file_.open_file(
      file.get_directory(), [file](const std::filesystem::path& path, std::string contents) {
        return file.write_contents(path, std::move(contents));
      });
  SEQLINK_RETURN_IF_ERROR(incarnations);
  for (const auto& [name, incarnation] : *incarnations) update_peer(name, {.incarnation = incarnation});
  return {};
}

bool Runtime::may_connect_to(std::string_view peer_name) const {
  if (is_incarnation_ended_) return false;
  return has_joined_ || config_.join_policy == JoinPolicy::first_session ||
         peer_name.starts_with(config_.peer_prefix_before_join);
}

// If a new client's session counted as the join, a server that has lost its incarnation would permanently be
// refused by the clients that remember it, and cannot tell its predecessor's start time.
void Runtime::handle_session_opened(std::string_view peer_name) {
  has_had_session_ = true;
  if (config_.join_policy == JoinPolicy::first_session && !is_client_instance(peer_name)) has_joined_ = true;
}

void Runtime::mark_joined() {
  const MutexLock lock(table_mutex_);
  if (has_joined_.exchange(true) || is_incarnation_ended_) return;
  connector_->set_joined(true);
  for (const auto& [name, link] : links_) link->set_may_connect(true);
}

Result<Incarnation> Runtime::advance_incarnation(Incarnation floor, bool keeps_unopened_sessions) {
  const MutexLock identity_lock(identity_mutex_);
  return take_incarnation(floor, keeps_unopened_sessions);
}

// Without identity_mutex_, which a write to a hung disk may hold.
void Runtime::end_incarnation() {
  const MutexLock lock(table_mutex_);
  if (is_superseded_ || std::exchange(is_incarnation_ended_, true)) return;
  connector_->set_joined(false);
  for (const auto& [name, link] : links_) {
    link->set_may_connect(false);
    link->change_identity(std::nullopt, ResetReason::incarnation_changed);
  }
  // The links restart, so that on_reset can open the next sessions. Those wait for the next incarnation.
  for (const auto& [name, link] : links_) link->change_identity(identity_, ResetReason::incarnation_changed);
}

Result<Incarnation> Runtime::take_incarnation(Incarnation floor, bool keeps_unopened_sessions) {
  if (const MutexLock lock(table_mutex_); is_shutting_down_) {
    return make_error(ErrorCode::shutting_down, "the messenger has shut down");
  }
  auto incarnation = incarnation_file_.take_incarnation(floor);
  SEQLINK_RETURN_IF_ERROR(incarnation);
  apply_identity(session::Identity{*incarnation, draw_random_number()}, ResetReason::incarnation_changed,
                 keeps_unopened_sessions);
  get_first_shard().schedule_task({}, [this, taken = *incarnation] {
    if (handlers_.on_incarnation_change) handlers_.on_incarnation_change(taken);
  });
  return incarnation;
}

void Runtime::apply_identity(std::optional<session::Identity> identity, ResetReason reason,
                             bool keeps_unopened_sessions) {
  const MutexLock lock(table_mutex_);
  // Every link stops before any restarts, so that the process never acts as two incarnations at once. A link
  // that may not connect acts as none.
  for (const auto& [name, link] : links_) {
    if (!(keeps_unopened_sessions || (identity && is_incarnation_ended_)) || may_connect_to(name))
      link->change_identity(std::nullopt, reason);
  }
  is_superseded_ = !identity;
  if (!identity) return;
  identity_ = *identity;
  has_joined_ = false;
  is_incarnation_ended_ = false;
  connector_->set_joined(may_connect_to_any_peer());
  for (const auto& [name, link] : links_) {
    link->set_may_connect(may_connect_to(name));
    link->change_identity(identity, reason);
  }
}

bool Runtime::may_supersede(std::string_view reporter_name,
                            std::optional<TimePoint> reported_start_time) const {
  const PeerRole role = get_peer_role(reporter_name);
  const bool is_client = is_client_instance(reporter_name);
  if (role == PeerRole::monitor && !is_client) return true;
  if (config_.supersede_policy == SupersedePolicy::monitors ||
      get_peer_role(config_.name) == PeerRole::monitor)
    return false;
  if (!is_client || !reported_start_time) return !has_joined_ || (role == PeerRole::daemon && !is_client);
  // A process that has been in service must not continue above its successor.
  if (*reported_start_time >= start_time_) return !has_joined_ && !has_had_session_;
  return !has_joined_ ||
         (config_.join_policy == JoinPolicy::first_session && client_advance_count_ < kMaxClientAdvanceCount);
}

void Runtime::handle_superseded(std::string_view reporter_name, Incarnation own, Incarnation reported,
                                std::optional<TimePoint> reported_start_time) {
  const bool is_in_range = reported < get_max_incarnation();
  if (!is_in_range || !may_supersede(reporter_name, reported_start_time)) {
    SEQLINK_LOG(warning, "{}: ignoring incarnation {} of this name, reported by {}: {}", config_.name,
                reported.value, reporter_name,
                is_in_range ? "that peer may not supersede this process" : "it exceeds the maximum");
    return;
  }
  // A report that the worker cannot take now is repeated at the next handshake with that peer.
  std::ignore = disk_worker_.submit_job(
      [=, this, is_client = is_client_instance(reporter_name)] {
        replace_superseded_identity(own, reported, is_client);
      },
      transport::HandshakeWorkers::kWaitingJobsPerThread);
}

void Runtime::replace_superseded_identity(Incarnation own, Incarnation reported, bool is_reported_by_client) {
  const MutexLock identity_lock(identity_mutex_);
  if (const MutexLock lock(table_mutex_);
      is_shutting_down_ || is_superseded_ || is_incarnation_ended_ || own != identity_.incarnation) {
    return;
  }
  const bool has_joined = has_joined_;
  const bool should_continue = !has_joined || is_reported_by_client;
  SEQLINK_LOG(warning, "{}: incarnation {} is superseded by {}{}", config_.name, own.value, reported.value,
              should_continue ? "; continuing with a higher one" : "");
  if (should_continue) {
    client_advance_count_ += has_joined ? 1 : 0;
    const auto incarnation = take_incarnation(reported);
    if (incarnation) return;
    SEQLINK_LOG(error, "{}: {}", config_.name, incarnation.error().message);
    if (has_joined) return;  // No client may stop a server.
  }
  apply_identity(std::nullopt, ResetReason::superseded);
  if (const auto stored = incarnation_file_.store_incarnation(reported); !stored) {
    SEQLINK_LOG(error, "{}: {}", config_.name, stored.error().message);
  }
  get_first_shard().schedule_task({}, [this, reported] {
    if (handlers_.on_superseded) handlers_.on_superseded(reported);
  });
}

}  // namespace seqlink::detail
