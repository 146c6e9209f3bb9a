#include "monitor/directory_owner.h"

#include <linux/securebits.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <iostream>

#include "common/file.h"

namespace seqlink::monitor {
namespace {

// Root may have copied files into the directory, such as for a repair.
void change_owner_of_root_files(const std::filesystem::path& directory, const struct stat& directory_status) {
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(directory, error), end; !error && entry != end;) {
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
    std::cerr << "seqlink-monitor: cannot restore the owner of " << directory << ": " << error.message()
              << '\n';
}

}  // namespace

Result<void> assume_directory_owner(const std::filesystem::path& directory) {
  if (::geteuid() != 0 || directory.empty()) return {};
  std::error_code error;
  std::filesystem::path existing = absolute(directory, error);
  while (existing.has_relative_path() && !exists(existing, error)) existing = existing.parent_path();
  struct stat status{};
  if (::stat(existing.c_str(), &status) != 0 || status.st_uid == 0) return {};
  if (exists(directory, error)) change_owner_of_root_files(directory, status);
  if (::prctl(PR_SET_SECUREBITS, ::prctl(PR_GET_SECUREBITS) | SECBIT_NO_SETUID_FIXUP) != 0 ||
      ::setegid(status.st_gid) != 0 || ::seteuid(status.st_uid) != 0) {
    return make_system_error("switch to user " + std::to_string(status.st_uid) + ", who owns " +
                             existing.string());
  }
  return {};
}

Result<void> resume_real_user() {
  if (::geteuid() == ::getuid() || (::seteuid(::getuid()) == 0 && ::setegid(::getgid()) == 0)) return {};
  return make_system_error("return to user " + std::to_string(::getuid()));
}

}  // namespace seqlink::monitor
