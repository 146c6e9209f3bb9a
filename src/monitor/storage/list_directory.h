// Lists a directory without exceptions, which a range-based loop throws if the iterator fails to advance.
#pragma once

#include <filesystem>
#include <vector>

namespace seqlink::monitor {

[[nodiscard]] inline std::vector<std::filesystem::directory_entry> list_directory(
    const std::filesystem::path& directory, std::error_code& error) {
  std::vector<std::filesystem::directory_entry> entries;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    entries.push_back(*entry);
  }
  return entries;
}

}  // namespace seqlink::monitor
