#include "messenger/incarnation_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>

#include <algorithm>
#include <charconv>
#include <future>

#include "common/allocation.h"
#include "common/incarnation.h"
#include "common/log.h"
#include "common/result.h"
#include "common/thread.h"

namespace seqlink::detail {
namespace {

constexpr std::string_view kMagic = "seqlink-incarnation";
constexpr int kFormatVersion = 1;
constexpr Duration kDeadlinePollInterval = std::chrono::milliseconds(100);

Result<Incarnation> read_incarnation(const std::filesystem::path& path) {
  const auto contents = read_file(path);
  if (!contents && contents.error().code == ErrorCode::not_found) return Incarnation{};
  SEQLINK_RETURN_IF_ERROR(contents);
  const std::string prefix = fmt::format("{} {} ", kMagic, kFormatVersion);
  if (contents->starts_with(prefix)) {
    Incarnation stored;
    const auto parsed =
        std::from_chars(contents->data() + prefix.size(), contents->data() + contents->size(), stored.value);
    if (parsed.ec == std::errc{} && stored < get_max_incarnation()) return stored;
  }
  // As with an empty directory, a peer that knows a higher incarnation makes this process advance.
  SEQLINK_LOG(warning, "{} is damaged: expected \"{}NUMBER\"; taking the incarnation from the wall clock",
              path.string(), prefix);
  return Incarnation{};
}

Result<void> check_incarnation(Incarnation incarnation) {
  const Incarnation maximum = get_max_incarnation();
  if (incarnation <= maximum) return {};
  return make_error(ErrorCode::invalid_argument, fmt::format("incarnation {} exceeds the current maximum {}",
                                                             incarnation.value, maximum.value));
}

}  // namespace

Result<IncarnationFile> IncarnationFile::open(const std::filesystem::path& directory) {
  IncarnationFile file;
  if (directory.empty()) return file;
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (error) return make_system_error("create data_directory " + directory.string(), error.value());
  file.lock_ = std::make_shared<FileDescriptor>(FileDescriptor::create_close_on_fork(
      [&] { return ::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC); }));
  if (!*file.lock_) return make_system_error("open data_directory " + directory.string());
  if (::flock(file.lock_->get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return make_system_error("lock data_directory " + directory.string());
    return make_error(ErrorCode::already_exists,
                      fmt::format("data_directory {} is locked by another process", directory.string()));
  }
  file.path_ = directory / "incarnation";
  if (!directory.is_absolute())
    file.path_ = retry_allocation([&] { return std::filesystem::current_path(error); }) / file.path_;
  if (error) return make_system_error("resolve data_directory " + directory.string(), error.value());
  const auto stored = read_incarnation(file.path_);
  SEQLINK_RETURN_IF_ERROR(stored);
  file.initial_ = file.stored_ = *stored;
  return file;
}

Result<Incarnation> IncarnationFile::take_incarnation(Incarnation floor) {
  SEQLINK_RETURN_IF_ERROR(check_incarnation(floor));
  const Incarnation incarnation = std::max(std::max(stored_, floor).get_next(), {get_wall_clock_us()});
  SEQLINK_RETURN_IF_ERROR(store_incarnation(incarnation));
  return incarnation;
}

Result<void> IncarnationFile::write_contents(const std::filesystem::path& path, std::string contents) const {
  return run_write(path, [path, text = std::move(contents)] { return write_file_atomically(path, text); });
}

Result<void> IncarnationFile::run_write(const std::filesystem::path& path,
                                        std::function<Result<void>()> write_file) const {
  if (write_deadline_ == nullptr) return write_file();
  const auto make_timeout_error = [&] {
    return make_error(ErrorCode::timed_out,
                      fmt::format("the write of {} has not ended in time", path.string()));
  };
  if (Clock::now() >= write_deadline_->load()) return make_timeout_error();
  // The lock keeps a successor from starting before this write, which would replace its higher number, has
  // ended.
  std::packaged_task<Result<void>()> task([lock = lock_, write = std::move(write_file)] { return write(); });
  std::future<Result<void>> result = task.get_future();
  auto thread = create_library_thread("seqlink-store", std::move(task));
  SEQLINK_RETURN_IF_ERROR(thread);
  while (result.wait_for(kDeadlinePollInterval) == std::future_status::timeout) {
    if (Clock::now() < write_deadline_->load()) continue;
    thread->detach();
    return make_timeout_error();
  }
  thread->join();
  return result.get();
}

Result<void> IncarnationFile::store_incarnation(Incarnation incarnation) {
  if (incarnation <= stored_) return {};
  SEQLINK_RETURN_IF_ERROR(check_incarnation(incarnation));
  if (!path_.empty()) {
    // In place, because a process must be able to start on a full disk in order to delete something.
    const std::string text = fmt::format("{} {} {}\n", kMagic, kFormatVersion, incarnation.value);
    SEQLINK_RETURN_IF_ERROR(
        run_write(path_, [path = path_, text] { return overwrite_small_file(path, text); }));
  }
  stored_ = incarnation;
  return {};
}

}  // namespace seqlink::detail
