#include "monitor/directory_owner.h"

#include <sys/stat.h>
#include <unistd.h>

#include <iostream>

namespace seqlink::monitor {

DirectoryOwnerGuard::~DirectoryOwnerGuard() {
  struct stat directory_status{};
  if (::geteuid() != 0 || ::stat(directory_.c_str(), &directory_status) != 0 || directory_status.st_uid == 0)
    return;
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(directory_, error), end; !error && entry != end;) {
    struct stat status{};
    const char* path = entry->path().c_str();
    if (::lstat(path, &status) == 0 && status.st_uid == 0 &&
        ::lchown(path, directory_status.st_uid, directory_status.st_gid) != 0) {
      error.assign(errno, std::generic_category());
    } else {
      entry.increment(error);
    }
  }
  if (error)
    std::cerr << "seqlink-monitor: cannot restore the owner of " << directory_ << ": " << error.message()
              << '\n';
}

}  // namespace seqlink::monitor
