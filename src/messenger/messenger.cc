#include "seqlink/messenger.h"

#include <algorithm>

#include "messenger/runtime.h"
#include "messenger/visit_links.h"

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
  SEQLINK_RETURN_IF_ERROR(check_timeout("handshake_timeout", config.handshake_timeout));
  SEQLINK_RETURN_IF_ERROR(check_timeout("connection_timeout", config.connection_timeout));
  return check_timeout("session_timeout", config.session_timeout);
}

}  // namespace

Result<std::unique_ptr<Messenger>> Messenger::create(MessengerConfig config, Handlers handlers) {
  SEQLINK_RETURN_IF_ERROR(validate_config(config));
  config.max_message_bytes =
      std::min({config.max_message_bytes, config.send_queue_limit_bytes / 2, config.inbox_limit_bytes / 2});
  auto runtime = std::make_shared<detail::Runtime>(std::move(config), std::move(handlers));
  SEQLINK_RETURN_IF_ERROR(runtime->start_threads());
  return std::unique_ptr<Messenger>(new Messenger(std::move(runtime)));
}

Messenger::Messenger(std::shared_ptr<detail::Runtime> runtime) : runtime_(std::move(runtime)) {}

Messenger::~Messenger() { shutdown(); }

Result<Session> Messenger::open_session(std::string_view peer_name) {
  return runtime_->open_session(peer_name);
}

void Messenger::update_peer(std::string_view peer_name, const PeerInfo& info) {
  runtime_->update_peer(peer_name, info);
}

Result<Address> Messenger::rebind(std::uint16_t port) { return runtime_->rebind(port); }

void Messenger::abort_connections() {
  for (const auto& link : runtime_->get_links()) link->abort_connection(nullptr);
}

Result<void> Messenger::replace_credentials(const Credentials& credentials) {
  auto context = transport::TlsContext::create(get_name(), credentials, runtime_->get_config().security);
  SEQLINK_RETURN_IF_ERROR(context);
  runtime_->get_connector().replace_tls_context(std::move(*context));
  return {};
}

void Messenger::mark_joined() { runtime_->mark_joined(); }

Result<Incarnation> Messenger::advance_incarnation(Incarnation floor) {
  return runtime_->advance_incarnation(floor);
}

void Messenger::schedule_task(TimePoint time, std::function<void()> task) {
  runtime_->get_first_loop().schedule_task(time, std::move(task));
}

void Messenger::shutdown() { runtime_->shutdown(); }

const std::string& Messenger::get_name() const { return runtime_->get_config().name; }

Incarnation Messenger::get_incarnation() const { return runtime_->get_incarnation(); }

Address Messenger::get_listen_address() const { return runtime_->get_listen_address(); }

std::size_t Messenger::get_max_message_bytes() const { return runtime_->get_config().max_message_bytes; }

std::vector<SessionStatus> Messenger::list_sessions(bool include_round_trip_time) const {
  const auto links = runtime_->get_links();
  std::vector<SessionStatus> sessions;
  sessions.reserve(links.size());
  detail::visit_links(links, [&](const detail::PeerLink& link) {
    if (auto status = link.get_status(nullptr, include_round_trip_time))
      sessions.push_back(std::move(*status));
  });
  return sessions;
}

MessengerMetrics Messenger::get_metrics() const { return runtime_->get_metrics(); }

}  // namespace seqlink
