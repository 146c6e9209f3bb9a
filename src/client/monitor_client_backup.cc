// MonitorClient::write_backup. monitor/service/backup_service.h explains why the file is complete.
#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <set>
#include <thread>

#include "client/monitor_client_state.h"
#include "common/file.h"

namespace seqlink {
namespace {

using client::proto::BackupChunk;
using client::proto::Request;
using client::proto::Response;

constexpr auto kProgressInterval = std::chrono::milliseconds(100);
constexpr auto kCatchUpPollInterval = std::chrono::milliseconds(20);

// One attempt to copy the file from one monitor.
class BackupTransfer {
 public:
  // `read_index` is the response to a linearizable read.
  BackupTransfer(client::RequestRouter& router, const std::string& monitor_name, const Response& read_index,
                 const BackupProgressHandler& on_progress)
      : router_(router), on_progress_(on_progress), status_{.monitor_name = monitor_name} {
    request_.mutable_backup()->set_min_version(read_index.index());
    *request_.mutable_backup()->mutable_write_position() = read_index.position();
  }

  [[nodiscard]] Result<void> copy_file(const ByteSink& write_bytes) {
    Result<void> copied = copy_chunks(write_bytes);
    if (!copied) {
      request_.mutable_backup()->set_is_cancelled(true);
      request_chunk();
    }
    return copied;
  }

  [[nodiscard]] const BackupStatus& get_status() const { return status_; }
  // Whether another monitor can avoid the error of copy_file.
  [[nodiscard]] bool has_monitor_failed() const { return has_monitor_failed_; }

 private:
  [[nodiscard]] Duration get_timeout() const { return router_.get_options().request_timeout; }

  Result<void> copy_chunks(const ByteSink& write_bytes) {
    for (Result<BackupChunk> chunk = receive_first_chunk();; chunk = receive_chunk()) {
      SEQLINK_RETURN_IF_ERROR(chunk);
      while (!chunk->is_last() && responses_.size() < client::kBackupWindowChunks) request_chunk();
      SEQLINK_RETURN_IF_ERROR(write_bytes(chunk->data()));
      status_.version = chunk->version();
      status_.copied_bytes = chunk->copied_bytes();
      status_.total_bytes = chunk->total_bytes();
      if (chunk->is_last()) return {};
    }
  }

  Result<BackupChunk> receive_first_chunk() {
    static std::atomic<std::uint64_t> last_transfer_id;
    for (const TimePoint deadline = Clock::now() + get_timeout(); Clock::now() < deadline;) {
      responses_.clear();
      request_.mutable_backup()->set_transfer_id(++last_transfer_id);
      request_.mutable_backup()->set_chunk_index(0);
      request_chunk();
      Result<BackupChunk> chunk = receive_chunk();
      if (!chunk || !chunk->is_behind()) return chunk;
      std::this_thread::sleep_for(kCatchUpPollInterval);
    }
    return fail_monitor({ErrorCode::unavailable, fmt::format("its store has not reached version {}",
                                                             request_.backup().min_version())});
  }

  void request_chunk() {
    // A request waits behind the others of the window, so receive_chunk applies the timeout.
    responses_.push_back(client::start_call<Response>([&](auto done) {
      router_.send_to_monitor(status_.monitor_name, request_, 2 * client::kBackupWindowChunks * get_timeout(),
                              std::move(done));
    }));
    request_.mutable_backup()->set_chunk_index(request_.backup().chunk_index() + 1);
  }

  Result<BackupChunk> receive_chunk() {
    const TimePoint deadline = Clock::now() + get_timeout();
    while (true) {
      if (on_progress_ && !on_progress_(status_))
        return make_error(ErrorCode::shutting_down, "the backup was cancelled");
      if (responses_.front().wait_for(kProgressInterval) == std::future_status::ready) break;
      if (Clock::now() < deadline) continue;
      return fail_monitor(
          {ErrorCode::unavailable, fmt::format("it has sent no data for {} s",
                                               std::chrono::duration<double>(get_timeout()).count())});
    }
    Result<Response> response = responses_.front().get();
    responses_.pop_front();
    if (response) return std::move(*response->mutable_backup());
    return fail_monitor(response.error());
  }

  tl::unexpected<Error> fail_monitor(Error error) {
    has_monitor_failed_ = true;
    return tl::make_unexpected(std::move(error));
  }

  client::RequestRouter& router_;
  const BackupProgressHandler& on_progress_;
  BackupStatus status_;
  Request request_;  // Of the next chunk.
  std::deque<std::future<Result<Response>>> responses_;
  bool has_monitor_failed_ = false;
};

// The most recent follower comes first, to spare the leader's disk and link.
void sort_by_preference(std::vector<MonitorStatus>& monitors) {
  std::ranges::sort(monitors, std::greater<>(), [](const MonitorStatus& monitor) {
    const bool is_follower = monitor.state == "follower";
    return std::tuple(is_follower || monitor.state == "leader", monitor.disk_damage.empty(), is_follower,
                      monitor.applied_index);
  });
}

}  // namespace

Result<BackupStatus> MonitorClient::write_backup(const std::filesystem::path& path,
                                                 const BackupProgressHandler& on_progress) {
  const Result<std::filesystem::path> output_path = resolve_output_path(path);
  SEQLINK_RETURN_IF_ERROR(output_path);
  Request read;
  read.mutable_get_access();  // A linearizable read that only an administrator may make.
  const Result<Response> read_index = client::call_leader(*state_->router, std::move(read));
  SEQLINK_RETURN_IF_ERROR(read_index);

  std::set<std::string> failed_names;
  std::vector<std::string> failures;
  while (true) {
    Result<std::vector<MonitorStatus>> monitors = get_monitor_statuses();
    SEQLINK_RETURN_IF_ERROR(monitors);
    std::erase_if(*monitors,
                  [&](const MonitorStatus& monitor) { return failed_names.contains(monitor.name); });
    if (monitors->empty()) break;
    sort_by_preference(*monitors);
    const MonitorStatus& monitor = monitors->front();
    BackupTransfer transfer(*state_->router, monitor.name, *read_index, on_progress);
    Result<void> written = stream_file_atomically(
        *output_path, [&](const ByteSink& write_bytes) { return transfer.copy_file(write_bytes); }, 0600);
    if (!transfer.has_monitor_failed()) return written.map([&] { return transfer.get_status(); });
    failed_names.insert(monitor.name);
    failures.push_back(fmt::format("{}: {}", monitor.name, written.error().message));
  }
  return make_error(ErrorCode::unavailable,
                    fmt::format("no monitor has provided a backup, and {} is unchanged ({})", path.string(),
                                fmt::join(failures, "; ")));
}

}  // namespace seqlink
