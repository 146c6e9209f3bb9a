#include "bench/daemon/control_block.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "common/file.h"
#include "common/result.h"

namespace seqlink::bench {
namespace {

constexpr std::uint32_t kFormatVersion = 1;

std::size_t get_file_size(std::uint32_t daemon_count) {
  return sizeof(ControlHeader) + daemon_count * sizeof(DaemonSlot);
}

Result<std::shared_ptr<ControlHeader>> map_file(const FileDescriptor& file, std::size_t size) {
  void* address = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (address == MAP_FAILED) return make_system_error("map the control file");
  return std::shared_ptr<ControlHeader>(static_cast<ControlHeader*>(address),
                                        [size](ControlHeader* header) { ::munmap(header, size); });
}

}  // namespace

void SharedAddress::store_address(const Address& address) {
  ip = {};
  address.ip.copy(ip.data(), ip.size() - 1);
  port = address.port;
}

Address get_listen_address(Address address, bool listens_on_any_ip) {
  if (listens_on_any_ip) address.ip = address.ip.find(':') == std::string::npos ? "0.0.0.0" : "::";
  return address;
}

Result<ControlBlock> ControlBlock::create(const std::filesystem::path& path, const RunSettings& settings) {
  const FileDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  if (!file) return make_system_error(fmt::format("create {}", path.string()));
  // Allocated now, so that a full disk cannot raise SIGBUS later.
  const std::size_t size = get_file_size(settings.daemon_count);
  if (const int error = ::posix_fallocate(file.get(), 0, static_cast<off_t>(size)); error != 0) {
    return make_system_error(fmt::format("allocate {}", path.string()), error);
  }
  auto header = map_file(file, size);
  SEQLINK_RETURN_IF_ERROR(header);
  (*header)->format_version = kFormatVersion;
  (*header)->settings = settings;
  return ControlBlock(std::move(*header));
}

Result<ControlBlock> ControlBlock::open(const std::filesystem::path& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDWR | O_CLOEXEC));
  struct stat status{};
  if (!file || ::fstat(file.get(), &status) != 0)
    return make_system_error(fmt::format("open {}", path.string()));
  const auto size = static_cast<std::size_t>(status.st_size);
  auto header = map_file(file, size);
  SEQLINK_RETURN_IF_ERROR(header);
  if ((*header)->format_version != kFormatVersion ||
      size != get_file_size((*header)->settings.daemon_count)) {
    return make_error(ErrorCode::corrupt_data, fmt::format("{} is not a control file of format version {}",
                                                           path.string(), kFormatVersion));
  }
  return ControlBlock(std::move(*header));
}

}  // namespace seqlink::bench
