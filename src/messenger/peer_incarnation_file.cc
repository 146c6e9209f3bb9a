#include "messenger/peer_incarnation_file.h"

#include <fmt/core.h>

#include <charconv>
#include <sstream>

#include "common/file.h"
#include "common/log.h"
#include "common/result.h"

namespace seqlink::detail {
namespace {

constexpr std::string_view kHeader = "seqlink-peer-incarnations 1";

PeerIncarnationFile::Incarnations parse_incarnations(const std::string& contents,
                                                     const std::filesystem::path& path) {
  PeerIncarnationFile::Incarnations incarnations;
  std::istringstream lines(contents);
  std::string line;
  const bool has_header = std::getline(lines, line) && line == kHeader;
  bool is_damaged = !has_header;
  while (has_header && std::getline(lines, line)) {
    const std::string name = line.substr(0, line.find(' '));
    const char* end = line.data() + line.size();
    Incarnation incarnation;
    const auto parsed =
        std::from_chars(line.data() + std::min(name.size() + 1, line.size()), end, incarnation.value);
    if (parsed.ec == std::errc{} && parsed.ptr == end && validate_name(name)) {
      incarnations[name] = incarnation;
    } else {
      is_damaged = true;
    }
  }
  if (is_damaged) {
    SEQLINK_LOG(warning, "{} is damaged: expected \"{}\" and lines \"NAME NUMBER\"; ignoring the rest",
                path.string(), kHeader);
  }
  return incarnations;
}

}  // namespace

Result<PeerIncarnationFile::Incarnations> PeerIncarnationFile::open_file(
    const std::filesystem::path& directory, FileWriter write_file) {
  path_ = directory / "peer-incarnations";
  write_file_ = std::move(write_file);
  const Result<std::string> contents = read_file(path_);
  if (!contents && contents.error().code != ErrorCode::not_found)
    return tl::make_unexpected(contents.error());
  const std::lock_guard lock(mutex_);
  if (contents) incarnations_ = parse_incarnations(*contents, path_);
  is_open_ = true;
  return incarnations_;
}

bool PeerIncarnationFile::store_incarnation(std::string_view peer_name, Incarnation incarnation,
                                            std::function<void()> on_written) {
  const std::lock_guard lock(mutex_);
  if (!is_open_) return false;
  if (std::exchange(incarnations_[std::string(peer_name)], incarnation) == incarnation) return false;
  callbacks_.push_back(std::move(on_written));
  // Without a thread, the next change or close_file writes this one.
  is_writer_running_ =
      is_writer_running_ ||
      writer_.submit_job([this] { write_changes(); }, transport::HandshakeWorkers::kWaitingJobsPerThread);
  return is_writer_running_;
}

// One write covers all sessions that have opened during the previous one.
void PeerIncarnationFile::write_changes() {
  std::unique_lock lock(mutex_);
  while (!callbacks_.empty()) {
    const auto callbacks = std::exchange(callbacks_, {});
    std::string contents = fmt::format("{}\n", kHeader);
    for (const auto& [name, incarnation] : incarnations_)
      contents += fmt::format("{} {}\n", name, incarnation.value);
    const bool is_open = is_open_;
    lock.unlock();
    if (const Result<void> result = write_file_(path_, std::move(contents)); !result)
      SEQLINK_LOG(warning, "a restart will forget the peers' latest incarnations: {}",
                  result.error().message);
    if (is_open) {
      for (const auto& callback : callbacks) callback();
    }
    lock.lock();
  }
  is_writer_running_ = false;
}

void PeerIncarnationFile::close_file() {
  std::unique_lock lock(mutex_);
  is_open_ = false;
  lock.unlock();
  writer_.stop_threads();
  write_changes();
  write_file_ = nullptr;
}

}  // namespace seqlink::detail
