// Keeps a data directory usable by its owner after root has run a command on it.
#pragma once

#include <filesystem>

namespace seqlink::monitor {

// If the process is root's and `directory` is not, the destructor gives root's files in it to its owner.
class DirectoryOwnerGuard {
 public:
  explicit DirectoryOwnerGuard(std::filesystem::path directory) : directory_(std::move(directory)) {}
  DirectoryOwnerGuard(const DirectoryOwnerGuard&) = delete;
  ~DirectoryOwnerGuard();

 private:
  std::filesystem::path directory_;
};

}  // namespace seqlink::monitor
