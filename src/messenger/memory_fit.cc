#include "messenger/memory_fit.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "common/allocation.h"
#include "common/file.h"
#include "common/log.h"
#include "common/result.h"
#include "flow/message_limits.h"

namespace seqlink::detail {
namespace {

using flow::subtract_saturating;

constexpr std::size_t kMiB = std::size_t{1} << 20;
constexpr std::size_t kMinFittedLimitBytes = 16 * kMiB;
// Other processes choose the sizes that a server receives, so it does not start with a much lower maximum.
constexpr std::size_t kMinServerMessageBytes = 16 * kMiB;
// Four channels with messages of this fraction are the most that a limit carries.
constexpr std::size_t kMaxPayloadDivisor = 9;

void lower_limit(MemoryLimit& tightest, std::string name, std::size_t limit_bytes, std::size_t used_bytes) {
  const std::size_t available_bytes = subtract_saturating(limit_bytes, used_bytes);
  if (available_bytes < tightest.available_bytes) tightest = {std::move(name), limit_bytes, available_bytes};
}

void read_resource_limits(const std::filesystem::path& root, MemoryLimit& tightest) {
  std::array<std::size_t, 6> page_counts{};  // The first is the address space, and the last the data.
  std::ifstream statm(root / "proc/self/statm");
  for (std::size_t& page_count : page_counts) statm >> page_count;
  for (const auto& [resource, name, page_count] :
       {std::tuple(RLIMIT_AS, "RLIMIT_AS", page_counts.front()),
        std::tuple(RLIMIT_DATA, "RLIMIT_DATA", page_counts.back())}) {
    rlimit limit{};
    if (::getrlimit(resource, &limit) == 0 && limit.rlim_cur != RLIM_INFINITY)
      lower_limit(tightest, name, limit.rlim_cur, page_count * static_cast<std::size_t>(::getpagesize()));
  }
}

// Each line of /proc/self/cgroup is ID:CONTROLLERS:PATH. Version 2 has no controllers, and "max" for no
// limit.
void read_control_group_limits(const std::filesystem::path& root, MemoryLimit& tightest) {
  std::istringstream groups(read_file(root / "proc/self/cgroup").value_or(""));
  groups.exceptions(std::ios::badbit);  // getline would hide std::bad_alloc.
  for (std::string id, controllers, path; std::getline(groups, id, ':') &&
                                          std::getline(groups, controllers, ':') &&
                                          std::getline(groups, path);) {
    if (!controllers.empty() && controllers != "memory") continue;
    for (auto group = std::filesystem::path(path).relative_path();; group = group.parent_path()) {
      const std::filesystem::path file = root / "sys/fs/cgroup" / controllers / group /
                                         (controllers.empty() ? "memory.max" : "memory.limit_in_bytes");
      if (std::size_t limit_bytes = 0; std::ifstream(file) >> limit_bytes)
        lower_limit(tightest, file.string(), limit_bytes, 0);
      if (group.empty()) break;
    }
  }
}

// Each peer group has both limits, and so have the other peers together.
std::size_t count_limit_pairs(const MessengerConfig& config) {
  return 1 +
         static_cast<std::size_t>(std::ranges::count(config.peer_groups, true, &PeerGroup::reserves_memory));
}

}  // namespace

std::array<std::size_t, 2> get_fitted_limits(const MessengerConfig& config, const MemoryLimit& memory) {
  const std::size_t default_bytes = MessengerConfig().send_queue_limit_bytes;
  std::array limits{config.send_queue_limit_bytes, config.inbox_limit_bytes};
  const auto default_count = static_cast<std::size_t>(std::ranges::count(limits, default_bytes));
  const std::size_t excess_bytes =
      subtract_saturating(limits[0] + limits[1], memory.available_bytes / count_limit_pairs(config) / 8 * 7);
  if (default_count == 0 || excess_bytes == 0) return limits;
  const std::size_t fitted_bytes =
      subtract_saturating(default_bytes, (excess_bytes + default_count - 1) / default_count);
  std::ranges::replace(limits, default_bytes, std::max(kMinFittedLimitBytes, fitted_bytes / kMiB * kMiB));
  return limits;
}

std::size_t get_unreserved_bytes(const MessengerConfig& config, const MemoryLimit& memory) {
  const auto [send_bytes, inbox_bytes] = get_fitted_limits(config, memory);
  return subtract_saturating(memory.available_bytes / 8 * 7,
                             count_limit_pairs(config) * (send_bytes + inbox_bytes));
}

MemoryLimit read_memory_limit(const std::filesystem::path& root) {
  MemoryLimit tightest;
  retry_allocation([&] {
    read_resource_limits(root, tightest);
    read_control_group_limits(root, tightest);
  });
  return tightest;
}

std::size_t get_fitted_limit(const MessengerConfig& config, const MemoryLimit& memory) {
  return std::ranges::min(get_fitted_limits(config, memory));
}

Result<void> fit_limits_to_memory(MessengerConfig& config, const MemoryLimit& memory) {
  const auto [send_bytes, inbox_bytes] = get_fitted_limits(config, memory);
  const std::size_t pair_count = count_limit_pairs(config);
  const bool fits = send_bytes + inbox_bytes <= memory.available_bytes / pair_count;
  if (fits && send_bytes == config.send_queue_limit_bytes && inbox_bytes == config.inbox_limit_bytes)
    return {};

  const std::size_t limit_bytes = std::min(send_bytes, inbox_bytes);
  std::vector<std::size_t> maxima = config.channel_max_message_bytes;
  bool keeps_messages = true;
  if (maxima.empty()) {
    const std::size_t max_bytes =
        flow::derive_message_limits(std::min(config.send_queue_limit_bytes, config.inbox_limit_bytes),
                                    config.max_message_bytes)
            .payload_bytes[0];
    maxima.assign(flow::kFirstSmallChannel,
                  std::min(max_bytes, limit_bytes / kMaxPayloadDivisor / kMiB * kMiB));
    keeps_messages = config.is_client || maxima[0] >= std::min(max_bytes, kMinServerMessageBytes);
  }
  const std::string cause = fmt::format(
      "send_queue_limit_bytes {} and inbox_limit_bytes {}{} do not fit in the memory limit {} of {} bytes",
      config.send_queue_limit_bytes, config.inbox_limit_bytes,
      pair_count > 1 ? fmt::format(", {} times with peer_groups,", pair_count) : "", memory.name,
      memory.limit_bytes);
  if (!fits || !keeps_messages ||
      flow::get_sufficient_limit(limit_bytes, config.max_message_bytes, maxima) != limit_bytes) {
    return make_error(ErrorCode::resource_exhausted,
                      fmt::format("{}; raise it, or set queue limits that add up to at most {} bytes", cause,
                                  memory.available_bytes / pair_count / 8 * 7));
  }
  SEQLINK_LOG(warning, "{}: {}; using {} and {}, with payloads of at most {} bytes", config.name, cause,
              send_bytes, inbox_bytes, maxima[0]);
  config.send_queue_limit_bytes = send_bytes;
  config.inbox_limit_bytes = inbox_bytes;
  config.channel_max_message_bytes = std::move(maxima);
  return {};
}

}  // namespace seqlink::detail
