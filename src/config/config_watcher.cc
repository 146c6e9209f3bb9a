#include "config/config_watcher.h"

#include <sys/stat.h>

#include <condition_variable>
#include <tuple>
#include <vector>

#include "common/log.h"
#include "common/result.h"
#include "common/thread.h"
#include "config/config_loader.h"

namespace seqlink::config {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPollInterval = std::chrono::seconds(1);
constexpr Duration kExpectedLoadTime = std::chrono::milliseconds(50);

// The inode number and the status change time. Unlike the modification time, it also changes when chown or
// chmod makes a copied key readable.
using FileVersion = std::tuple<ino_t, std::time_t, long>;

FileVersion read_file_version(const fs::path& path) {
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0) return {};  // Loading reports the error.
  return {status.st_ino, status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
}

struct WatchedFiles {
  fs::path config_path;
  fs::path credentials_directory;
  std::string process_name;
  std::vector<FileVersion> loaded_versions;

  Result<std::optional<ProcessConfig>> load_if_changed() {
    // The versions are read first, so an edit that overlaps the load is seen by the next poll.
    std::vector versions{read_file_version(config_path), read_file_version(credentials_directory / "ca.crt"),
                         read_file_version(credentials_directory / (process_name + ".crt")),
                         read_file_version(credentials_directory / (process_name + ".key"))};
    if (versions == loaded_versions) return std::nullopt;
    Result<ProcessConfig> config = read_process_config(config_path);
    SEQLINK_RETURN_IF_ERROR(config);
    if (config->messenger.name != process_name) {
      return make_error(ErrorCode::invalid_argument, fmt::format("name cannot change from {} to {}",
                                                                 process_name, config->messenger.name));
    }
    credentials_directory = config->credentials_directory;
    loaded_versions = std::move(versions);
    return std::move(*config);
  }
};

}  // namespace

struct ConfigWatcher::State {
  const TimePoint start_time = Clock::now();
  std::mutex mutex;  // Guards the members below.
  std::condition_variable stopped;
  bool is_stopped = false;
  std::optional<ProcessConfig> loaded_config;

  [[nodiscard]] TimePoint get_next_poll_time() const {
    return start_time + ((Clock::now() - start_time) / kPollInterval + 1) * kPollInterval;
  }

  void poll_files(WatchedFiles files) {
    std::string logged_error;
    std::unique_lock lock(mutex);
    while (!stopped.wait_until(lock, get_next_poll_time(), [this] { return is_stopped; })) {
      lock.unlock();
      auto config = files.load_if_changed();
      lock.lock();
      if (config && *config) loaded_config = std::move(*config);
      const std::string error = config ? "" : config.error().message;
      if (std::exchange(logged_error, error) != error && !config && !is_stopped) {
        SEQLINK_LOG(warning, "{} was not reloaded: {}", files.config_path.string(), error);
      }
    }
  }
};

Result<std::unique_ptr<ConfigWatcher>> ConfigWatcher::create(const ProcessConfig& config) {
  auto state = std::make_shared<State>();
  const WatchedFiles files{config.path, config.credentials_directory, config.messenger.name};
  auto thread = create_library_thread("seqlink-config", [state, files] { state->poll_files(files); });
  SEQLINK_RETURN_IF_ERROR(thread);
  thread->detach();
  return std::unique_ptr<ConfigWatcher>(new ConfigWatcher(std::move(state)));
}

ConfigWatcher::~ConfigWatcher() {
  const std::lock_guard lock(state_->mutex);
  state_->is_stopped = true;
  state_->stopped.notify_one();
}

std::optional<ProcessConfig> ConfigWatcher::take_loaded_config() {
  const std::lock_guard lock(state_->mutex);
  return std::exchange(state_->loaded_config, std::nullopt);
}

TimePoint ConfigWatcher::get_next_result_time() const {
  return state_->get_next_poll_time() + kExpectedLoadTime;
}

}  // namespace seqlink::config
