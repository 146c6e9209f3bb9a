// Writes to the standard streams. fmt::print would throw if the stream is on a full disk or is closed.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <string_view>

#include "common/file.h"

namespace seqlink::cli {

// A closed standard stream's number would go to a file or a socket, which a command would then read or
// write. With these substitutes, input and output fail with EBADF, and error messages are discarded.
inline void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(descriptor, F_GETFD) < 0)
      ::open("/dev/null", descriptor == STDOUT_FILENO ? O_RDONLY : O_WRONLY);
  }
}

[[nodiscard]] inline Result<void> write_standard_output(std::string_view bytes) {
  if (std::fwrite(bytes.data(), 1, bytes.size(), stdout) == bytes.size() && std::fflush(stdout) == 0)
    return {};
  return make_system_error("write standard output");
}

// A failure has nowhere to be reported, and must not change the command's outcome. From here on, a closed
// pipe is an error of the write, not a signal.
inline void write_standard_error(std::string_view text) {
  std::signal(SIGPIPE, SIG_IGN);
  std::fwrite(text.data(), 1, text.size(), stderr);
}

}  // namespace seqlink::cli
