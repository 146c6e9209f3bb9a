// seqlink events
#include <absl/time/clock.h>
#include <fmt/format.h>

#include <algorithm>

#include "cli/client_command.h"

namespace seqlink::cli {
namespace {

constexpr std::size_t kMaxPrintedSubjectCount = 3;

struct EventArguments {
  std::string since;
  std::string kind;
  EventFilter filter;
};

// Takes an age, such as 90m, or a time with its zone.
std::optional<absl::Time> parse_since(const std::string& text) {
  if (absl::Duration age; absl::ParseDuration(text, &age) && age >= absl::ZeroDuration())
    return std::max(absl::Now() - age, absl::UnixEpoch());
  if (absl::Time time; absl::ParseTime(absl::RFC3339_full, text, &time, nullptr)) return time;
  return std::nullopt;
}

std::string format_time(EventTime time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromUnixMicros(time.time_since_epoch().count()),
                          absl::UTCTimeZone());
}

std::string format_subjects(std::vector<std::string> subjects, const std::string& first_subject) {
  std::ranges::stable_partition(subjects, [&](const std::string& name) { return name == first_subject; });
  const std::size_t omitted_count = subjects.size() - std::min(subjects.size(), kMaxPrintedSubjectCount);
  subjects.resize(subjects.size() - omitted_count);
  return fmt::format("{}{}", fmt::join(subjects, ","),
                     omitted_count > 0 ? fmt::format(" and {} more", omitted_count) : "");
}

Json convert_to_json(const ClusterEvent& event) {
  return {
      {"number", event.number},     {"time", format_time(event.time)}, {"kind", to_string(event.kind)},
      {"subjects", event.subjects}, {"change", event.change},          {"cause", event.cause},
      {"actor", event.actor},       {"details", event.details},        {"map_epoch", event.map_epoch.value}};
}

std::string format_events(const EventList& list, const std::string& subject) {
  std::vector<std::vector<std::string>> rows{
      {"TIME", "EPOCH", "KIND", "SUBJECT", "CHANGE", "CAUSE", "ACTOR", "DETAILS"}};
  const auto or_dash = [](const std::string& text) { return text.empty() ? "-" : text; };
  for (const ClusterEvent& event : list.events) {
    rows.push_back({format_time(event.time),
                    event.map_epoch.value == 0 ? "-" : std::to_string(event.map_epoch.value),
                    std::string(to_string(event.kind)), or_dash(format_subjects(event.subjects, subject)),
                    event.change, or_dash(event.cause), or_dash(event.actor), event.details});
  }
  std::string text = format_table(std::move(rows));
  if (list.discarded_time)
    text += fmt::format("\nThe log has discarded some events up to {}.\n", format_time(*list.discarded_time));
  return text;
}

Report make_report(const EventList& list, const EventFilter& filter, bool is_json) {
  if (!is_json) return {.text = format_events(list, filter.subject)};
  Report report{.json = {{"events", Json::array()}, {"discarded_time", nullptr}}};
  for (const ClusterEvent& event : list.events) report.json["events"].push_back(convert_to_json(event));
  if (list.discarded_time) report.json["discarded_time"] = format_time(*list.discarded_time);
  return report;
}

void add_events_command(CLI::App& app, int& exit_status) {
  CLI::App& command =
      *app.add_subcommand("events", "List the changes of the cluster, with their times and causes");
  const auto arguments = std::make_shared<EventArguments>();
  std::map<std::string, EventKind> kinds;
  for (int index = 0; index < kEventKindCount; ++index)
    kinds.emplace(to_string(static_cast<EventKind>(index)), static_cast<EventKind>(index));
  command
      .add_option("--since", arguments->since,
                  "An age such as 90s, 15m or 48h, or a time such as 2027-01-31T08:00:00Z")
      ->check([](const std::string& text) {
        return parse_since(text)
                   ? ""
                   : fmt::format("{:?} is neither an age such as 90s, 15m or 48h, nor an RFC 3339 time",
                                 text);
      });
  command.add_option("--kind", arguments->kind, "Only this kind")->check(CLI::IsMember(kinds));
  command
      .add_option("--subject", arguments->filter.subject,
                  "Only those about this daemon, monitor, host, certificate name or key")
      ->check(make_non_empty_validator());
  command
      .add_option("--after", arguments->filter.after_number,
                  "Only those after this `number` of the JSON output")
      ->transform(make_decimal_validator());
  set_client_action(command, exit_status, [=](const ClientContext& context) {
    EventFilter filter = arguments->filter;
    if (const std::optional<absl::Time> time = parse_since(arguments->since))
      filter.min_time = EventTime(std::chrono::microseconds(absl::ToUnixMicros(*time)));
    if (!arguments->kind.empty()) filter.kind = kinds.at(arguments->kind);
    return context.client.list_events(filter).map(
        [&](const EventList& list) { return make_report(list, filter, context.is_json); });
  });
}

const CommandRegistration kRegistration(add_events_command);

}  // namespace
}  // namespace seqlink::cli
