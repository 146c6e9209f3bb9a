#include "common/assert.h"

#include <cstdio>
#include <cstdlib>

namespace seqlink {

void abort_on_assertion(std::string_view condition, std::string_view operands,
                        std::source_location location) {
  fmt::print(stderr, "{}:{}: assertion failed: {} ({})\n", location.file_name(), location.line(), condition,
             operands);
  std::abort();
}

}  // namespace seqlink
