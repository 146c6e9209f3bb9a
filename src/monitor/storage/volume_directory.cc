#include "monitor/storage/volume_directory.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <optional>
#include <random>

#include "common/file.h"
#include "common/log.h"
#include "common/result.h"
#include "monitor/storage/list_directory.h"

namespace seqlink::monitor {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kVolumePrefix = "volume-";
constexpr const char* kEarlierNamesFile = "EARLIER_NAMES";

struct VolumeName {
  std::uint32_t id = 0;
  std::uint64_t count = 0;
};

std::string format_name(VolumeName name) {
  return fmt::format("{}{:08x}-{}", kVolumePrefix, name.id, name.count);
}

std::optional<VolumeName> parse_name(const fs::path& path) {
  const std::string text = path.filename();
  if (!text.starts_with(kVolumePrefix)) return std::nullopt;
  VolumeName name;
  const char* end = text.data() + text.size();
  std::from_chars(text.data() + kVolumePrefix.size(), end, name.id, 16);
  std::from_chars(text.data() + text.rfind('-') + 1, end, name.count);
  return text == format_name(name) ? std::optional(name) : std::nullopt;
}

std::uint32_t draw_positive_number() {
  std::random_device random_device;
  return std::uniform_int_distribution<std::uint32_t>(1)(random_device);
}

Result<void> record_name(const fs::path& volume) {
  const fs::path path = volume / kEarlierNamesFile;
  const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600));
  const std::string line = volume.filename().string() + '\n';
  if (!file || ::write(file.get(), line.data(), line.size()) != std::ssize(line) || ::fsync(file.get()) != 0)
    return make_system_error("append to " + path.string());
  return sync_directory(volume);
}

}  // namespace

Result<std::vector<fs::path>> list_volumes(const fs::path& data_directory) {
  std::vector<fs::path> volumes;
  std::error_code error;
  for (const auto& entry : list_directory(data_directory, error)) {
    if (parse_name(entry.path())) volumes.push_back(entry.path());
  }
  if (error) return make_system_error("list " + data_directory.string(), error.value());
  std::ranges::sort(volumes, std::greater(), [](const fs::path& path) { return parse_name(path)->count; });
  return volumes;
}

fs::path draw_volume_path(const fs::path& data_directory) {
  return data_directory / format_name({.id = draw_positive_number()});
}

Result<bool> is_later_state(const fs::path& volume, const fs::path& other_volume) {
  const Result<std::string> names = read_file(volume / kEarlierNamesFile);
  if (!names && names.error().code == ErrorCode::not_found) return false;
  SEQLINK_RETURN_IF_ERROR(names);
  return names->find(other_volume.filename().string() + '\n') != std::string::npos;
}

Result<fs::path> advance_volume(const fs::path& volume) {
  // A start must be able to free a full disk. Without the record, a copy with this name only stops a start.
  if (const Result<void> recorded = record_name(volume); !recorded)
    SEQLINK_LOG(warning, "the volume's previous name was not recorded: {}", recorded.error().message);
  VolumeName name = *parse_name(volume);
  name.count += draw_positive_number();
  fs::path path = volume.parent_path() / format_name(name);
  return rename_durably(volume, path).map([&] { return path; });
}

Result<void> rename_durably(const fs::path& source, const fs::path& destination) {
  if (::rename(source.c_str(), destination.c_str()) != 0)
    return make_system_error(fmt::format("rename {} to {}", source.string(), destination.string()));
  SEQLINK_RETURN_IF_ERROR(sync_directory(destination.parent_path()));
  return source.parent_path() == destination.parent_path() ? Result<void>{}
                                                           : sync_directory(source.parent_path());
}

}  // namespace seqlink::monitor
