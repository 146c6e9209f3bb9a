#include "config/config_watcher.h"

#include <sys/stat.h>

#include <algorithm>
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

// Files that load together.
class FileGroup {
 public:
  // Returns the value of load_files() if the files have changed since its last success.
  template <typename Value>
  std::optional<Value> load_if_changed(const std::vector<fs::path>& paths, const auto& load_files) {
    // The versions are read first, so an edit that overlaps the load is seen by the next poll.
    std::vector<FileVersion> versions(paths.size());
    std::ranges::transform(paths, versions.begin(), read_file_version);
    if (versions == loaded_versions_) return std::nullopt;
    Result<Value> value = load_files();
    const std::string error = value ? "" : value.error().message;
    if (std::exchange(last_error_, error) != error && !value)
      unlogged_error_ = fmt::format("{} was not reloaded: {}", paths.front().string(), error);
    if (!value) return std::nullopt;
    loaded_versions_ = std::move(versions);
    return std::move(*value);
  }

  void log_new_error() {
    if (!unlogged_error_.empty()) SEQLINK_LOG(warning, "{}", std::exchange(unlogged_error_, {}));
  }

 private:
  std::vector<FileVersion> loaded_versions_;
  std::string last_error_;
  std::string unlogged_error_;
};

// The value of a file that the program has replaced after loading it, if any.
template <typename Value>
class Override {
 public:
  Override(const ProcessConfig& config, Value ProcessConfig::FileValues::* member) {
    if (config.file_values && (*config.file_values).*member != get_reloadable_values(config).*member)
      replaced_value_ = (*config.file_values).*member;
  }

  // Returns whether `file_value` applies. The first edit of that value ends the override.
  [[nodiscard]] bool try_end_override(const Value& file_value) {
    if (replaced_value_ == file_value) return false;
    replaced_value_.reset();
    return true;
  }

 private:
  std::optional<Value> replaced_value_;
};

struct WatchedFiles {
  explicit WatchedFiles(const ProcessConfig& config)
      : config_path(config.path),
        credentials_directory(config.credentials_directory),
        process_name(config.messenger.name),
        monitors_override(config, &ProcessConfig::FileValues::monitor_addresses),
        directory_override(config, &ProcessConfig::FileValues::credentials_directory),
        credentials_override(config, &ProcessConfig::FileValues::certificates_pem) {}

  fs::path config_path;
  fs::path credentials_directory;  // From the latest valid file.
  std::string process_name;
  FileGroup config_files;
  FileGroup credential_files;
  Override<std::map<std::string, Address>> monitors_override;
  Override<fs::path> directory_override;
  Override<std::string> credentials_override;

  Result<ProcessConfig> read_config() const {
    Result<ProcessConfig> config = read_config_file(config_path);
    if (!config || config->messenger.name == process_name) return config;
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("name cannot change from {} to {}", process_name, config->messenger.name));
  }

  ConfigWatcher::Edits load_edits() {
    ConfigWatcher::Edits edits;
    if (auto config =
            config_files.load_if_changed<ProcessConfig>({config_path}, [&] { return read_config(); })) {
      if (directory_override.try_end_override(config->credentials_directory))
        credentials_directory = std::move(config->credentials_directory);
      if (monitors_override.try_end_override(config->messenger.peer_addresses))
        edits.monitor_addresses = std::move(config->messenger.peer_addresses);
    }
    edits.credentials = credential_files.load_if_changed<Credentials>(
        {credentials_directory / (process_name + ".crt"), credentials_directory / (process_name + ".key"),
         credentials_directory / "ca.crt"},
        [&] { return load_credentials(credentials_directory, process_name); });
    if (edits.credentials && !credentials_override.try_end_override(join_certificates(*edits.credentials)))
      edits.credentials.reset();
    return edits;
  }
};

}  // namespace

struct ConfigWatcher::State {
  const TimePoint start_time = Clock::now();
  std::mutex mutex;  // Guards the members below.
  std::condition_variable stopped;
  bool is_stopped = false;
  Edits edits;

  [[nodiscard]] TimePoint get_next_poll_time() const {
    return start_time + ((Clock::now() - start_time) / kPollInterval + 1) * kPollInterval;
  }

  void poll_files(WatchedFiles files) {
    std::unique_lock lock(mutex);
    while (!stopped.wait_until(lock, get_next_poll_time(), [this] { return is_stopped; })) {
      lock.unlock();
      Edits new_edits = files.load_edits();
      lock.lock();
      if (is_stopped) return;
      if (new_edits.monitor_addresses) edits.monitor_addresses = std::move(new_edits.monitor_addresses);
      if (new_edits.credentials) edits.credentials = std::move(new_edits.credentials);
      files.config_files.log_new_error();
      files.credential_files.log_new_error();
    }
  }
};

Result<std::unique_ptr<ConfigWatcher>> ConfigWatcher::create(const ProcessConfig& config) {
  auto state = std::make_shared<State>();
  const WatchedFiles files(config);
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

ConfigWatcher::Edits ConfigWatcher::take_edits() {
  const std::lock_guard lock(state_->mutex);
  return std::exchange(state_->edits, {});
}

TimePoint ConfigWatcher::get_next_result_time() const {
  return state_->get_next_poll_time() + kExpectedLoadTime;
}

}  // namespace seqlink::config
