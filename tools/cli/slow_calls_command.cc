// seqlink slow-calls
#include <fmt/format.h>

#include <algorithm>

#include "cli/session_queries.h"
#include "common/result.h"
#include "map/session_query.h"
#include "seqlink/slow_call.h"

namespace seqlink::cli {
namespace {

using std::chrono::microseconds;

double to_milliseconds(Duration time) { return static_cast<double>(time / microseconds(1)) / 1000; }

SlowCall decode_times(const map::proto::SlowCallRow& row) {
  SlowCall call;
  for (int index = 0; index < std::min<int>(kCallStageCount, row.stage_times_us_size()); ++index)
    call.stage_times[index] = microseconds(row.stage_times_us(index));
  return call;
}

Report make_report(const map::proto::SlowCallReport& slow_calls, std::size_t row_limit) {
  const double threshold_ms = to_milliseconds(microseconds(slow_calls.threshold_us()));
  Report report{.json = {{"threshold_ms", threshold_ms},
                         {"slow_call_count", slow_calls.call_count()},
                         {"calls", Json::array()}}};
  std::vector<std::vector<std::string>> rows{{"AGE_S", "DIRECTION", "PEER", "CHANNEL", "RESULT", "STAGE",
                                              "TOTAL_MS", "SEND_QUEUE_MS", "PEER_MS", "INBOX_MS",
                                              "HANDLER_MS"}};
  std::vector<map::proto::SlowCallRow> calls(slow_calls.calls().begin(), slow_calls.calls().end());
  // A call that still waits is the most recent news, however early it has started.
  std::ranges::stable_partition(calls, [](const auto& row) { return row.result() != "waiting"; });
  for (const map::proto::SlowCallRow& row : std::span(calls).last(std::min(row_limit, calls.size()))) {
    const SlowCall call = decode_times(row);
    const double age_s = static_cast<double>(row.age_us()) / 1e6;
    const std::string direction = row.is_incoming() ? "from" : "to";
    const std::string stage(to_string(call.get_slowest_stage()));
    const double total_ms = to_milliseconds(call.get_total_time());
    Json& json = report.json["calls"].emplace_back(Json{{"age_s", age_s},
                                                        {"is_incoming", row.is_incoming()},
                                                        {"peer", row.peer_name()},
                                                        {"channel", row.channel()},
                                                        {"result", row.result()},
                                                        {"stage", stage},
                                                        {"total_ms", total_ms}});
    rows.push_back({fmt::format("{:.1f}", age_s), direction, row.peer_name(), std::to_string(row.channel()),
                    row.result(), stage, fmt::format("{:.0f}", total_ms)});
    for (std::size_t index = 0; index < kCallStageCount; ++index) {
      const double time_ms = to_milliseconds(call.stage_times[index]);
      json[fmt::format("{}_ms", to_string(static_cast<CallStage>(index)))] = time_ms;
      rows.back().push_back(time_ms == 0 ? "-" : fmt::format("{:.0f}", time_ms));
    }
  }
  report.text = (rows.size() > 1 ? format_table(std::move(rows)) + "\n" : "") +
                fmt::format("{} calls have ended after {} ms or more since the daemon started.\n",
                            slow_calls.call_count(), threshold_ms);
  return report;
}

void add_slow_calls_command(CLI::App& app, int& exit_status) {
  CLI::App& command =
      *app.add_subcommand("slow-calls", "Show the peer and the stage of a daemon's recent slow calls");
  const auto name = std::make_shared<std::string>();
  const auto address = std::make_shared<std::string>();
  const auto row_limit = std::make_shared<std::size_t>(40);
  command.add_option("DAEMON", *name, "The daemon")->required()->check(make_non_empty_validator());
  command.add_option("--limit", *row_limit, "Show the latest so many (default: 40)")
      ->transform(make_decimal_validator());
  command.add_option("--address", *address, "The daemon's HOST:PORT, so that no quorum is needed");
  set_client_action(command, exit_status, [=](const ClientContext& context) -> Result<Report> {
    SEQLINK_RETURN_IF_ERROR(check_may_query(context));
    const auto report = query_daemon(context, *name, *address, map::kSlowCallQueryPayload);
    SEQLINK_RETURN_IF_ERROR(report);
    return make_report(report->slow_calls(), *row_limit);
  });
}

const CommandRegistration kRegistration(add_slow_calls_command);

}  // namespace
}  // namespace seqlink::cli
