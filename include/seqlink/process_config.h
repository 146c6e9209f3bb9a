// The configuration file of one process of a cluster: a monitor, a daemon or a client.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "seqlink/config.h"

namespace seqlink {

struct ProcessConfig {
  std::filesystem::path path;  // The file that this was loaded from. Empty if it was built in code.
  std::string cluster_id;
  std::string host;  // A daemon's failure domain.
  std::filesystem::path credentials_directory;
  std::optional<Address> metrics_address;
  // Ready for Messenger::create: the credentials are loaded, peer_addresses holds exactly the monitors, and
  // is_client is set for admin.* and client.* names.
  MessengerConfig messenger;

  // What the files held when this was loaded. If the program replaces one of these values above, a reload
  // keeps the program's value until that of the files changes.
  struct FileValues {
    std::map<std::string, Address> monitor_addresses;
    std::filesystem::path credentials_directory;
    std::string certificates_pem;  // The process's, and then the authorities'.
  };
  std::optional<FileValues> file_values{};

  // If listen_address has a host name, its local addresses other than messenger.listen_address. A monitor
  // listens on them too. A daemon advertises only one address.
  std::vector<Address> other_listen_addresses{};
};

// Reads the file and the credentials that it names. Relative paths count from the file's directory. An
// error names the file, line and key.
[[nodiscard]] Result<ProcessConfig> load_process_config(const std::filesystem::path& path);

}  // namespace seqlink
