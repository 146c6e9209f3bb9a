#include "common/assert.h"

#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <cstdlib>
#include <tuple>

#include "seqlink/log.h"

namespace seqlink {

void abort_on_assertion(std::string_view condition, std::string_view operands,
                        std::source_location location) {
  flush_log();
  const std::string line = fmt::format("{}:{}: assertion failed: {} ({})\n", location.file_name(),
                                       location.line(), condition, operands);
  // A full pipe must not keep the process alive.
  if (pollfd output{STDERR_FILENO, POLLOUT, 0}; ::poll(&output, 1, 1000) == 1)
    std::ignore = ::write(STDERR_FILENO, line.data(), std::min<std::size_t>(line.size(), PIPE_BUF));
  std::abort();
}

}  // namespace seqlink
