// seqlink sessions [NAME]
#include <fmt/core.h>

#include <algorithm>
#include <tuple>

#include "cli/client_command.h"
#include "cli/peer_ranking.h"
#include "cli/session_queries.h"
#include "common/result.h"

namespace seqlink::cli {
namespace {

using map::proto::SessionReport;
using map::proto::SessionRow;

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
          {"transmit_stall_ms", to_milliseconds(row.transmit_stall_us())},
          {"delivery_stall_ms", to_milliseconds(row.delivery_stall_us())},
          {"unconfirmed_age_ms", to_milliseconds(row.unconfirmed_age_us())},
          {"probe_age_ms", to_milliseconds(row.unanswered_probe_age_us())},
          {"reconnects", std::max<std::uint64_t>(row.connection_count(), 1) - 1},
          {"last_reset_reason", row.last_reset_reason()},
          {"last_connection_error", row.last_connection_error()}};
}

Report make_sessions_report(SessionReport& source) {
  auto& sessions = *source.mutable_sessions();
  // The peer to investigate comes first.
  const auto get_rank = [](const SessionRow& row) {
    return std::tuple(std::max(get_delay_us(row), row.delivery_stall_us()) / 1'000'000,
                      row.connection_state() != "connected", row.queued_bytes());
  };
  std::ranges::sort(sessions, [&](const SessionRow& left, const SessionRow& right) {
    return get_rank(left) != get_rank(right) ? get_rank(left) > get_rank(right)
                                             : left.peer_name() < right.peer_name();
  });
  Report report{.json = {{"name", source.name()},
                         {"incarnation", source.incarnation()},
                         {"state", source.member_state()},
                         {"map_epoch", source.map_epoch()},
                         {"sessions", Json::array()},
                         {"metrics", Json::object()}}};
  for (const auto& metric : source.metrics()) report.json["metrics"][metric.name()] = metric.value();
  std::vector<std::vector<std::string>> rows{
      {"PEER", "STATE", "QUEUED_BYTES", "INBOX_BYTES", "CREDIT_BYTES", "RTT_MS", "UNCONFIRMED_MS", "PROBE_MS",
       "PEER_STALL_MS", "SEND_STALL_MS", "DELIVERY_STALL_MS", "RECONNECTS", "LAST_RESET", "LAST_ERROR"}};
  for (const SessionRow& row : sessions) {
    const Json& json = report.json["sessions"].emplace_back(to_json(row));
    rows.push_back(
        {row.peer_name(), row.connection_state() + (row.is_paused() ? ",paused" : ""),
         std::to_string(row.queued_bytes()), std::to_string(row.inbox_bytes()),
         std::to_string(row.send_credit_bytes()), fmt::format("{:.2f}", to_milliseconds(row.round_trip_us())),
         std::to_string(row.unconfirmed_age_us() / 1000),
         std::to_string(row.unanswered_probe_age_us() / 1000),
         std::to_string(row.peer_dispatch_stall_us() / 1000), std::to_string(row.transmit_stall_us() / 1000),
         std::to_string(row.delivery_stall_us() / 1000), json["reconnects"].dump(),
         row.last_reset_reason().empty() ? "-" : row.last_reset_reason(), row.last_connection_error()});
  }
  report.text = escape_text(fmt::format("{}: {}, incarnation {}, map epoch {}, {} sessions", source.name(),
                                        source.member_state(), source.incarnation(), source.map_epoch(),
                                        sessions.size())) +
                "\n" + format_table(std::move(rows));
  return report;
}

Result<Report> rank_peers(const ClientContext& context, std::size_t row_limit) {
  auto list = context.client.list_daemons();
  SEQLINK_RETURN_IF_ERROR(list);
  std::erase_if(list->daemons, [](const DaemonInfo& daemon) { return daemon.state != DaemonState::up; });
  PeerRanking ranking;
  SEQLINK_RETURN_IF_ERROR(query_daemons(context, list->daemons,
                                        [&](const DaemonInfo& daemon, const Result<SessionReport>& report) {
                                          ranking.add_report(daemon.name, report);
                                        }));
  return ranking.make_report(row_limit);
}

Result<Report> run_sessions(const ClientContext& context, const std::string& name,
                            const std::string& address_text, std::size_t row_limit) {
  SEQLINK_RETURN_IF_ERROR(check_may_query(context));
  if (name.empty()) return rank_peers(context, row_limit);
  Result<SessionReport> report = query_daemon(context, name, address_text);
  return report.map(make_sessions_report);
}

void add_sessions_command(CLI::App& app, int& exit_status) {
  CLI::App& command =
      *app.add_subcommand("sessions", "Show the slowest peers of one daemon, or of the whole cluster");
  const auto name = std::make_shared<std::string>();
  const auto address = std::make_shared<std::string>();
  const auto row_limit = std::make_shared<std::int64_t>(20);
  CLI::Option* name_option =
      command.add_option("NAME", *name, "The daemon (default: every daemon that is up)")
          ->check(make_non_empty_validator());
  command.add_option("--limit", *row_limit, "Peers in the ranking of the cluster (default: 20)")
      ->check(make_range_validator(1, 1e6))
      ->excludes(name_option);
  command.add_option("--address", *address, "The daemon's HOST:PORT, so that no quorum is needed")
      ->needs(name_option);
  set_client_action(command, exit_status, [=](const ClientContext& context) {
    return run_sessions(context, *name, *address, static_cast<std::size_t>(*row_limit));
  });
}

const CommandRegistration kRegistration(add_sessions_command);

}  // namespace
}  // namespace seqlink::cli
