#include "common/client_id.h"

#include <fmt/core.h>
#include <sys/auxv.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <charconv>
#include <cstring>
#include <optional>

#include "common/assert.h"
#include "common/file.h"
#include "common/fnv.h"
#include "common/fork.h"
#include "common/siphash.h"

namespace seqlink {
namespace {

constexpr std::size_t kNumberDigitCount = 16;

bool is_client_number(std::string_view text) {
  return text.size() == kNumberDigitCount && text.find_first_not_of("0123456789abcdef") == std::string::npos;
}

// In clock ticks since the boot.
std::optional<std::uint64_t> read_start_time() {
  constexpr int kFieldsBeforeStartTime = 19;  // After "PID (NAME)", where NAME can hold any character.
  const std::string status = read_file("/proc/self/stat").value_or("");
  std::size_t offset = status.rfind(") ");
  for (int index = 0; index <= kFieldsBeforeStartTime && offset != std::string::npos; ++index)
    offset = status.find(' ', offset + 1);
  std::uint64_t start_time = 0;
  if (offset == std::string::npos ||
      std::from_chars(status.data() + offset + 1, status.data() + status.size(), start_time).ec !=
          std::errc{})
    return std::nullopt;
  return start_time;
}

// A process can hold several copies of the library, such as the Python module and libseqlink.so, which share
// no variable. So each derives the number from the random bytes that the kernel has given the program, and
// from what distinguishes the children that inherit those. The C library's stack protector uses the same
// bytes, so the hash must not reveal them.
std::uint64_t derive_process_number() {
  std::array<std::uint64_t, 2> key{};
  const std::optional<std::uint64_t> start_time = read_start_time();
  if (const auto address = ::getauxval(AT_RANDOM); address != 0 && start_time) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the auxiliary vector has integers.
    std::memcpy(key.data(), reinterpret_cast<const void*>(address), sizeof(key));
  } else {
    // Without /proc, a child could not be told from an earlier one with the same process ID.
    const int status = ::getentropy(key.data(), sizeof(key));
    SEQLINK_ASSERT(status == 0, "errno {}", errno);
  }
  struct stat pid_namespace{};
  ::stat("/proc/self/ns/pid", &pid_namespace);
  return compute_siphash(key, std::array<std::uint64_t, 3>{static_cast<std::uint64_t>(::getpid()),
                                                           start_time.value_or(0), pid_namespace.st_ino});
}

std::uint64_t get_process_number() {
  // The low byte is the fork generation that has derived it, so one atomic holds both and no lock is needed.
  static constinit std::atomic<std::uint64_t> cached_number = 0;
  constexpr std::uint64_t kGenerationMask = 0xff;
  [[maybe_unused]] const ForkDetector detector;  // Installs the handler that counts forks.
  const std::uint64_t generation = 1 + fork_generation % kGenerationMask;
  std::uint64_t number = cached_number;
  if ((number & kGenerationMask) != generation) {
    const std::uint64_t new_number = (derive_process_number() & ~kGenerationMask) | generation;
    if (cached_number.compare_exchange_strong(number, new_number)) number = new_number;
  }
  return number | kGenerationMask;  // Each copy of the library counts only the forks since it was loaded.
}

}  // namespace

ClientId make_client_id(std::string_view certificate_name, std::uint64_t client_number) {
  return fmt::format("{}@{:016x}", certificate_name, client_number);
}

std::string make_client_peer_name(std::string_view certificate_name, std::uint64_t client_number,
                                  std::uint64_t instance) {
  return client_number == 0 ? fmt::format("{}#{:016x}", certificate_name, instance)
                            : fmt::format("{}#{:016x}.{:016x}", certificate_name, client_number, instance);
}

bool is_shared_client_id(std::string_view client_id) { return client_id.ends_with("@0000000000000000"); }

std::string get_peer_name_prefix(std::string_view client_id) {
  if (is_shared_client_id(client_id)) return fmt::format("{}#", client_id.substr(0, client_id.find('@')));
  std::string prefix = std::string(client_id) + '.';
  std::ranges::replace(prefix, '@', '#');
  return prefix;
}

detail::ClientKey make_client_key(std::string_view client_id) {
  const std::string_view name = client_id.substr(0, client_id.find('@'));
  const std::string_view number = client_id.substr(std::min(name.size() + 1, client_id.size()));
  detail::ClientKey key{.name_hash = hash_fnv1a(name)};
  std::from_chars(number.data(), number.data() + number.size(), key.number, 16);
  return key;
}

std::uint64_t get_client_number(std::uint64_t client_index) {
  constexpr std::uint64_t kOddMultiplier =
      0x9e3779b97f4a7c15;  // So different indexes give different numbers.
  return std::max<std::uint64_t>(get_process_number() + client_index * kOddMultiplier, 1);
}

ClientId get_client_id(std::string_view peer_name) {
  const std::string_view name = get_certificate_name(peer_name);
  const std::string_view suffix = peer_name.substr(std::min(name.size() + 1, peer_name.size()));
  const std::string_view number = suffix.substr(0, kNumberDigitCount);
  if (name == peer_name) return {};
  if (!is_client_number(number) || !suffix.substr(kNumberDigitCount).starts_with('.'))
    return make_client_id(name, 0);
  return fmt::format("{}@{}", name, number);
}

Result<void> validate_client_id(std::string_view client_id) {
  const std::size_t separator = client_id.find('@');
  if (separator != std::string_view::npos && validate_name(client_id.substr(0, separator)) &&
      is_client_number(client_id.substr(separator + 1)))
    return {};
  return make_error(
      ErrorCode::invalid_argument,
      fmt::format("client_id {:?} must be a certificate's name, '@' and 16 digits from 0-9 and a-f",
                  client_id.substr(0, 100)));
}

}  // namespace seqlink
