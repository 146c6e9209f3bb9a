// A file in memory, for decoders that take a path.
#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include "common/assert.h"
#include "common/file.h"

namespace seqlink::test {

class MemoryFile {
 public:
  explicit MemoryFile(std::string_view contents) : descriptor_(memfd_create("input", MFD_CLOEXEC)) {
    const ssize_t written = write(descriptor_.get(), contents.data(), contents.size());
    SEQLINK_ASSERT(written == std::ssize(contents), "wrote {} of {} bytes", written, contents.size());
  }

  [[nodiscard]] std::string get_path() const { return fmt::format("/proc/self/fd/{}", descriptor_.get()); }

 private:
  FileDescriptor descriptor_;
};

}  // namespace seqlink::test
