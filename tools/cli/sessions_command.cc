// seqlink sessions NAME
#include <fmt/core.h>

#include <algorithm>
#include <future>
#include <mutex>
#include <tuple>

#include "cli/client_command.h"
#include "common/result.h"
#include "config/config_loader.h"
#include "map/session_query.h"

namespace seqlink::cli {
namespace {

using map::proto::SessionReport;
using map::proto::SessionRow;

constexpr std::uint32_t kReportVersion = 1;

Result<SessionReport> query_daemon(const ClientContext& context, const DaemonInfo& daemon) {
  std::promise<Payload> reply;
  std::once_flag first_reply;
  MessengerConfig config = context.config.messenger;
  config.peer_addresses = {{daemon.name, daemon.address}};
  const auto messenger =
      Messenger::create(config, {.on_message = [&](Delivery& delivery) {
                          if (!map::is_session_query_message(delivery.message)) return;
                          std::call_once(first_reply, [&] { reply.set_value(delivery.message.payload); });
                        }});
  SEQLINK_RETURN_IF_ERROR(messenger);
  const auto session = (*messenger)->open_session(daemon.name);
  SEQLINK_RETURN_IF_ERROR(session);
  auto future = reply.get_future();
  if (!session->send(map::make_session_query_message()) ||
      future.wait_for(context.timeout) != std::future_status::ready) {
    const SessionStatus status = session->get_status();
    const std::string cause = status.connection.state == ConnectionState::disconnected
                                  ? "no connection: " + status.last_connection_error
                                  : "it is connected, so one of its handlers may be blocked";
    return make_error(ErrorCode::unavailable, fmt::format("{} at {} did not answer ({})", daemon.name,
                                                          to_string(daemon.address), cause));
  }
  const Payload payload = future.get();
  SessionReport report;
  if (report.ParseFromArray(payload.data(), static_cast<int>(payload.size())) &&
      report.version() == kReportVersion) {
    return report;
  }
  return make_error(
      ErrorCode::protocol_error,
      fmt::format("the reply of {} is not a session report of version {}", daemon.name, kReportVersion));
}

double to_milliseconds(std::uint64_t microseconds) { return static_cast<double>(microseconds) / 1000; }

Json to_json(const SessionRow& row) {
  return {{"peer", row.peer_name()},
          {"address", row.peer_address()},
          {"peer_incarnation", row.peer_incarnation()},
          {"state", row.connection_state()},
          {"is_paused", row.is_paused()},
          {"queued_messages", row.queued_messages()},
          {"queued_bytes", row.queued_bytes()},
          {"inbox_bytes", row.inbox_bytes()},
          {"credit_bytes", row.send_credit_bytes()},
          {"round_trip_ms", to_milliseconds(row.round_trip_us())},
          {"silence_ms", to_milliseconds(row.silence_us())},
          {"peer_stall_ms", to_milliseconds(row.peer_dispatch_stall_us())},
          {"reconnects", std::max<std::uint64_t>(row.connection_count(), 1) - 1},
          {"last_reset_reason", row.last_reset_reason()},
          {"last_connection_error", row.last_connection_error()}};
}

Report make_sessions_report(SessionReport& source) {
  auto& sessions = *source.mutable_sessions();
  // The peer to investigate comes first.
  std::ranges::stable_sort(sessions, std::greater(), [](const SessionRow& row) {
    return std::tuple(row.connection_state() != "connected", row.peer_dispatch_stall_us() / 1'000'000,
                      row.queued_bytes());
  });
  Report report{.json = {{"name", source.name()},
                         {"incarnation", source.incarnation()},
                         {"state", source.member_state()},
                         {"map_epoch", source.map_epoch()},
                         {"sessions", Json::array()},
                         {"metrics", Json::object()}}};
  for (const auto& metric : source.metrics()) report.json["metrics"][metric.name()] = metric.value();
  std::vector<std::vector<std::string>> rows{{"PEER", "STATE", "QUEUED_BYTES", "INBOX_BYTES", "CREDIT_BYTES",
                                              "RTT_MS", "SILENCE_MS", "PEER_STALL_MS", "RECONNECTS",
                                              "LAST_RESET", "LAST_ERROR"}};
  for (const SessionRow& row : sessions) {
    const Json& json = report.json["sessions"].emplace_back(to_json(row));
    rows.push_back(
        {row.peer_name(), row.connection_state() + (row.is_paused() ? ",paused" : ""),
         std::to_string(row.queued_bytes()), std::to_string(row.inbox_bytes()),
         std::to_string(row.send_credit_bytes()), fmt::format("{:.2f}", to_milliseconds(row.round_trip_us())),
         std::to_string(row.silence_us() / 1000), std::to_string(row.peer_dispatch_stall_us() / 1000),
         json["reconnects"].dump(), row.last_reset_reason().empty() ? "-" : row.last_reset_reason(),
         row.last_connection_error()});
  }
  report.text = escape_text(fmt::format("{}: {}, incarnation {}, map epoch {}, {} sessions", source.name(),
                                        source.member_state(), source.incarnation(), source.map_epoch(),
                                        sessions.size())) +
                "\n" + format_table(std::move(rows));
  return report;
}

Result<Report> run_sessions(const ClientContext& context, const std::string& name,
                            const std::string& address_text) {
  const std::string& own_name = context.config.messenger.name;
  if (config::get_role(own_name) != "admin") {
    return make_error(ErrorCode::permission_denied,
                      fmt::format("listing sessions needs an admin.* certificate, not {}", own_name));
  }
  if (config::get_role(name) != "daemon") {
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("{} is not a daemon. `seqlink status` shows the monitors", name));
  }
  DaemonInfo daemon{.name = name};
  if (address_text.empty()) {
    const auto list = context.client.list_daemons({name});
    SEQLINK_RETURN_IF_ERROR(list);
    daemon = list->daemons.at(0);
  } else {
    const auto address = parse_address(address_text);
    SEQLINK_RETURN_IF_ERROR(address);
    daemon.address = *address;
  }
  auto report = query_daemon(context, daemon);
  if (!report && daemon.state != DaemonState::up) {
    report.error().message +=
        fmt::format(". The map shows it {}, cause {}", to_string(daemon.state), to_string(daemon.cause));
  }
  SEQLINK_RETURN_IF_ERROR(report);
  return make_sessions_report(*report);
}

void add_sessions_command(CLI::App& app, int& exit_status) {
  CLI::App& command =
      *app.add_subcommand("sessions", "Show a running daemon's sessions, the slowest peer first");
  const auto name = std::make_shared<std::string>();
  const auto address = std::make_shared<std::string>();
  command.add_option("NAME", *name, "The daemon")->required();
  command.add_option("--address", *address, "The daemon's HOST:PORT, so that no quorum is needed");
  set_client_action(command, exit_status,
                    [=](const ClientContext& context) { return run_sessions(context, *name, *address); });
}

const CommandRegistration kRegistration(add_sessions_command);

}  // namespace
}  // namespace seqlink::cli
