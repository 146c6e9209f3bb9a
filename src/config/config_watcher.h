// Polls a process's configuration file and credentials on a thread of its own, so that a slow disk delays no
// dispatch thread. Thread-safe, and no function waits for the disk.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "seqlink/process_config.h"

namespace seqlink::config {

class ConfigWatcher {
 public:
  // Errors: unavailable if the thread cannot start.
  [[nodiscard]] static Result<std::unique_ptr<ConfigWatcher>> create(const ProcessConfig& config);
  ConfigWatcher(const ConfigWatcher&) = delete;
  ~ConfigWatcher();

  // Each member is set once after each change. Files that fail to load are logged and read again.
  struct Edits {
    std::optional<std::map<std::string, Address>> monitor_addresses;
    std::optional<Credentials> credentials;
  };
  [[nodiscard]] Edits take_edits();
  // When the next poll has normally finished.
  [[nodiscard]] TimePoint get_next_result_time() const;

 private:
  struct State;
  explicit ConfigWatcher(std::shared_ptr<State> state) : state_(std::move(state)) {}

  std::shared_ptr<State> state_;  // Shared with the thread, which a hung file system can block without limit.
};

}  // namespace seqlink::config
