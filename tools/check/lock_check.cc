#include "check/lock_check.h"

#include <algorithm>
#include <map>

namespace seqlink::check {

Report check_locks(std::span<const LockRecord> steps, Findings& findings) {
  constexpr Violation kKind = Violation::monitor_linearizability;
  std::map<std::uint64_t, const LockRecord*> acquisitions;  // By token.
  std::map<std::uint64_t, std::uint64_t> tokens;            // By holder, like the next.
  std::map<std::uint64_t, std::uint64_t> fence_versions;
  for (const LockRecord& record : steps) {
    if (record.step == LockStep::acquisition) {
      tokens[record.holder] = record.version;
      findings.add_violation(kKind, acquisitions.emplace(record.version, &record).second ? 0 : 1,
                             "two holders of the lock have the token {}", record.version);
    } else if (record.step == LockStep::fence) {
      std::uint64_t& version = fence_versions.emplace(record.target, record.version).first->second;
      version = std::min(version, record.version);
    }
  }
  for (const LockRecord& record : steps) {
    const std::uint64_t token = tokens[record.holder];
    const auto next = acquisitions.upper_bound(token);
    const LockRecord* successor = next != acquisitions.end() ? next->second : nullptr;
    if (record.step == LockStep::conditional_write && successor != nullptr) {
      findings.add_violation(kKind, record.version > successor->version ? 1 : 0,
                             "the holder of token {} wrote version {}, after the lock had token {}", token,
                             record.version, successor->version);
    } else if (record.step == LockStep::last_valid_time && successor != nullptr) {
      findings.add_violation(kKind, record.invoke_us > successor->completion_us ? 1 : 0,
                             "the lease of token {} counted as valid {} us after token {} was granted", token,
                             record.invoke_us - successor->completion_us, successor->version);
    } else if (record.step == LockStep::plain_write && fence_versions.contains(record.holder)) {
      findings.add_violation(kKind, record.version > fence_versions[record.holder] ? 1 : 0,
                             "the holder of token {} wrote version {}, but was blocklisted before version {}",
                             token, record.version, fence_versions[record.holder]);
    }
  }
  const auto refusal_count = std::ranges::count(steps, LockStep::refusal, &LockRecord::step);
  if (fence_versions.empty() || refusal_count == 0)
    findings.add_error("the workload has lock_holders, but none was fenced and refused");
  return {
      {"acquisitions", acquisitions.size()}, {"fences", fence_versions.size()}, {"refusals", refusal_count}};
}

}  // namespace seqlink::check
