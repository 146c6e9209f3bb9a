#include "client/cluster_directory.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/address.h"
#include "common/file.h"
#include "common/log.h"
#include "common/mutex.h"
#include "common/result.h"
#include "common/thread.h"

namespace seqlink::client {
namespace {

using EncodedAddresses = google::protobuf::Map<std::string, std::string>;

constexpr std::uint32_t kFileFormatVersion = 1;
constexpr Duration kLastWriteTimeout = std::chrono::seconds(5);

void encode_addresses(const std::map<std::string, Address>& addresses, EncodedAddresses& encoded) {
  for (const auto& [name, address] : addresses) encoded[name] = to_string(address);
}

Result<std::map<std::string, Address>> decode_addresses(const EncodedAddresses& encoded) {
  std::map<std::string, Address> addresses;
  for (const auto& [name, text] : encoded) {
    SEQLINK_RETURN_IF_ERROR(validate_name(name));
    const Result<Address> address = parse_host_port(text);
    SEQLINK_RETURN_IF_ERROR(address);
    if (get_peer_role(name) == PeerRole::monitor) addresses[name] = *address;
  }
  return addresses;
}

}  // namespace

// Writes the latest contents on a thread that exists only while there is something to write.
class ClusterDirectory::FileWriter {
 public:
  explicit FileWriter(std::filesystem::path path) { state_->path = std::move(path); }
  ~FileWriter() {
    if (!thread_.joinable()) return;
    if (wait_for_last_write()) {
      thread_.join();
      return;
    }
    log_failure(
        {ErrorCode::timed_out, fmt::format("the write of {} has not ended in time", state_->path.string())});
    thread_.detach();
  }

  void start_write(std::string contents) {
    {
      const MutexLock lock(state_->mutex);
      state_->unwritten_contents = std::move(contents);
      if (std::exchange(state_->is_thread_running, true)) return;
    }
    if (thread_.joinable()) thread_.join();
    Result<std::thread> thread = create_library_thread("seqlink-save", [state = state_] {
      while (const std::optional<std::string> latest = take_unwritten_contents(*state)) {
        if (const Result<void> written = write_file_atomically(state->path, *latest); !written)
          log_failure(written.error());
      }
    });
    if (thread) {
      thread_ = std::move(*thread);
      return;
    }
    log_failure(thread.error());
    const MutexLock lock(state_->mutex);
    state_->is_thread_running = false;
  }

 private:
  // A thread whose write hangs outlives the FileWriter.
  struct State {
    std::filesystem::path path;
    Mutex mutex;
    std::condition_variable_any thread_ended;
    std::optional<std::string> unwritten_contents ABSL_GUARDED_BY(mutex);
    bool is_thread_running ABSL_GUARDED_BY(mutex) = false;
  };

  static std::optional<std::string> take_unwritten_contents(State& state) {
    const MutexLock lock(state.mutex);
    state.is_thread_running = state.unwritten_contents.has_value();
    if (!state.is_thread_running) state.thread_ended.notify_all();
    return std::exchange(state.unwritten_contents, std::nullopt);
  }

  // After a timeout, no further write starts.
  [[nodiscard]] bool wait_for_last_write() const {
    const TimePoint deadline = Clock::now() + kLastWriteTimeout;
    const MutexLock lock(state_->mutex);
    while (state_->is_thread_running && Clock::now() < deadline)
      state_->mutex.wait_until(state_->thread_ended, deadline);
    state_->unwritten_contents.reset();
    return !state_->is_thread_running;
  }

  static void log_failure(const Error& error) {
    SEQLINK_LOG(warning,
                "the member list and the revoked certificates were not saved for the next start; "
                "data_directory must be writable: {}",
                error.message);
  }

  const std::shared_ptr<State> state_ = std::make_shared<State>();
  std::thread thread_;
};

ClusterDirectory::ClusterDirectory(const ProcessConfig& config)
    : cluster_id_(config.cluster_id), monitors_(config.messenger.peer_addresses) {
  const std::filesystem::path& data_directory = config.messenger.data_directory;
  const std::filesystem::path directory = data_directory.empty() ? config.path.parent_path() : data_directory;
  if (!directory.empty() && !cluster_id_.empty()) {
    path_ = directory / kFileName;
    if (const Result<void> loaded = load_file(path_);
        !loaded && loaded.error().code != ErrorCode::not_found) {
      SEQLINK_LOG(warning, "ignoring {}: {}", path_.string(), loaded.error().message);
    }
    file_writer_ = std::make_unique<FileWriter>(path_);
  }
  apply_configured_monitors(config.messenger.peer_addresses);
}

ClusterDirectory::~ClusterDirectory() = default;

Result<void> ClusterDirectory::load_file(const std::filesystem::path& path) {
  const Result<std::string> contents = read_file(path);
  SEQLINK_RETURN_IF_ERROR(contents);
  proto::SavedDirectory saved;
  if (!saved.ParseFromString(*contents) || saved.format_version() != kFileFormatVersion) {
    return make_error(ErrorCode::corrupt_data,
                      fmt::format("it is not a cluster directory of format {}", kFileFormatVersion));
  }
  auto configured = decode_addresses(saved.configured_addresses());
  SEQLINK_RETURN_IF_ERROR(configured);
  SEQLINK_RETURN_IF_ERROR(merge_update(saved.directory()));
  configured_monitors_ = std::move(*configured);
  ordered_list_version_ = saved.ordered_list_version();
  return {};
}

Result<bool> ClusterDirectory::apply_message(const std::string& monitor_name, const Message& message) {
  proto::Directory update;
  SEQLINK_RETURN_IF_ERROR(decode_message(message, MessageType::directory, update));
  conflicts_.erase(monitor_name);
  if (update.cluster_id() != cluster_id_) return apply_update(update);
  if (!is_separate_cluster(update)) {
    if (!log_id_ || !update.has_log_id() || update.log_id() == log_id_) {
      if (update.has_log_id())
        ordered_list_version_ = std::max(ordered_list_version_, update.member_list_version());
      Result<bool> has_changed = apply_update(update);
      if (has_changed) record_monitor_list(monitor_name, update);
      return has_changed;
    }
    conflicts_[monitor_name] = fmt::format(
        "it has log ID {:016x}, and this process has seen {:016x}, so the cluster was initialized again and "
        "has lost confirmed writes; to accept the loss, discard saved versions and restart this process{}",
        update.log_id(), *log_id_, path_.empty() ? "" : " without " + path_.string());
    return make_error(ErrorCode::permission_denied, conflicts_[monitor_name]);
  }
  std::set<std::string> names;
  for (const auto& [name, address] : update.addresses()) names.insert(name);
  conflicts_[monitor_name] = fmt::format(
      "it belongs to a separately formed cluster [{}], and this process knows the monitors [{}]; if that "
      "cluster is "
      "the right one, list only its members in [[monitors]]",
      fmt::join(names, ", "), fmt::join(list_monitor_names(), ", "));
  return make_error(ErrorCode::permission_denied, conflicts_[monitor_name]);
}

void ClusterDirectory::record_monitor_list(const std::string& monitor_name, const proto::Directory& update) {
  monitor_lists_.erase(monitor_name);
  // A monitor sends no log ID until it has had a leader, and `seqlink monitor recover` must reach it until
  // then.
  if (update.has_log_id()) {
    MonitorList& list = monitor_lists_[monitor_name] = {.version = update.member_list_version()};
    for (const auto& [name, address] : update.addresses()) list.names.insert(name);
  }
  const std::vector<std::string> known_names = list_monitor_names();
  for (auto& [name, list] : monitor_lists_) {
    list.conflict.clear();
    if (list.version < history_version_) {
      list.conflict = fmt::format(
          "it is in an earlier history than this process has seen, so it lags or its writes were given up; "
          "to accept "
          "that history, restart this process{}",
          path_.empty() ? "" : " without " + path_.string());
    }
    if (list.version >= ordered_list_version_ || std::ranges::includes(list.names, known_names)) continue;
    list.conflict = fmt::format(
        "its member list [{}] precedes the known one [{}], so it lags or its disk is an earlier copy; to "
        "accept "
        "that copy and its loss of writes, restart this process{}",
        fmt::join(list.names, ", "), fmt::join(known_names, ", "),
        path_.empty() ? "" : " without " + path_.string());
  }
}

bool ClusterDirectory::is_separate_cluster(const proto::Directory& update) const {
  if (origin_ != 0 && update.origin() != 0) return update.origin() != origin_;
  // Any later list may have replaced the known monitors.
  const auto is_listed = [&](const auto& monitor) { return update.addresses().contains(monitor.first); };
  return update.member_list_version() == 1 &&
         2 * std::ranges::count_if(monitors_, is_listed) < std::ssize(monitors_);
}

const std::string* ClusterDirectory::find_conflict(const std::string& monitor_name) const {
  const auto found = conflicts_.find(monitor_name);
  if (found != conflicts_.end()) return &found->second;
  const auto list = monitor_lists_.find(monitor_name);
  return list != monitor_lists_.end() && !list->second.conflict.empty() ? &list->second.conflict : nullptr;
}

Result<bool> ClusterDirectory::apply_update(const proto::Directory& update) {
  Result<bool> has_changed = merge_update(update);
  if (file_writer_ && has_changed.value_or(false)) {
    proto::SavedDirectory saved;
    saved.set_format_version(kFileFormatVersion);
    saved.set_ordered_list_version(ordered_list_version_);
    *saved.mutable_directory() = encode_directory();
    encode_addresses(configured_monitors_, *saved.mutable_configured_addresses());
    file_writer_->start_write(saved.SerializeAsString());
  }
  return has_changed;
}

Result<bool> ClusterDirectory::merge_update(const proto::Directory& update) {
  if (cluster_id_.empty()) cluster_id_ = update.cluster_id();
  if (update.cluster_id() != cluster_id_) {
    return make_error(ErrorCode::permission_denied,
                      fmt::format("its cluster_id is {:.80}, expected {}", update.cluster_id(), cluster_id_));
  }
  auto addresses = decode_addresses(update.addresses());
  SEQLINK_RETURN_IF_ERROR(addresses);
  const std::size_t old_revocation_count = revoked_keys_.size();
  revoked_keys_.insert(update.revoked_keys().begin(), update.revoked_keys().end());
  bool has_changed = remove_fallback() || revoked_keys_.size() != old_revocation_count;
  if (update.has_log_id() && !log_id_) {
    log_id_ = update.log_id();
    has_changed = true;
  }
  if (update.history_version() > history_version_) {
    history_version_ = update.history_version();
    has_changed = true;
  }
  if (update.member_list_version() == 0) {
    for (const auto& monitor : *addresses) has_changed |= monitors_.insert(monitor).second;
  } else if (!addresses->empty() && update.member_list_version() >= member_list_version_) {
    member_list_version_ = update.member_list_version();
    if (update.origin() != 0) origin_ = update.origin();
    for (const std::string& name : update.unconfirmed_names()) {
      if (addresses->contains(name) && monitors_.contains(name)) addresses->at(name) = monitors_.at(name);
    }
    has_changed = has_changed || monitors_ != *addresses;
    monitors_ = std::move(*addresses);
  }
  return has_changed;
}

void ClusterDirectory::apply_configured_monitors(const std::map<std::string, Address>& addresses) {
  remove_fallback();
  for (const auto& [name, address] : addresses) {
    const auto previous = configured_monitors_.find(name);
    if (previous == configured_monitors_.end() || previous->second != address) monitors_[name] = address;
  }
  if (std::exchange(configured_monitors_, addresses) != addresses) origin_ = 0;
}

std::optional<std::string> ClusterDirectory::find_next_fallback(const std::string& after_name) const {
  for (const auto& [name, address] : configured_monitors_) {
    const auto learned = monitors_.find(name);
    if (name > after_name && (learned == monitors_.end() || learned->second != address)) return name;
  }
  return std::nullopt;
}

std::map<std::string, Address> ClusterDirectory::copy_members() const {
  std::map<std::string, Address> members = monitors_;
  if (fallback_) members.erase(fallback_->name);
  if (fallback_ && fallback_->learned_address) members[fallback_->name] = *fallback_->learned_address;
  return members;
}

bool ClusterDirectory::remove_fallback() {
  if (!fallback_) return false;
  monitors_ = copy_members();
  fallback_.reset();
  return true;
}

bool ClusterDirectory::is_connected(const Messenger& messenger) const {
  return std::ranges::any_of(
      messenger.list_sessions(/*include_round_trip_time=*/false), [this](const SessionStatus& session) {
        return session.connection.state != ConnectionState::disconnected &&
               monitors_.contains(session.peer_name) && !find_conflict(session.peer_name);
      });
}

// After the last fallback, the learned list has a turn by itself.
bool ClusterDirectory::advance_fallback(bool is_connected) {
  const std::string previous_name = get_fallback_name().value_or("");
  const bool had_fallback = remove_fallback();
  const bool is_outage = !std::exchange(was_connected_, is_connected) && !is_connected;
  const std::optional<std::string> name = is_outage ? find_next_fallback(previous_name) : std::nullopt;
  if (!name) return had_fallback;
  fallback_ = {.name = *name};
  if (monitors_.contains(*name)) fallback_->learned_address = monitors_.at(*name);
  monitors_[*name] = configured_monitors_.at(*name);
  return true;
}

std::optional<std::string> ClusterDirectory::get_fallback_name() const {
  return fallback_ ? std::optional(fallback_->name) : std::nullopt;
}

void ClusterDirectory::configure_messenger(Messenger& messenger) const {
  for (const auto& [name, address] : monitors_) messenger.update_peer(name, {.address = address});
  messenger.set_revoked_keys(revoked_keys_);
}

std::vector<std::string> ClusterDirectory::list_monitor_names() const {
  std::vector<std::string> names;
  names.reserve(monitors_.size());
  for (const auto& [name, address] : monitors_) names.push_back(name);
  return names;
}

proto::Directory ClusterDirectory::encode_directory() const {
  proto::Directory directory;
  directory.set_cluster_id(cluster_id_);
  directory.set_member_list_version(member_list_version_);
  directory.set_history_version(history_version_);
  directory.set_origin(origin_);
  if (log_id_) directory.set_log_id(*log_id_);
  encode_addresses(monitors_, *directory.mutable_addresses());
  directory.mutable_revoked_keys()->Add(revoked_keys_.begin(), revoked_keys_.end());
  return directory;
}

}  // namespace seqlink::client
