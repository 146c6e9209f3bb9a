#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <sstream>
#include <stdexcept>

#include "check/history.h"
#include "common/file.h"
#include "common/result.h"

namespace seqlink::check {
namespace {

constexpr std::array<std::string_view, 9> kKinds = {"pause",      "power_loss",   "kill",
                                                    "restart",    "destroy",      "partition",
                                                    "clock_step", "slow_network", "disk_full"};
constexpr std::array<std::string_view, 5> kKeys = {"kind", "start_unix_s", "duration_s", "hosts", "offset_s"};

template <typename T>
T get_value(const nlohmann::json& object, const char* key) {
  try {
    return object.at(key).get<T>();
  } catch (const nlohmann::json::exception&) {
    throw std::invalid_argument(fmt::format("key {} is missing or has the wrong type", key));
  }
}

// Throws std::exception with the cause.
Fault parse_fault(const History& history, const std::string& line) {
  const auto object = nlohmann::json::parse(line);
  for (const auto& item : object.items()) {
    if (std::ranges::count(kKeys, item.key()) == 0) {
      throw std::invalid_argument(fmt::format("key {} is not one of {}", item.key(), fmt::join(kKeys, ", ")));
    }
  }
  Fault fault{.is_external = true};
  fault.kind = get_value<std::string>(object, "kind");
  if (std::ranges::count(kKinds, fault.kind) == 0) {
    throw std::invalid_argument(fmt::format("kind {} is not one of {}", fault.kind, fmt::join(kKinds, ", ")));
  }
  const double duration_s = object.contains("duration_s") ? get_value<double>(object, "duration_s") : 0;
  if (duration_s < 0) throw std::invalid_argument(fmt::format("duration_s {} is negative", duration_s));
  fault.start_unix_s = get_value<double>(object, "start_unix_s");
  fault.end_unix_s = fault.start_unix_s + duration_s;
  fault.at_s = fault.start_unix_s - history.run.start_unix_s;
  fault.hosts = get_value<std::vector<std::uint32_t>>(object, "hosts");
  if (fault.kind == "clock_step") fault.clock_offset_s = get_value<double>(object, "offset_s");
  for (const std::uint32_t host : fault.hosts) {
    if (const auto entry = history.manifests.find(host); entry != history.manifests.end()) {
      std::ranges::copy(entry->second.local_daemons, std::back_inserter(fault.daemons));
      std::ranges::copy(entry->second.local_monitors, std::back_inserter(fault.monitors));
    } else if (fault.kind != "destroy") {
      throw std::invalid_argument(fmt::format("hosts names {}, which has no manifest", host));
    }
  }
  return fault;
}

// A process reads the wall clock once, when it starts, so only one that started during the step is affected.
void correct_clock_step(const Fault& fault, ProcessHistory& process) {
  const std::int64_t offset_us = to_microseconds(fault.clock_offset_s);
  const std::int64_t true_start_us = process.record.start_us - offset_us;
  const bool is_permanent = fault.end_unix_s == fault.start_unix_s;
  if (process.record.process == 1 || true_start_us < to_microseconds(fault.start_unix_s) ||
      (!is_permanent && true_start_us > to_microseconds(fault.end_unix_s))) {
    return;
  }
  process.record.start_us = true_start_us;
  if (process.record.final_close_us != 0) process.record.final_close_us -= offset_us;
  for (EventRecord& event : process.events) event.time_us -= offset_us;
  for (SampleRecord& sample : process.samples) sample.time_us -= offset_us;
}

}  // namespace

Result<void> add_external_faults(History& history, const std::filesystem::path& path) {
  const auto text = read_file(path);
  SEQLINK_RETURN_IF_ERROR(text);
  std::istringstream lines(*text);
  int line_number = 0;
  for (std::string line; std::getline(lines, line);) {
    ++line_number;
    if (line.find_first_not_of(" \t\r\xEF\xBB\xBF") == std::string::npos) continue;
    try {
      history.faults.push_back(parse_fault(history, line));
    } catch (const std::exception& error) {
      return make_error(ErrorCode::invalid_argument,
                        fmt::format("{}:{}: {}", path.string(), line_number, error.what()));
    }
    const Fault& fault = history.faults.back();
    for (const std::uint32_t daemon : fault.daemons) {
      if (fault.kind != "clock_step" || daemon >= history.daemons.size()) continue;
      for (ProcessHistory& process : history.daemons[daemon]) correct_clock_step(fault, process);
    }
  }
  return {};
}

}  // namespace seqlink::check
