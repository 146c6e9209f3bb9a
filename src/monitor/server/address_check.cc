#include "monitor/server/address_check.h"

#include <algorithm>
#include <mutex>
#include <thread>

#include "client/protocol.h"
#include "common/address.h"
#include "common/log.h"
#include "common/result.h"
#include "map/timing.h"
#include "seqlink/messenger.h"
#include "transport/connect_repeater.h"

namespace seqlink::monitor {
namespace {

constexpr Duration kTimeout = std::chrono::seconds(3);
constexpr Duration kPollInterval = std::chrono::milliseconds(10);

auto create_client(const ServerConfig& config, std::map<std::string, Address> addresses,
                   std::function<void(Delivery&)> on_message) {
  MessengerConfig client_config = config.process.messenger;
  client_config.is_client = true;
  client_config.data_directory.clear();
  client_config.dispatch_threads = 1;
  client_config.peer_addresses = std::move(addresses);
  return Messenger::create(std::move(client_config), {.on_message = std::move(on_message)});
}

}  // namespace

Result<void> check_monitor_address(const ServerConfig& config, const std::string& monitor_name,
                                   const std::string& address) {
  const Result<Address> parsed = parse_host_port(address);
  SEQLINK_RETURN_IF_ERROR(parsed);
  const auto messenger = create_client(config, {{monitor_name, *parsed}}, [](Delivery&) {});
  SEQLINK_RETURN_IF_ERROR(messenger);
  const Result<Session> session = (*messenger)->open_session(monitor_name);
  SEQLINK_RETURN_IF_ERROR(session);
  for (const TimePoint deadline = Clock::now() + kTimeout;; std::this_thread::sleep_for(kPollInterval)) {
    const SessionStatus status = session->get_status();
    if (status.connection.state == ConnectionState::connected) return {};
    if (!status.last_connection_error.empty())
      return make_error(ErrorCode::unavailable, status.last_connection_error);
    if (Clock::now() >= deadline) return make_error(ErrorCode::timed_out, address + ": no answer");
  }
}

std::vector<MemberAnswer> fetch_revoked_keys(const ServerConfig& config,
                                             const std::map<std::string, std::string>& addresses) {
  constexpr Duration kAnswerTimeout = std::chrono::seconds(2);
  std::map<std::string, Address> parsed_addresses;
  for (const auto& [name, address] : addresses) {
    if (const Result<Address> parsed = parse_host_port(address)) parsed_addresses[name] = *parsed;
  }
  std::mutex mutex;
  std::vector<MemberAnswer> answers;
  const auto has_answered = [&](const std::string& name) {
    const std::lock_guard lock(mutex);
    return std::ranges::count(answers, name, &MemberAnswer::name) > 0;
  };
  // A monitor sends its directory to each new client.
  const auto handle_directory = [&](Delivery& delivery) {
    const std::string& name = delivery.session.get_peer_name();
    client::proto::Directory directory;
    if (has_answered(name) ||
        !client::decode_message(delivery.message, client::MessageType::directory, directory) ||
        directory.cluster_id() != config.node.cluster_id)
      return;
    const std::lock_guard lock(mutex);
    answers.push_back({name,
                       delivery.session.get_peer_key_fingerprints(),
                       {directory.revoked_keys().begin(), directory.revoked_keys().end()}});
  };
  const auto messenger = create_client(config, parsed_addresses, handle_directory);
  if (!messenger) {
    SEQLINK_LOG(warning, "cannot ask the other monitors for revoked keys: {}", messenger.error().message);
    return {};
  }
  std::vector<Session> sessions;
  for (const auto& [name, address] : parsed_addresses) {
    if (Result<Session> session = (*messenger)->open_session(name)) sessions.push_back(std::move(*session));
  }
  for (const TimePoint deadline = Clock::now() + kAnswerTimeout;
       !sessions.empty() && Clock::now() < deadline;) {
    std::this_thread::sleep_for(kPollInterval);
    std::erase_if(sessions, [&](const Session& session) {
      return has_answered(session.get_peer_name()) || !session.get_status().last_connection_error.empty();
    });
  }
  (*messenger)->shutdown();
  return answers;
}

Result<void> check_port(const Address& address) {
  const Result<FileDescriptor> socket = transport::start_connect("0.0.0.0", address);
  SEQLINK_RETURN_IF_ERROR(socket);
  const TimePoint deadline = Clock::now() + map::kCrashReportTime;
  transport::ConnectRepeater repeater(socket->get(), address, kInitialRoundTripTime, Clock::now());
  while (!repeater.poll_connect(Clock::now())) {
    if (Clock::now() >= deadline) return make_error(ErrorCode::timed_out, to_string(address) + ": no answer");
    std::this_thread::sleep_for(kPollInterval);
  }
  return transport::get_connect_result(socket->get());
}

}  // namespace seqlink::monitor
