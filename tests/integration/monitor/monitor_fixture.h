// A cluster of real monitor processes with a short log, and a record of every confirmed write.
#pragma once

#include <gmock/gmock.h>

#include <thread>

#include "support/cluster/test_cluster.h"

namespace seqlink::test {

using testing::HasSubstr;

class MonitorTest : public ClusterTest {
 protected:
  static constexpr std::size_t kValueBytes = 64 << 10;

  void start_monitors(std::size_t monitor_count);
  // Applies at the monitor's next start. 0 removes the limit.
  void set_sync_rate_limit(const std::string& name, double mib_per_second);

  // Commits `count` new keys.
  void write_keys(int count, std::size_t value_bytes = kValueBytes);
  // Writes 6 MiB, and waits until every running monitor has trimmed its log, so that a sync is needed.
  void write_past_retained_log();
  // Increments a counter by compare-and-set on another thread, until verify_cluster. Applying a retry twice
  // would fail the comparison.
  void start_background_writes();

  // Waits for `text` in what `name` logs after `offset` bytes.
  void wait_for_log(const std::string& name, std::string_view text, std::size_t offset = 0);
  deploy::ProgramResult run_monitor_program(std::vector<std::string> arguments);
  deploy::ProgramResult dump_store(const std::string& name);

  // Checks that every confirmed write is readable, then stops the running monitors and compares their dumps.
  void verify_cluster();

  std::map<std::string, std::string> confirmed_values;

 private:
  void stop_background_writes();

  std::uint64_t confirmed_counter_ = 0;  // Owned by writer_ while it runs.
  std::jthread writer_;
};

}  // namespace seqlink::test
