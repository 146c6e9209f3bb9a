// Creates a cluster's files. Each process gets a self-contained directory that can be copied to its machine:
//
//   DIRECTORY/authority/{ca.crt,ca.key}
//   DIRECTORY/NAME/{seqlink.toml,credentials/,data/,previous-certificates/}
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "cli/deploy/parallel_steps.h"
#include "seqlink/config.h"

namespace seqlink::deploy {

inline constexpr std::string_view kAdminName = "admin.0";

struct ProcessSpec {
  std::string name;
  Address address;         // Where a monitor or daemon listens. A daemon's port may be 0.
  std::string host;        // A daemon's failure domain. Empty: its IP address.
  std::string extra_toml;  // Inserted after the top-level keys: more keys, then tables such as [monitor].
  std::optional<Address> metrics_address;
};

struct ClusterSpec {
  std::vector<ProcessSpec> monitors;
  std::vector<ProcessSpec> daemons;
  Security security = Security::encrypted;
  std::filesystem::path backup_file;  // If set, the monitors' disks are restored from it.
  std::uint64_t min_version = 0;      // Of that restore.
  CancellationCheck check_not_cancelled = never_cancel;
};

struct ClusterLayout {
  std::filesystem::path directory;

  [[nodiscard]] std::filesystem::path get_authority_directory() const { return directory / "authority"; }
  [[nodiscard]] std::filesystem::path get_config_path(std::string_view name) const {
    return directory / name / "seqlink.toml";
  }
  // The file from which commands take the cluster's ID and monitors: that of kAdminName, of another
  // administrator, or else of any process. Without any, it is the missing file of kAdminName.
  [[nodiscard]] std::filesystem::path find_reference_config_path() const;
  [[nodiscard]] std::filesystem::path get_credentials_directory(std::string_view name) const {
    return directory / name / "credentials";
  }
  [[nodiscard]] std::filesystem::path get_data_directory(std::string_view name) const {
    return directory / name / "data";
  }
  [[nodiscard]] std::filesystem::path get_log_path(std::string_view name) const {
    return directory / name / "log";
  }
  [[nodiscard]] std::string read_last_log_line(std::string_view name) const;
  // The processes of one role, or all if `role` is empty, in numeric order.
  [[nodiscard]] std::vector<std::string> list_names(std::string_view role) const;
};

// Orders daemon.2 before daemon.10.
[[nodiscard]] bool is_name_less(const std::string& left, const std::string& right);

// Also refuses a name that cannot be a directory of the layout.
[[nodiscard]] Result<void> validate_process_name(std::string_view name);

// Each monitor needs a specific address, and no two processes may have the same fixed one.
[[nodiscard]] Result<void> validate_addresses(const ClusterSpec& spec);
[[nodiscard]] Result<void> validate_monitor_addresses(const std::map<std::string, Address>& monitors);

// Writes the authority, every process and kAdminName. `directory` must be missing or empty, and is left so
// on failure.
[[nodiscard]] Result<ClusterLayout> create_cluster_layout(const std::filesystem::path& directory,
                                                          const ClusterSpec& spec);

// Adds a process to an existing layout. A monitor gets no disk, and appears only in its own [[monitors]]
// list.
[[nodiscard]] Result<void> add_process(const ClusterLayout& layout, const ProcessSpec& process);

// Replaces the certificates of these processes of the layout with new ones from its authority. Keeps each
// replaced certificate as NAME/previous-certificates/FINGERPRINT.crt.
[[nodiscard]] Result<void> renew_certificates(const ClusterLayout& layout,
                                              const std::vector<std::string>& names,
                                              CertificateValidity validity = {});

// Adds or changes the monitor's address in every configuration file of the layout. In the monitor's own file,
// listen_address and metrics_address follow if they have its old IP address. Each file also gets the tables
// of `members` that it lacks. Without `members`, the monitor's own file gets those of the reference file.
[[nodiscard]] Result<void> set_monitor_address(const ClusterLayout& layout, std::string_view name,
                                               const Address& address,
                                               const std::map<std::string, Address>& members = {});

// Whether a valid configuration file of the layout, other than the monitor's own, has its [[monitors]] table.
[[nodiscard]] bool is_monitor_configured(const ClusterLayout& layout, std::string_view name);

// Removes the monitor's [[monitors]] table from every configuration file of the layout but its own. A file
// that then lists none of `members`, the remaining monitors, gets their tables.
[[nodiscard]] Result<void> remove_monitor_address(const ClusterLayout& layout, std::string_view name,
                                                  const std::map<std::string, Address>& members);

// Free ports on one random address in 127.0.0.0/8, so that clusters on one machine do not collide.
[[nodiscard]] Result<std::vector<Address>> find_free_loopback_addresses(std::size_t count);

// monitor.0, monitor.1, ... and daemon.0, daemon.1, ... on one loopback address.
[[nodiscard]] Result<ClusterSpec> make_local_cluster_spec(std::size_t monitor_count, std::size_t daemon_count,
                                                          std::size_t daemons_per_host = 1);

}  // namespace seqlink::deploy
