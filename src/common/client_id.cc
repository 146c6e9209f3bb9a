#include "common/client_id.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "common/assert.h"
#include "common/fork.h"

namespace seqlink {
namespace {

constexpr std::size_t kNumberDigitCount = 16;

bool is_client_number(std::string_view text) {
  return text.size() == kNumberDigitCount && text.find_first_not_of("0123456789abcdef") == std::string::npos;
}

std::uint64_t get_process_number() {
  // The low byte is the fork generation that has drawn it, so one atomic holds both and no lock is needed.
  static constinit std::atomic<std::uint64_t> process_number = 0;
  constexpr std::uint64_t kGenerationMask = 0xff;
  [[maybe_unused]] const ForkDetector detector;  // Installs the handler that counts forks.
  const std::uint64_t generation = 1 + fork_generation % kGenerationMask;
  std::uint64_t number = process_number;
  if ((number & kGenerationMask) == generation) return number;
  std::uint64_t drawn_number = 0;
  const int status = ::getentropy(&drawn_number, sizeof(drawn_number));
  SEQLINK_ASSERT(status == 0, "errno {}", errno);
  drawn_number = (drawn_number & ~kGenerationMask) | generation;
  return process_number.compare_exchange_strong(number, drawn_number) ? drawn_number : number;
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
