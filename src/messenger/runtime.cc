#include "messenger/runtime.h"

#include <sys/random.h>

#include <algorithm>

#include "common/allocation.h"
#include "common/incarnation.h"
#include "common/log.h"
#include "common/payload_memory.h"
#include "messenger/shutdown_wait.h"
#include "wire/fence_refusal.h"

namespace seqlink::detail {
namespace {

// For a write of the incarnation file that is in progress.
constexpr Duration kShutdownWriteTimeout = std::chrono::seconds(2);

void apply_peer_info(PeerLink& link, const PeerInfo& info, TimePoint learned_at) {
  if (info.incarnation.value != 0) {
    // A process that continues has ended its session first. A new one would refuse a resumption.
    const auto status = link.get_status(nullptr, /*include_round_trip_time=*/false);
    if (status && status->connection.connection_count > 0 && info.incarnation > status->peer_incarnation)
      link.get_runtime().get_connector().get_authenticator().erase_peer_secrets(link.get_name());
    link.update_peer([&](session::Peer& peer) {
      peer.observe_incarnation(info.incarnation, info.is_retired, learned_at);
    });
  }
  if (info.address) link.set_address(*info.address);
}

// `name` must be the certificate's name, or that name with a client's instance suffix.
bool is_proved_name(std::string_view name, std::string_view certificate_name) {
  if (get_certificate_name(name) != certificate_name) return false;
  return name == certificate_name || validate_name(name.substr(certificate_name.size() + 1));
}

}  // namespace

std::uint64_t draw_random_number() {
  std::uint64_t number = 0;
  while (number == 0) {
    const int status = ::getentropy(&number, sizeof(number));
    SEQLINK_ASSERT(status == 0, "errno {}", errno);
  }
  return number;
}

Runtime::Runtime(MessengerConfig config, Handlers handlers)
    : config_(std::move(config)), handlers_(std::move(handlers)) {
  groups_.push_back(std::make_unique<PeerGroupState>(config_, PeerGroup{}, 0, start_time_));
  for (const PeerGroup& group : config_.peer_groups)
    groups_.push_back(std::make_unique<PeerGroupState>(config_, group, groups_.size(), start_time_));
  for (const auto& [name, address] : config_.peer_addresses) update_peer(name, {.address = address});
}

// It initializes the guarded members before any other thread can use the runtime.
Result<void> Runtime::start_threads(Messenger& messenger) ABSL_NO_THREAD_SAFETY_ANALYSIS {
  messenger_ = &messenger;
  auto authenticator = transport::Authenticator::create(config_.name, config_.credentials, config_.security,
                                                        config_.is_client);
  SEQLINK_RETURN_IF_ERROR(authenticator);
  auto file = IncarnationFile::open(config_.is_client ? std::filesystem::path() : config_.data_directory);
  SEQLINK_RETURN_IF_ERROR(file);
  incarnation_file_ = std::move(*file);
  const auto incarnation = incarnation_file_.take_incarnation({});
  SEQLINK_RETURN_IF_ERROR(incarnation);
  identity_ = {*incarnation, draw_random_number()};
  incarnation_file_.set_write_deadline(write_deadline_);

  while (shards_.size() < groups_.size() * config_.dispatch_threads) SEQLINK_RETURN_IF_ERROR(add_shard());
  auto poller = transport::Poller::create();
  SEQLINK_RETURN_IF_ERROR(poller);
  transport::Connector::Callbacks callbacks{
      .on_dialed = std::bind_front(&Runtime::handle_dialed, this),
      .on_dial_failed = std::bind_front(&Runtime::handle_dial_failure, this),
      .on_accepted = [this](transport::EstablishedConnection established) {
        const std::string name = established.certificate_name;
        if (auto result = handle_accepted(std::move(established)); !result)
          report_protocol_error(name, result.error());
      }};
  connector_ = std::make_unique<transport::Connector>(std::move(*poller), std::move(*authenticator), config_,
                                                      std::move(callbacks));
  connector_->set_joined(may_connect_to_any_peer());
  if (!config_.is_client) {
    auto address = connector_->replace_listener(config_.listen_address);
    SEQLINK_RETURN_IF_ERROR(address);
    listen_port_ = address->port;
  }
  SEQLINK_RETURN_IF_ERROR(load_peer_incarnations());
  run_maintenance();
  if (handlers_.on_start) handlers_.on_start(messenger);
  // The threads of a peer group start with their first link.
  for (std::size_t index = 0; index < config_.dispatch_threads && !config_.application_loops; ++index)
    SEQLINK_RETURN_IF_ERROR(shards_[index].threads->start_threads());
  return connector_->start_thread();
}

Result<void> Runtime::add_shard() {
  const std::size_t group_index = shards_.size() / config_.dispatch_threads;
  auto poller = transport::Poller::create();
  SEQLINK_RETURN_IF_ERROR(poller);
  DrivenShard added;
  added.shard =
      std::make_unique<Shard>(shards_.size() % config_.dispatch_threads, std::move(*poller), handlers_,
                              config_, groups_[group_index]->peer_settings, probe_results_);
  if (config_.application_loops && group_index == 0) {
    added.application_driver = std::make_unique<ApplicationDriver>(*added.shard, application_shutdown_);
  } else {
    auto stall_timer = StallTimer::create_descriptor();
    SEQLINK_RETURN_IF_ERROR(stall_timer);
    added.threads =
        std::make_unique<ShardThreads>(*added.shard, std::move(*stall_timer), config_,
                                       group_index == 0 ? config_.busy_poll_time : Duration::zero());
  }
  shards_.push_back(std::move(added));
  return {};
}

void Runtime::run_maintenance() {
  report_allocation_failures();
  resume_log();
  release_owner_.resume_queues();
  resolver_.resume_lookups();
  {
    const MutexLock lock(table_mutex_);
    std::erase_if(removed_links_, [](const auto& link) { return link.expired(); });
  }
  connector_->resume_thread();
  const TimePoint now = Clock::now();
  const TimePoint next_time = release_idle_payload_memory(now);
  // A shorter delay separates two batches of one release.
  const TaskTiming timing =
      next_time - now > session::kMaxTickInterval ? TaskTiming::deferrable : TaskTiming::exact;
  get_first_shard().schedule_task(next_time, [this] { run_maintenance(); }, timing);
}

TaskHandle Runtime::schedule_task(Shard& shard, TimePoint time, Task task) {
  const TaskKey key = shard.schedule_task(time, std::move(task));
  TaskHandle handle;
  handle.runtime_ = weak_from_this();
  handle.shard_ = &shard;
  handle.time_ = key.time;
  handle.id_ = key.id;
  return handle;
}

bool Runtime::has_shard(const Shard& shard) const {
  return std::ranges::any_of(shards_, [&](const auto& entry) { return entry.shard.get() == &shard; });
}

bool Runtime::shutdown() {
  // Before the stop, so that of this caller and an on_reset that it causes, this one waits.
  const ShutdownWait wait(*this);
  map_epoch_source_.stop_following();
  resolver_.stop_resolving();
  {
    const MutexLock lock(table_mutex_);
    if (!std::exchange(is_shutting_down_, true)) {
      write_deadline_ = Clock::now() + kShutdownWriteTimeout;
      for (const auto& [name, link] : links_) link->begin_shutdown();
    }
  }
  for (const DrivenShard& entry : shards_) entry.shard->request_stop();
  if (wait.would_deadlock()) return false;
  finish_shutdown();
  release_owner_.close_queue();
  if (!skips_release_wait_) release_owner_.flush_queues();
  return true;
}

void Runtime::finish_shutdown() {
  // A thread finishes its own shards before it waits for others, whose threads may be in this function too.
  for (const auto finish : {&ApplicationDriver::try_finish_shard, &ApplicationDriver::finish_shard}) {
    for (const DrivenShard& entry : shards_) {
      if (entry.application_driver) std::invoke(finish, *entry.application_driver);
    }
  }

  const MutexLock shutdown_lock(shutdown_mutex_);
  if (connector_) connector_->stop_thread();
  disk_worker_.stop_threads();
  peer_incarnation_file_.close_file();
  for (const DrivenShard& entry : shards_) {
    if (entry.threads) entry.threads->join_threads();
  }
  // Only now, because a shard that runs can queue a link on another one.
  for (const DrivenShard& entry : shards_) entry.shard->release_resources();
  handlers_ = {};
  release_free_payload_memory();
  const MutexLock identity_lock(identity_mutex_);
  incarnation_file_.unlock_directory();
  const MutexLock lock(table_mutex_);
  links_snapshot_.reset();
  for (const auto& [name, link] : std::exchange(links_, {})) link->add_metrics(removed_link_metrics_);
}

std::shared_ptr<PeerLink> Runtime::find_link(std::string_view peer_name) const {
  const auto found = links_.find(peer_name);
  return found != links_.end() ? found->second : nullptr;
}

PeerGroupState& Runtime::get_group(std::string_view peer_name) const {
  const auto found = std::find_if(groups_.begin() + 1, groups_.end(), [&](const auto& state) {
    return !state->group.contains_peer || state->group.contains_peer(peer_name);
  });
  return found != groups_.end() ? **found : *groups_.front();
}

Result<std::shared_ptr<PeerLink>> Runtime::create_link(std::string_view peer_name) {
  PeerGroupState& group = get_group(peer_name);
  const std::size_t index =
      config_.choose_shard ? config_.choose_shard(peer_name) : group.created_link_count++;
  const DrivenShard& owner = shards_[group.first_shard_index + index % config_.dispatch_threads];
  if (group.first_shard_index != 0) SEQLINK_RETURN_IF_ERROR(owner.threads->start_threads());
  auto link = std::make_shared<PeerLink>(shared_from_this(), *owner.shard, std::string(peer_name), identity_);
  if (const auto listed = look_up_peer(peer_name)) {
    apply_peer_info(*link, listed->info, Clock::now());
    link->set_available(listed->is_available);
  }
  const auto entry = address_book_.find(peer_name);
  if (entry != address_book_.end())
    apply_peer_info(*link, entry->second, entry->second.incarnation_learned_at);
  link->set_may_connect(may_connect_to(peer_name));
  owner.shard->get_link_table().add_link(link);
  links_.emplace(peer_name, link);
  links_snapshot_.reset();
  ++group.link_count;
  if (entry != address_book_.end()) address_book_.erase(entry);
  return link;
}

void Runtime::remove_link(const std::shared_ptr<PeerLink>& link) {
  const MutexLock lock(table_mutex_);
  // handle_accepted holds the table's mutex while it adds a connection, so this check is final.
  if (!link->inspect_peer(std::mem_fn(&session::Peer::is_removable))) return;
  link->add_metrics(removed_link_metrics_);
  link->get_shard().get_link_table().remove_link(link.get());
  links_snapshot_.reset();
  links_.erase(link->get_name());
  removed_links_.push_back(link);
  PeerGroupState& group = get_group(link->get_name());
  if (group.tenants.remove_client(link->get_name())) --group.link_count;
}

std::shared_ptr<const Shard::Links> Runtime::get_links() const {
  const MutexLock lock(table_mutex_);
  return get_links_snapshot();
}

const std::shared_ptr<const Shard::Links>& Runtime::get_links_snapshot() const {
  if (!links_snapshot_) {
    Shard::Links links;
    links.reserve(links_.size());
    for (const auto& [name, link] : links_) links.push_back(link);
    links_snapshot_ = std::make_shared<const Shard::Links>(std::move(links));
  }
  return links_snapshot_;
}

Result<Session> Runtime::open_session(std::string_view peer_name) {
  const auto make_open_error = [&](ErrorCode code, std::string_view cause) {
    return make_error(code, fmt::format("open_session \"{:.100}\": {}", peer_name, cause));
  };
  const MutexLock lock(table_mutex_);
  if (is_shutting_down_) return make_open_error(ErrorCode::shutting_down, "the messenger has shut down");
  std::shared_ptr<PeerLink> link = find_link(peer_name);
  if (!link) {
    SEQLINK_RETURN_IF_ERROR(validate_name(get_certificate_name(peer_name)));
    if (peer_name == config_.name && !config_.is_client) {
      return make_open_error(ErrorCode::invalid_argument, "that is the name of this process");
    }
    if (!is_superseded_ && get_certificate_name(peer_name) == peer_name) {
      auto created_link = create_link(peer_name);
      SEQLINK_RETURN_IF_ERROR(created_link);
      link = std::move(*created_link);
    }
  }
  std::shared_ptr<session::SessionState> session;
  if (link) link->update_peer([&](session::Peer& peer) { session = peer.open_session(Clock::now()); });
  if (session) return Session(std::static_pointer_cast<SessionHandle>(std::move(session)));
  if (is_superseded_) return make_open_error(ErrorCode::unavailable, "this process is superseded");
  return make_open_error(ErrorCode::not_found, "the client instance has no session");
}

void Runtime::set_peer_lookup(PeerDirectory::Lookup lookup) {
  const MutexLock lock(table_mutex_);
  peer_lookup_ = std::move(lookup);
}

std::optional<PeerDirectory::Entry> Runtime::look_up_peer(std::string_view peer_name) const {
  auto entry = peer_lookup_ && !is_shutting_down_ ? peer_lookup_(peer_name) : std::nullopt;
  if (entry && entry->info.incarnation > get_max_incarnation()) entry.reset();
  return entry;
}

bool Runtime::is_in_directory(std::string_view peer_name, const PeerInfo& info) const {
  if (address_book_.contains(peer_name)) return false;
  const std::optional<PeerDirectory::Entry> entry = look_up_peer(peer_name);
  return entry && entry->info == info;
}

Incarnation Runtime::get_known_incarnation(std::string_view peer_name) const {
  const MutexLock lock(table_mutex_);
  if (const auto link = find_link(peer_name))
    return link->inspect_peer(std::mem_fn(&session::Peer::get_known_incarnation));
  const auto entry = address_book_.find(peer_name);
  return entry != address_book_.end()
             ? entry->second.incarnation
             : look_up_peer(peer_name).value_or(PeerDirectory::Entry()).info.incarnation;
}

void Runtime::update_peer(std::string_view peer_name, const PeerInfo& info) {
  if (info.incarnation > get_max_incarnation()) {
    SEQLINK_LOG(warning, "{}: ignoring update_peer for {:.100}: incarnation {} exceeds the maximum",
                config_.name, peer_name, info.incarnation.value);
    return;
  }
  const MutexLock lock(peer_update_mutex_);
  {
    // Most changes of the map are about other daemons' peers.
    const MutexLock table_lock(table_mutex_);
    if (!links_.contains(peer_name) && is_in_directory(peer_name, info)) return;
  }
  if (info.incarnation.value != 0 && info.incarnation < get_known_incarnation(peer_name)) return;
  PeerInfo resolved = info;
  if (info.address && resolver_.set_peer_address(std::string(peer_name), *info.address))
    resolved.address.reset();
  update_resolved_peer(peer_name, resolved);
}

void Runtime::update_resolved_peer(std::string_view peer_name, const PeerInfo& info) {
  const MutexLock lock(table_mutex_);
  if (is_shutting_down_) return;
  if (const auto link = find_link(peer_name)) {
    apply_peer_info(*link, info, Clock::now());
    return;
  }
  if (is_in_directory(peer_name, info)) return;
  AddressBookEntry& entry = address_book_[std::string(peer_name)];
  if (info.address) entry.address = info.address;
  if (std::tie(info.incarnation, info.is_retired) > std::tie(entry.incarnation, entry.is_retired)) {
    entry.incarnation = info.incarnation;
    entry.is_retired = info.is_retired;
    entry.incarnation_learned_at = Clock::now();
  }
}

void Runtime::set_closely_observed(std::string_view peer_name, bool is_observed) {
  const MutexLock lock(table_mutex_);
  if (const auto link = find_link(peer_name))
    link->update_peer([&](session::Peer& peer) { peer.set_closely_observed(is_observed); });
}

void Runtime::set_peer_available(std::string_view peer_name, bool is_available) {
  const MutexLock lock(table_mutex_);
  const auto link = find_link(peer_name);
  if (!link || link->is_available() == is_available) return;
  link->set_available(is_available);
  if (is_available) return;
  for (const DrivenShard& entry : shards_) entry.shard->get_call_groups().handle_verdict();
}

void Runtime::probe_peer(std::string_view peer_name) {
  const MutexLock lock(table_mutex_);
  if (const auto link = find_link(peer_name))
    link->update_peer([](session::Peer& peer) { peer.start_probe(Clock::now()); });
}

Result<Address> Runtime::rebind(std::uint16_t port) {
  if (config_.is_client) return make_error(ErrorCode::invalid_argument, "rebind: a client does not listen");
  const MutexLock lock(table_mutex_);
  auto address = connector_->replace_listener({config_.listen_address.ip, port});
  SEQLINK_RETURN_IF_ERROR(address);
  listen_port_ = address->port;
  for (const auto& [name, link] : links_) link->handle_rebind();
  return address;
}

void Runtime::handle_dialed(transport::EstablishedConnection established) {
  std::shared_ptr<PeerLink> link;
  {
    const MutexLock lock(table_mutex_);
    link = find_link(established.certificate_name);
  }
  if (link) link->add_dialed_connection(std::move(established));
}

void Runtime::handle_dial_failure(const std::string& peer_name, const Error& error) {
  resolver_.handle_dial_failure(peer_name);
  const MutexLock lock(table_mutex_);
  if (const auto link = find_link(peer_name)) {
    link->update_peer([&](session::Peer& peer) { peer.handle_dial_failure(error); });
  }
}

Result<void> Runtime::handle_accepted(transport::EstablishedConnection established) {
  const std::vector<std::byte> record = std::move(established.first_frames);
  wire::Bytes frames = record;
  const auto frame = wire::decode_frame(frames);
  SEQLINK_RETURN_IF_ERROR(frame);
  const auto* identify = std::get_if<wire::Identify>(&*frame);
  if (identify == nullptr) return make_error(ErrorCode::protocol_error, "the first frame is not IDENTIFY");
  if (!is_proved_name(identify->name, established.certificate_name) || identify->name == config_.name) {
    return make_error(ErrorCode::protocol_error,
                      fmt::format("it may not use the name \"{:.100}\"", identify->name));
  }
  std::string limit_description;
  bool is_group_full = false;  // A tenant at its own limit is no shortage of the process.
  {
    const MutexLock lock(table_mutex_);
    if (is_shutting_down_ || is_superseded_ || !may_connect_to(identify->name)) return {};
    if (is_blocklisted(identify->name)) {
      // The blocklist changes first, and under the table's mutex, so it is at least of this epoch.
      const MapEpoch map_epoch = map_epoch_source_.get_received_epoch();
      established.connection->send_record(
          [&](wire::FrameWriter& writer) { wire::write_fence_refusal(writer, map_epoch); });
      return {};
    }
    PeerAdmission admission = admit_peer(identify->name);
    const Result<std::shared_ptr<PeerLink>>& link = admission.link;
    limit_description = std::move(admission.limit_description);
    is_group_full = admission.refusal != wire::Close::Cause::tenant_limit;
    SEQLINK_RETURN_IF_ERROR(link);
    if (*link) {
      (*link)->add_accepted_connection(std::move(established), *identify, frames);
    } else {
      established.connection->send_record(
          [&](wire::FrameWriter& writer) { writer.write_frame(wire::Close{admission.refusal}); });
    }
  }
  if (limit_description.empty()) return {};
  SEQLINK_LOG(warning, "{}: {}", config_.name, limit_description);
  if (const auto& on_peer_limit = get_group(identify->name).group.on_peer_limit;
      on_peer_limit && is_group_full)
    on_peer_limit(std::move(limit_description));
  return {};
}

void Runtime::report_protocol_error(std::string_view peer_name, const Error& error) {
  ++protocol_error_count_;
  SEQLINK_LOG(warning, "{}: protocol error from {}: {}", config_.name, peer_name, error.message);
}

std::vector<SlowCall> Runtime::list_slow_calls() const {
  std::vector<SlowCall> calls;
  const TimePoint now = Clock::now();
  for (const auto links = get_links(); const auto& link : *links) {
    if (auto call =
            link->inspect_peer([&](const session::Peer& peer) { return peer.find_waiting_slow_call(now); }))
      calls.push_back(std::move(*call));
  }
  std::ranges::sort(calls, {}, &SlowCall::start_time);
  calls.resize(std::min(calls.size(), kMaxSlowCallCount));
  for (const auto& group : groups_)
    std::ranges::move(group->peer_settings.slow_calls->list_calls(), std::back_inserter(calls));
  std::ranges::sort(calls, {}, &SlowCall::start_time);
  return calls;
}

MessengerMetrics Runtime::get_metrics() const {
  const MutexLock lock(table_mutex_);
  MessengerMetrics metrics = removed_link_metrics_;
  for (const auto& group : groups_)
    metrics.slow_call_count += group->peer_settings.slow_calls->get_call_count();
  for (const auto links = get_links_snapshot(); const auto& link : *links) link->add_metrics(metrics);
  connector_->add_metrics(metrics);
  metrics.protocol_errors += protocol_error_count_;
  metrics.accept_errors += refused_peer_count_;
  for (const auto& group : groups_) {
    metrics.tenant_refusal_count += group->peer_settings.tenants->get_refusal_count();
    metrics.send_queue_bytes += group->send_budget.get_used_bytes();
    metrics.deferred_bytes += group->send_budget.get_deferred_bytes();
    metrics.peak_send_queue_bytes += group->send_budget.get_peak_bytes();
    metrics.inbox_bytes += group->inbox_budget.get_used_bytes();
    metrics.peak_inbox_bytes += group->inbox_budget.get_peak_bytes();
  }
  for (const DrivenShard& entry : shards_) entry.shard->get_call_groups().add_metrics(metrics);
  add_thread_metrics(metrics);
  return metrics;
}

void Runtime::add_thread_metrics(MessengerMetrics& metrics) const {
  for (const DrivenShard& entry : shards_) {
    const Shard& shard = *entry.shard;
    metrics.dispatch_stall = std::max(metrics.dispatch_stall, shard.get_dispatch_stall(Clock::now()));
    metrics.last_pause_end = std::max(metrics.last_pause_end, shard.get_last_pause_end());
    metrics.last_cpu_shortage_end =
        std::max(metrics.last_cpu_shortage_end, shard.get_last_cpu_shortage_end());
  }
}

}  // namespace seqlink::detail
