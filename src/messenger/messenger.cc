#include "seqlink/messenger.h"

#include <algorithm>
#include <bit>

#include "common/allocation.h"
#include "common/client_id.h"
#include "common/deadline.h"
#include "common/fallback_memory.h"
#include "common/fork_handlers.h"
#include "common/log.h"
#include "messenger/memory_fit.h"
#include "messenger/probe_access.h"
#include "messenger/runtime.h"

namespace seqlink {
namespace {

Result<void> check_range(std::string_view parameter, std::size_t value, std::size_t minimum,
                         std::size_t maximum) {
  if (value >= minimum && value <= maximum) return {};
  return make_error(ErrorCode::invalid_argument,
                    fmt::format("{} {} is outside {} to {}", parameter, value, minimum, maximum));
}

Result<void> check_timeout(std::string_view parameter, Duration timeout) {
  if (timeout >= std::chrono::milliseconds(10)) return {};
  return make_error(ErrorCode::invalid_argument, fmt::format("{} of {} us is below 10 ms", parameter,
                                                             timeout / std::chrono::microseconds(1)));
}

Result<void> check_channel_maxima(const MessengerConfig& config) {
  const std::vector<std::size_t>& maxima = config.channel_max_message_bytes;
  SEQLINK_RETURN_IF_ERROR(check_range("channel_max_message_bytes.size()", maxima.size(), 0, kChannelCount));
  for (const std::size_t max_bytes : maxima)
    SEQLINK_RETURN_IF_ERROR(check_range("channel_max_message_bytes", max_bytes, 0, std::size_t{1} << 31));
  const std::size_t limit_bytes = std::min(config.send_queue_limit_bytes, config.inbox_limit_bytes);
  const std::size_t needed_bytes = flow::get_sufficient_limit(limit_bytes, config.max_message_bytes, maxima);
  if (needed_bytes == limit_bytes) return {};
  return make_error(ErrorCode::invalid_argument,
                    fmt::format("send_queue_limit_bytes is {} and inbox_limit_bytes is {}, but "
                                "channel_max_message_bytes needs each to be at least {}",
                                config.send_queue_limit_bytes, config.inbox_limit_bytes, needed_bytes));
}

Result<void> validate_config(const MessengerConfig& config) {
  constexpr std::size_t kMinLimitBytes = std::size_t{64} << 10;
  constexpr std::size_t kMaxLimitBytes = std::size_t{1} << 40;
  SEQLINK_RETURN_IF_ERROR(validate_name(config.name));
  for (const auto& [name, address] : config.peer_addresses) SEQLINK_RETURN_IF_ERROR(validate_name(name));
  if (!config.is_client && config.data_directory.empty()) {
    return make_error(ErrorCode::invalid_argument, "data_directory is required unless is_client is set");
  }
  SEQLINK_RETURN_IF_ERROR(check_range("dispatch_threads", config.dispatch_threads, 1, 256));
  SEQLINK_RETURN_IF_ERROR(
      check_range("send_queue_limit_bytes", config.send_queue_limit_bytes, kMinLimitBytes, kMaxLimitBytes));
  SEQLINK_RETURN_IF_ERROR(
      check_range("inbox_limit_bytes", config.inbox_limit_bytes, kMinLimitBytes, kMaxLimitBytes));
  SEQLINK_RETURN_IF_ERROR(
      check_range("max_message_bytes", config.max_message_bytes, 0, std::size_t{1} << 31));
  SEQLINK_RETURN_IF_ERROR(check_channel_maxima(config));
  SEQLINK_RETURN_IF_ERROR(check_range("max_io_threads", config.max_io_threads, 0, 64));
  SEQLINK_RETURN_IF_ERROR(check_range("max_requests_in_progress", config.max_requests_in_progress, 1,
                                      std::numeric_limits<std::uint32_t>::max()));
  for (Channel channel = 0; channel < kChannelCount; ++channel) {
    SEQLINK_RETURN_IF_ERROR(check_range(fmt::format("channel_weights[{}]", channel),
                                        config.channel_weights[channel], 1, kMaxChannelWeight));
  }
  if (!std::has_single_bit(config.payload_alignment_bytes) ||
      config.payload_alignment_bytes > kMaxPayloadAlignmentBytes) {
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("payload_alignment_bytes {} is not a power of two from 1 to {}",
                                  config.payload_alignment_bytes, kMaxPayloadAlignmentBytes));
  }
  if (config.receive_buffers.get_alignment_bytes() < config.payload_alignment_bytes) {
    return make_error(
        ErrorCode::invalid_argument,
        fmt::format("receive_buffers are aligned to {} bytes, below payload_alignment_bytes {}",
                    config.receive_buffers.get_alignment_bytes(), config.payload_alignment_bytes));
  }
  if (config.busy_poll_time < Duration::zero()) {
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("busy_poll_time of {} ns is negative", config.busy_poll_time.count()));
  }
  if (config.separate_handler_thread &&
      (config.application_loops || config.busy_poll_time > Duration::zero())) {
    return make_error(ErrorCode::invalid_argument,
                      "separate_handler_thread excludes application_loops and busy_poll_time");
  }
  SEQLINK_RETURN_IF_ERROR(check_timeout("slow_call_threshold", config.slow_call_threshold));
  if (config.target_queueing_delay != Duration::zero())
    SEQLINK_RETURN_IF_ERROR(check_timeout("target_queueing_delay", config.target_queueing_delay));
  SEQLINK_RETURN_IF_ERROR(check_timeout("handshake_timeout", config.handshake_timeout));
  SEQLINK_RETURN_IF_ERROR(check_timeout("connection_timeout", config.connection_timeout));
  return check_timeout("session_timeout", config.session_timeout);
}

bool is_in_child(const detail::Runtime& runtime) { return runtime.get_fork_detector().is_in_child(); }

}  // namespace

Result<std::unique_ptr<Messenger>> Messenger::create(MessengerConfig config, Handlers handlers) try {
  if (!restore_memory_reserve() || !can_allocate_memory()) return make_allocation_error();
  register_fork_handlers_at_first_messenger();
  std::ignore = is_log_level_enabled(LogLevel::debug);  // Creates the logger, which a FallbackScope must not.
  SEQLINK_RETURN_IF_ERROR(validate_config(config));
  SEQLINK_RETURN_IF_ERROR(detail::fit_limits_to_memory(config, detail::read_memory_limit()));
  for (Duration* timeout : {&config.handshake_timeout, &config.connection_timeout, &config.session_timeout,
                            &config.busy_poll_time, &config.target_queueing_delay})
    *timeout = clamp_timeout(*timeout);
  std::unique_ptr<Messenger> messenger(
      new Messenger(std::make_shared<detail::Runtime>(std::move(config), std::move(handlers))));
  SEQLINK_RETURN_IF_ERROR(messenger->runtime_->start_threads(*messenger));
  return messenger;
} catch (const std::bad_alloc&) {
  return make_allocation_error();
}

Messenger::Messenger(std::shared_ptr<detail::Runtime> runtime) : runtime_(std::move(runtime)) {}

Messenger::~Messenger() {
  // The threads cannot be joined in a child process, or by a handler that calls exit().
  if (is_in_child(*runtime_) || !runtime_->shutdown()) leak_object(std::move(runtime_));
}

Result<Session> Messenger::open_session(std::string_view peer_name) {
  SEQLINK_RETURN_IF_ERROR(runtime_->get_fork_detector().check_process("open_session"));
  // The monitor client and the cluster member open their sessions on dispatch threads, and need them.
  if (detail::Shard::get_current() == nullptr && !can_allocate_memory()) return make_allocation_error();
  const FallbackScope fallback_scope;
  Result<Session> session = runtime_->open_session(peer_name);
  if (!session && is_fallback_block(session.error().message.data())) return make_allocation_error();
  return session;
}

void Messenger::update_peer(std::string_view peer_name, const PeerInfo& info) {
  if (!is_in_child(*runtime_)) runtime_->update_peer(peer_name, info);
}

void Messenger::set_peer_available(std::string_view peer_name, bool is_available) {
  const FallbackScope fallback_scope;
  if (!is_in_child(*runtime_)) runtime_->set_peer_available(peer_name, is_available);
}

Result<Address> Messenger::rebind(std::uint16_t port) {
  SEQLINK_RETURN_IF_ERROR(runtime_->get_fork_detector().check_process("rebind"));
  return runtime_->rebind(port);
}

Result<Address> Messenger::add_listener(const Address& address) {
  SEQLINK_RETURN_IF_ERROR(runtime_->get_fork_detector().check_process("add_listener"));
  if (runtime_->get_config().is_client)
    return make_error(ErrorCode::invalid_argument, "add_listener: a client does not listen");
  return runtime_->get_connector().add_listener(address);
}

void Messenger::set_closely_observed(std::string_view peer_name, bool is_observed) {
  if (!is_in_child(*runtime_)) runtime_->set_closely_observed(peer_name, is_observed);
}

session::ProbeResults& detail::ProbeAccess::get_results(Messenger& messenger) {
  return messenger.runtime_->get_probe_results();
}

void detail::ProbeAccess::probe_peer(Messenger& messenger, std::string_view peer_name) {
  messenger.runtime_->probe_peer(peer_name);
}

void detail::PeerDirectory::set_lookup(Messenger& messenger, Lookup lookup) {
  messenger.runtime_->set_peer_lookup(std::move(lookup));
}

void Messenger::abort_connections() {
  if (is_in_child(*runtime_)) return;
  const auto links = runtime_->get_links();
  for (const auto& link : *links) link->abort_connection(nullptr);
}

Result<void> Messenger::replace_credentials(const Credentials& credentials) {
  SEQLINK_RETURN_IF_ERROR(runtime_->get_fork_detector().check_process("replace_credentials"));
  return runtime_->get_connector().get_authenticator().replace_credentials(credentials);
}

void Messenger::set_revoked_keys(std::set<std::string> key_fingerprints) {
  if (is_in_child(*runtime_)) return;
  runtime_->set_revoked_keys(std::move(key_fingerprints));
}

std::vector<CertificateInfo> Messenger::list_certificates() const {
  if (is_in_child(*runtime_)) return {};
  return runtime_->get_connector().get_authenticator().list_certificates();
}

std::optional<CertificateInfo> Messenger::get_peer_certificate(std::string_view peer_name) const {
  if (is_in_child(*runtime_)) return std::nullopt;
  return runtime_->get_connector().get_authenticator().get_peer_certificate(get_certificate_name(peer_name));
}

void Messenger::set_published_port(std::uint16_t port) {
  if (is_in_child(*runtime_)) return;
  runtime_->get_connector().set_published_port(port);
}

void Messenger::mark_joined() {
  if (is_in_child(*runtime_)) return;
  runtime_->mark_joined();
}

void Messenger::end_incarnation() {
  if (is_in_child(*runtime_)) return;
  runtime_->end_incarnation();
}

Result<Incarnation> Messenger::advance_incarnation(Incarnation floor, bool keeps_unopened_sessions) {
  SEQLINK_RETURN_IF_ERROR(runtime_->get_fork_detector().check_process("advance_incarnation"));
  return runtime_->advance_incarnation(floor, keeps_unopened_sessions);
}

TaskHandle Messenger::schedule_task(TimePoint time, std::function<void()> task) {
  if (is_in_child(*runtime_)) return {};
  return runtime_->schedule_task(runtime_->get_first_shard(), time, std::move(task));
}

TaskHandle Messenger::schedule_task(const Session& session, TimePoint time, std::function<void()> task) {
  const detail::PeerLink& link = *session.handle_->link;
  if (is_in_child(link.get_runtime())) return {};
  return link.get_runtime().schedule_task(link.get_shard(), time, std::move(task));
}

bool TaskHandle::cancel() const {
  const auto runtime = runtime_.lock();
  return runtime && !is_in_child(*runtime) && shard_->cancel_task({time_, id_});
}

void Messenger::shutdown() {
  if (!is_in_child(*runtime_)) std::ignore = runtime_->shutdown();
}

const std::string& Messenger::get_name() const { return runtime_->get_config().name; }

ClientId Messenger::get_client_id() const {
  const std::uint64_t number = runtime_->get_first_shard().get_peer_settings().client_number;
  return number == 0 ? ClientId() : make_client_id(get_name(), number);
}

Incarnation Messenger::get_incarnation() const {
  if (is_in_child(*runtime_)) return {};
  return runtime_->get_incarnation();
}

Address Messenger::get_listen_address() const {
  if (is_in_child(*runtime_)) return {};
  return runtime_->get_listen_address();
}

std::size_t Messenger::get_max_message_bytes(Channel channel) const {
  SEQLINK_ASSERT(channel < kChannelCount, "channel {}", channel);
  return runtime_->get_max_message_bytes(channel);
}

std::vector<SessionStatus> Messenger::list_sessions(bool include_round_trip_time) const {
  if (is_in_child(*runtime_)) return {};
  const auto links = runtime_->get_links();
  std::vector<SessionStatus> sessions;
  sessions.reserve(links->size());
  for (const auto& link : *links) {
    if (auto status = link->get_status(nullptr, include_round_trip_time))
      sessions.push_back(std::move(*status));
  }
  return sessions;
}

std::vector<SessionStatus> Messenger::list_unfinished_sessions() const {
  if (is_in_child(*runtime_)) return {};
  return runtime_->get_unfinished_sessions().list_sessions();
}

Result<void> Messenger::set_tenant_limits(TenantLimitTable table) {
  SEQLINK_RETURN_IF_ERROR(runtime_->get_fork_detector().check_process("set_tenant_limits"));
  return runtime_->set_tenant_limits(std::move(table));
}

std::vector<TenantStatus> Messenger::list_tenants() const {
  if (is_in_child(*runtime_)) return {};
  return runtime_->list_tenants();
}

std::vector<SlowCall> Messenger::list_slow_calls() const {
  if (is_in_child(*runtime_)) return {};
  return runtime_->list_slow_calls();
}

MessengerMetrics Messenger::get_metrics() const {
  if (is_in_child(*runtime_)) return {};
  MessengerMetrics metrics = runtime_->get_metrics();
  metrics.path_replacement_count = runtime_->get_bad_paths().get_replacement_count();
  metrics.bad_paths = runtime_->get_bad_paths().list_paths(Clock::now());
  return metrics;
}

MessengerMetrics Messenger::get_thread_metrics() const {
  MessengerMetrics metrics;
  if (!is_in_child(*runtime_)) runtime_->add_thread_metrics(metrics);
  return metrics;
}

}  // namespace seqlink
