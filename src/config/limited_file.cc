#include "config/limited_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <array>

#include "common/file.h"

namespace seqlink::config {

Result<std::string> read_limited_stream(int descriptor, std::string_view name, std::size_t limit_bytes) {
  std::string contents;
  std::array<char, 65536> block;
  while (contents.size() <= limit_bytes) {
    const ssize_t size = TEMP_FAILURE_RETRY(::read(descriptor, block.data(), block.size()));
    if (size < 0) return make_system_error(fmt::format("read {}", name));
    if (size == 0) return contents;
    contents.append(block.data(), static_cast<std::size_t>(size));
  }
  return make_error(ErrorCode::invalid_argument,
                    fmt::format("{} exceeds the limit of {} bytes", name, limit_bytes));
}

Result<std::string> read_limited_file(const std::filesystem::path& path, std::size_t limit_bytes) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return make_system_error(fmt::format("open {}", path.string()));
  return read_limited_stream(file.get(), path.string(), limit_bytes);
}

}  // namespace seqlink::config
