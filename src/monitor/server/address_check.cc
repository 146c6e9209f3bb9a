#include "monitor/server/address_check.h"

#include <thread>

#include "common/address.h"
#include "common/result.h"
#include "map/timing.h"
#include "seqlink/messenger.h"
#include "transport/socket.h"

namespace seqlink::monitor {
namespace {

constexpr Duration kTimeout = std::chrono::seconds(3);
constexpr Duration kPollInterval = std::chrono::milliseconds(10);

}  // namespace

Result<void> check_monitor_address(const ServerConfig& config, const std::string& monitor_name,
                                   const std::string& address) {
  const Result<Address> parsed = parse_host_port(address);
  SEQLINK_RETURN_IF_ERROR(parsed);
  MessengerConfig client_config = config.process.messenger;
  client_config.is_client = true;
  client_config.data_directory.clear();
  client_config.dispatch_threads = 1;
  client_config.peer_addresses = {{monitor_name, *parsed}};
  const auto messenger = Messenger::create(std::move(client_config), {.on_message = [](Delivery&) {}});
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

Result<void> check_port(const Address& address) {
  const Result<FileDescriptor> socket = transport::start_connect("0.0.0.0", address);
  SEQLINK_RETURN_IF_ERROR(socket);
  const TimePoint deadline = Clock::now() + map::kCrashReportTime;
  while (!transport::has_connect_ended(socket->get())) {
    if (Clock::now() >= deadline) return make_error(ErrorCode::timed_out, to_string(address) + ": no answer");
    std::this_thread::sleep_for(kPollInterval);
  }
  return transport::get_connect_result(socket->get());
}

}  // namespace seqlink::monitor
