// Finds the files of a monitor's disk.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>

namespace seqlink::monitor {

// Returns the directory that holds `superblock` and each `db-N`. Each start and stop renames it.
inline std::filesystem::path find_volume(const std::filesystem::path& data_directory) {
  std::map<std::uint64_t, std::filesystem::path> volumes;
  for (const auto& entry : std::filesystem::directory_iterator(data_directory)) {
    const std::string name = entry.path().filename();
    if (name.starts_with("volume-")) volumes[std::stoull(name.substr(name.rfind('-') + 1))] = entry.path();
  }
  return volumes.empty() ? data_directory : volumes.rbegin()->second;
}

}  // namespace seqlink::monitor
