#include "integration/monitor/monitor_fixture.h"

#include <fmt/core.h>

#include <latch>
#include <regex>

#include "common/file.h"

namespace seqlink::test {

void MonitorTest::start_monitors(std::size_t monitor_count) {
  start_cluster({.monitor_count = monitor_count,
                 .monitor_toml = "[monitor]\nretained_log_mib = 0.25\nsync_rate_limit_mib_per_s = 0\n"});
}

void MonitorTest::set_sync_rate_limit(const std::string& name, double mib_per_second) {
  const std::filesystem::path path = get_layout().get_config_path(name);
  unwrap_result(write_file_atomically(
      path, std::regex_replace(unwrap_result(read_file(path)), std::regex("sync_rate_limit_mib_per_s = .*"),
                               fmt::format("sync_rate_limit_mib_per_s = {}", mib_per_second))));
}

void MonitorTest::write_keys(int count, std::size_t value_bytes) {
  std::latch pending(count);
  for (int index = 0; index < count; ++index) {
    const std::string key = fmt::format("key/{:06}", confirmed_values.size());
    std::string& value = confirmed_values[key] = key;
    value.resize(value_bytes, static_cast<char>(index));
    get_client().put_value_async(key, value, [&](const Result<WriteResult>& result) {
      EXPECT_TRUE(result) << result.error().message;
      pending.count_down();
    });
  }
  pending.wait();
}

void MonitorTest::write_past_retained_log() {
  std::map<std::string, std::size_t> log_offsets;
  for (const std::string& name : get_layout().list_names("monitor")) {
    if (get_process(name).is_running()) log_offsets[name] = read_log(name).size();
  }
  const std::uint64_t start_index = unwrap_result(get_client().get_value("key")).index;
  write_keys(96);
  const std::regex trim_line("trimmed the log through index (\\d+)");
  for (const auto& [name, offset] : log_offsets) {
    wait_until(name + " has trimmed its log", [&] {
      const std::string log = read_log(name).substr(offset);
      return std::any_of(std::sregex_iterator(log.begin(), log.end(), trim_line), {},
                         [&](const std::smatch& match) { return std::stoull(match[1]) > start_index + 1; });
    });
  }
}

void MonitorTest::start_background_writes() {
  writer_ = std::jthread([this, client = create_client("admin.writer")](const std::stop_token& stop_token) {
    std::uint64_t version = 0;
    while (!stop_token.stop_requested()) {
      const auto result = client->compare_and_set("counter", ExpectedVersion{version},
                                                  std::to_string(confirmed_counter_ + 1));
      ASSERT_TRUE(result) << result.error().message;
      ASSERT_TRUE(result->is_applied) << "version " << result->previous_version << ", expected " << version;
      version = result->index;
      ++confirmed_counter_;
    }
  });
}

void MonitorTest::stop_background_writes() {
  if (!writer_.joinable()) return;
  writer_ = {};
  EXPECT_GT(confirmed_counter_, 0);
  confirmed_values["counter"] = std::to_string(confirmed_counter_);
}

void MonitorTest::wait_for_log(const std::string& name, std::string_view text, std::size_t offset) {
  // Polls faster than wait_until, because some steps of a sync take only milliseconds.
  const TimePoint deadline = Clock::now() + kTimeout;
  while (read_log(name).find(text, offset) == std::string::npos) {
    if (Clock::now() > deadline) throw std::runtime_error(fmt::format("{} did not log '{}'", name, text));
    std::this_thread::sleep_for(std::chrono::microseconds(200));
  }
}

deploy::ProgramResult MonitorTest::run_monitor_program(std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), deploy::get_sibling_program_path("seqlink-monitor"));
  return unwrap_result(deploy::run_program(arguments));
}

deploy::ProgramResult MonitorTest::dump_store(const std::string& name) {
  return run_monitor_program(
      {"dump", "--hash-values", "--data-directory", get_layout().get_data_directory(name)});
}

void MonitorTest::verify_cluster() {
  stop_background_writes();
  std::map<std::string, std::string> stored_values;
  for (bool has_more = true; has_more;) {
    const std::string last_key = stored_values.empty() ? "" : stored_values.rbegin()->first;
    ListPage page =
        unwrap_result(get_client().list_keys({.start_after = last_key, .limit = kMaxListEntries}));
    for (KeyValue& entry : page.entries) stored_values[entry.key] = std::move(entry.value);
    has_more = page.has_more;
  }
  EXPECT_EQ(stored_values.size(), confirmed_values.size());
  EXPECT_TRUE(stored_values == confirmed_values);

  wait_for_convergence();
  std::vector<std::string> names = get_layout().list_names("monitor");
  std::erase_if(names, [&](const std::string& name) { return !get_process(name).is_running(); });
  // An election among the monitors that stop last can add an entry, which changes only the applied position.
  for (const std::string& name : names) stop_process(name);
  std::optional<std::string> first_contents;
  for (const std::string& name : names) {
    const deploy::ProgramResult dump = dump_store(name);
    ASSERT_EQ(dump.exit_status, 0) << name << ": " << dump.standard_error;
    const std::string contents = dump.standard_output.substr(dump.standard_output.find("key_count"));
    if (!first_contents) first_contents = contents;
    EXPECT_TRUE(contents == first_contents) << name << " differs from " << names.front();
  }
}

}  // namespace seqlink::test
