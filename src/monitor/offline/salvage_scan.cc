#include "monitor/offline/salvage_scan.h"

#include <algorithm>

namespace seqlink::monitor {
namespace {

constexpr int kMaxByte = 255;
// Exceeds every key of a store.
constexpr std::size_t kMaxSearchedKeyBytes = std::size_t{16} << 10;

// No index of a damaged file can be trusted, so this searches the key space for a key at which a scan starts.
class DamageEndSearch {
 public:
  DamageEndSearch(const Snapshot& snapshot, std::string failed_key)
      : snapshot_(snapshot), failed_key_(std::move(failed_key)) {}

  // Returns nothing if no later record is readable.
  [[nodiscard]] std::optional<std::string> find_start_key() const {
    // First the longest prefix of the failed key that the damage does not cover, then one byte at a time.
    std::string prefix = failed_key_;
    std::optional<int> byte = find_next_byte(prefix, 0);
    while (!byte) {
      if (prefix.empty()) return std::nullopt;
      const int first_byte = static_cast<unsigned char>(prefix.back()) + 1;
      prefix.pop_back();
      byte = find_next_byte(prefix, first_byte);
    }
    std::string start_key = prefix + static_cast<char>(*byte);
    while (byte != 0 && prefix.size() < kMaxSearchedKeyBytes) {
      prefix += static_cast<char>(byte ? *byte - 1 : kMaxByte);
      byte = find_next_byte(prefix, 0);
      if (byte) start_key = prefix + static_cast<char>(*byte);
    }
    return start_key;
  }

 private:
  // A byte from `first_byte` on at which a scan starts, although it fails at the byte before. The steps
  // double, so that the nearest one is found.
  [[nodiscard]] std::optional<int> find_next_byte(const std::string& prefix, int first_byte) const {
    const auto is_readable = [&](int byte) {
      const std::string key = prefix + static_cast<char>(byte);
      return key > failed_key_ && snapshot_.scan_records(key, [](auto, auto) { return false; });
    };
    int failed_byte = first_byte - 1;
    for (int step = 1; failed_byte < kMaxByte; step *= 2) {
      int byte = std::min(failed_byte + step, kMaxByte);
      if (!is_readable(byte)) {
        failed_byte = byte;
        continue;
      }
      while (failed_byte + 1 < byte) {
        const int middle = (failed_byte + byte) / 2;
        (is_readable(middle) ? byte : failed_byte) = middle;
      }
      return byte;
    }
    return std::nullopt;
  }

  const Snapshot& snapshot_;
  const std::string failed_key_;
};

}  // namespace

Result<void> scan_readable_records(
    const Snapshot& snapshot,
    const std::function<void(std::string_view key, std::string_view value)>& visit) {
  Result<void> first_result;
  for (std::optional<std::string> next_key = ""; next_key;) {
    Result<void> result =
        snapshot.scan_records(std::string(*next_key), [&](std::string_view key, std::string_view value) {
          next_key->assign(key).push_back('\0');
          visit(key, value);
          return true;
        });
    if (result) break;
    if (result.error().code != ErrorCode::corrupt_data) return result;
    if (first_result) first_result = std::move(result);
    next_key = DamageEndSearch(snapshot, *next_key).find_start_key();
  }
  return first_result;
}

}  // namespace seqlink::monitor
