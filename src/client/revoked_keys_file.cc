#include "client/revoked_keys_file.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>
#include <ranges>

#include "common/file.h"
#include "common/result.h"

namespace seqlink::client {
namespace {

constexpr std::string_view kFileName = "revoked-keys";
constexpr std::size_t kFingerprintDigitCount = 64;

}  // namespace

Result<void> validate_key_fingerprint(std::string_view key_fingerprint) {
  if (key_fingerprint.size() == kFingerprintDigitCount &&
      key_fingerprint.find_first_not_of("0123456789abcdef") == std::string_view::npos)
    return {};
  return make_error(
      ErrorCode::invalid_argument,
      fmt::format("key_fingerprint must be {} lowercase hexadecimal digits", kFingerprintDigitCount));
}

Result<std::set<std::string>> read_revoked_keys(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kFileName;
  std::set<std::string> keys;
  const Result<std::string> contents = read_file(path);
  if (!contents && contents.error().code == ErrorCode::not_found) return keys;
  SEQLINK_RETURN_IF_ERROR(contents);
  std::size_t line_number = 0;
  for (const auto line : std::views::split(*contents, '\n')) {
    ++line_number;
    if (line.empty()) continue;
    if (const auto checked = validate_key_fingerprint(*keys.emplace(line.begin(), line.end()).first);
        !checked) {
      return make_error(ErrorCode::invalid_argument,
                        fmt::format("{}:{}: {}", path.string(), line_number, checked.error().message));
    }
  }
  return keys;
}

Result<void> load_revoked_keys(const ProcessConfig& config, ClusterDirectory& directory) {
  if (config.credentials_directory.empty()) return {};
  const Result<std::set<std::string>> keys = read_revoked_keys(config.credentials_directory);
  SEQLINK_RETURN_IF_ERROR(keys);
  proto::Directory update;
  update.set_cluster_id(directory.get_cluster_id());
  update.mutable_revoked_keys()->Add(keys->begin(), keys->end());
  return directory.apply_update(update).map([](bool) {});
}

Result<void> add_revoked_keys(const std::filesystem::path& directory, const std::set<std::string>& keys) {
  Result<std::set<std::string>> all_keys = read_revoked_keys(directory);
  SEQLINK_RETURN_IF_ERROR(all_keys);
  if (std::ranges::includes(*all_keys, keys)) return {};
  all_keys->insert(keys.begin(), keys.end());
  std::string contents;
  for (const std::string& key : *all_keys) contents += key + '\n';
  const std::filesystem::path path = directory / kFileName;
  SEQLINK_RETURN_IF_ERROR(write_file_atomically(path, contents));
  // Whatever the umask, because a monitor that runs as another user does not start without reading it.
  if (::chmod(path.c_str(), 0644) != 0) return make_system_error("chmod " + path.string());
  return {};
}

}  // namespace seqlink::client
