// Replaces the two system calls with which RocksDB tests each new file for incremental writeback.
//
// RocksDB handles a failure of either, but a build with assertions, such as Debian's, aborts first. The
// dynamic linker prefers a program's own definitions, which report a failure in a form that the assertions
// accept.
#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <cerrno>

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): glibc's names are reserved.

// After a failure, the type of the file system is 0, which matches none.
[[gnu::visibility("default")]] int fstatfs(int descriptor, struct statfs* status) noexcept {
  if (::syscall(SYS_fstatfs, descriptor, status) != 0) *status = {};
  return 0;
}

// A call without flags is the test. After ENOSYS, RocksDB uses fdatasync instead.
[[gnu::visibility("default")]] int sync_file_range(int descriptor, off64_t offset, off64_t byte_count,
                                                   unsigned int flags) {
  if (::syscall(SYS_sync_file_range, descriptor, offset, byte_count, flags) == 0) return 0;
  if (flags == 0) errno = ENOSYS;
  return -1;
}

// NOLINTEND(readability-inconsistent-declaration-parameter-name)
