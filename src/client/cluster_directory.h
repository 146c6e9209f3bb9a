// What a process has learned from the monitors: the member list and the revoked certificates. It keeps them
// across restarts in the file kFileName, in its data_directory or else beside its configuration file.
//
// A member list replaces one of a lower or equal version. Version 0 is one monitor's configuration file,
// which may be wrong, so it only adds monitors. Revocations only accumulate, so a monitor that lags cannot
// undo one.
//
// A monitor of a separately formed cluster is refused: its origin differs from the known one, or its initial
// list omits most of the known monitors. An edit of the configured monitors clears the known origin.
// So is a monitor with another log ID, until the file is deleted: its versions and epochs repeat earlier
// ones.
//
// A monitor is also not used while its list precedes the known history, or precedes the known list and omits
// a known member. It either lags, or runs on a stale disk and has a majority of its own.
//
// A configured monitor that the learned list lacks, or has at another address, is a fallback. While no
// monitor is reachable, one fallback at a time joins the list, so that an outdated table delays no
// reconnection to the others. It only supplies a directory, and leaves the list before that is merged.
//
// The owner serializes all calls. Only the constructor and the destructor wait for the disk, the latter for
// at most 5 s.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "client/protocol.h"

namespace seqlink::client {

class ClusterDirectory {
 public:
  static constexpr std::string_view kFileName = "cluster-directory";
  static constexpr Duration kFallbackInterval = std::chrono::seconds(2);

  // Starts from config.messenger.peer_addresses and the saved file. A damaged file is logged and ignored. If
  // config.cluster_id is empty, the first monitor that answers determines it, and nothing is saved.
  explicit ClusterDirectory(const ProcessConfig& config);
  ~ClusterDirectory();

  // Both return whether the monitors or the revocations changed.
  // Errors: permission_denied (another cluster), protocol_error, invalid_argument (a name or an address).
  [[nodiscard]] Result<bool> apply_message(const std::string& monitor_name, const Message& message);
  [[nodiscard]] Result<bool> apply_update(const proto::Directory& update);
  // Applies an edit of the [[monitors]] tables: each added or changed entry overrides what was learned.
  void apply_configured_monitors(const std::map<std::string, Address>& addresses);

  [[nodiscard]] bool has_fallbacks() const { return fallback_ || find_next_fallback(""); }
  // Whether `messenger` has a connection with a monitor that is not refused.
  [[nodiscard]] bool is_connected(const Messenger& messenger) const;
  // Call every kFallbackInterval. Returns whether the monitors changed. The owner then dials the fallback.
  [[nodiscard]] bool advance_fallback(bool is_connected);
  [[nodiscard]] std::optional<std::string> get_fallback_name() const;

  // Why the last directory of `monitor_name` was refused or is outdated, or nullptr. Such a monitor must
  // serve nothing.
  [[nodiscard]] const std::string* find_conflict(const std::string& monitor_name) const;

  // Installs the addresses and the revocations.
  void configure_messenger(Messenger& messenger) const;

  [[nodiscard]] const std::string& get_cluster_id() const { return cluster_id_; }
  [[nodiscard]] const std::map<std::string, Address>& get_monitors() const { return monitors_; }
  // Like get_monitors, without the fallback.
  [[nodiscard]] std::map<std::string, Address> copy_members() const;
  [[nodiscard]] std::vector<std::string> list_monitor_names() const;
  [[nodiscard]] const std::set<std::string>& get_revoked_keys() const { return revoked_keys_; }
  [[nodiscard]] proto::Directory encode_directory() const;

 private:
  class FileWriter;

  struct MonitorList {
    std::uint64_t version = 0;
    std::set<std::string> names;
    std::string conflict;  // Empty unless the list is outdated.
  };

  struct Fallback {
    std::string name;
    std::optional<Address> learned_address;  // What it has replaced in monitors_.
  };

  [[nodiscard]] std::optional<std::string> find_next_fallback(const std::string& after_name) const;
  // Returns whether there was one.
  bool remove_fallback();
  void record_monitor_list(const std::string& monitor_name, const proto::Directory& update);
  [[nodiscard]] bool is_separate_cluster(const proto::Directory& update) const;
  [[nodiscard]] Result<bool> merge_update(const proto::Directory& update);
  [[nodiscard]] Result<void> load_file(const std::filesystem::path& path);

  std::string cluster_id_;
  std::map<std::string, Address> configured_monitors_;
  std::map<std::string, Address> monitors_;
  std::optional<Fallback> fallback_;
  bool was_connected_ = false;  // At the last advance_fallback.
  std::uint64_t member_list_version_ = 0;
  // The highest version from a monitor of 0.4.0 or later. That of an earlier release may have been given up.
  std::uint64_t ordered_list_version_ = 0;
  std::uint64_t history_version_ = 0;  // The list version at which the latest known history starts.
  std::uint64_t origin_ = 0;
  std::optional<std::uint64_t> log_id_;
  std::filesystem::path path_;                        // Empty if nothing is saved.
  std::map<std::string, std::string> conflicts_;      // By monitor name.
  std::map<std::string, MonitorList> monitor_lists_;  // The last of each monitor.
  std::set<std::string> revoked_keys_;
  std::unique_ptr<FileWriter> file_writer_;  // Null if nothing is saved.
};

}  // namespace seqlink::client
