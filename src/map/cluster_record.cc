#include "map/cluster_record.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>
#include <vector>

namespace seqlink::map {
namespace {

using std::chrono::milliseconds;

const TimerDefinition* find_timer(std::string_view name) {
  const auto* found = std::ranges::find(kTimerDefinitions, name, &TimerDefinition::name);
  return found == kTimerDefinitions.end() ? nullptr : found;
}

}  // namespace

Result<void> apply_timer(const proto::Timer& timer, ClusterSettings& settings) {
  const TimerDefinition* definition = find_timer(timer.name());
  if (definition == nullptr) {
    std::vector<std::string_view> names(kTimerDefinitions.size());
    std::ranges::transform(kTimerDefinitions, names.begin(), &TimerDefinition::name);
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("setting \"{:.80}\" is unknown, expected one of {}", timer.name(),
                                  fmt::join(names, ", ")));
  }
  if (timer.value_ms() == 0) {
    settings.*definition->member = ClusterSettings().*definition->member;
    return {};
  }
  if (std::cmp_less(timer.value_ms(), definition->minimum / milliseconds(1)) ||
      std::cmp_greater(timer.value_ms(), definition->maximum / milliseconds(1))) {
    return make_error(
        ErrorCode::invalid_argument,
        fmt::format("{} is {}, expected {} to {}", timer.name(), static_cast<double>(timer.value_ms()) / 1000,
                    definition->minimum.count(), definition->maximum.count()));
  }
  settings.*definition->member = milliseconds(timer.value_ms());
  return {};
}

std::string describe_settings(const ClusterSettings& settings) {
  std::string text;
  for (const TimerDefinition& timer : kTimerDefinitions)
    text += fmt::format("{} {}, ", timer.name, std::chrono::duration<double>(settings.*timer.member).count());
  return text + fmt::format("cluster maintenance {}, hosts in maintenance [{}]",
                            settings.is_in_maintenance ? "on" : "off",
                            fmt::join(settings.maintenance_hosts, ", "));
}

std::string encode_cluster_record(const ClusterRecord& record) {
  proto::ClusterRecord encoded;
  encoded.set_changed_epoch(record.changed_epoch.value);
  encoded.set_incarnation_floor(record.incarnation_floor.value);
  const ClusterSettings& settings = record.settings;
  const ClusterSettings defaults;
  for (const TimerDefinition& definition : kTimerDefinitions) {
    if (settings.*definition.member == defaults.*definition.member) continue;
    proto::Timer& timer = *encoded.add_timers();
    timer.set_name(std::string(definition.name));
    timer.set_value_ms(static_cast<std::uint64_t>(settings.*definition.member / milliseconds(1)));
  }
  encoded.set_is_in_maintenance(settings.is_in_maintenance);
  encoded.mutable_maintenance_hosts()->Assign(settings.maintenance_hosts.begin(),
                                              settings.maintenance_hosts.end());
  return encoded.SerializeAsString();
}

Result<ClusterRecord> decode_cluster_record(const std::string& encoded) {
  proto::ClusterRecord parsed;
  if (!parsed.ParseFromString(encoded)) {
    return make_error(ErrorCode::corrupt_data,
                      fmt::format("cluster record of {} bytes is malformed", encoded.size()));
  }
  ClusterRecord record{.settings = {.is_in_maintenance = parsed.is_in_maintenance(),
                                    .maintenance_hosts = {parsed.maintenance_hosts().begin(),
                                                          parsed.maintenance_hosts().end()}},
                       .incarnation_floor = {parsed.incarnation_floor()},
                       .changed_epoch = {parsed.changed_epoch()}};
  for (const proto::Timer& timer : parsed.timers()) {
    if (find_timer(timer.name()) == nullptr) continue;
    if (const auto result = apply_timer(timer, record.settings); !result)
      return make_error(ErrorCode::corrupt_data, "cluster record: " + result.error().message);
  }
  return record;
}

}  // namespace seqlink::map
