#include "client/limited_file.h"

#include <fmt/core.h>

#include <array>
#include <fstream>

#include "common/file.h"

namespace seqlink::client {

Result<std::string> read_limited_file(const std::filesystem::path& path, std::size_t limit_bytes) {
  std::ifstream file(path, std::ios::binary);
  if (!file) return make_system_error(fmt::format("open {}", path.string()));
  std::string contents;
  std::array<char, 4096> block{};
  while (file && contents.size() <= limit_bytes) {
    file.read(block.data(), block.size());
    contents.append(block.data(), file.gcount());
  }
  if (file.bad()) return make_system_error(fmt::format("read {}", path.string()));
  if (contents.size() <= limit_bytes) return contents;
  return make_error(ErrorCode::invalid_argument,
                    fmt::format("{} exceeds the limit of {} bytes", path.string(), limit_bytes));
}

}  // namespace seqlink::client
