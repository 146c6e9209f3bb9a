// The monitor simulator's random faults, while an administrator takes one online backup after another, each
// from any monitor. A finished file must match its digest, and hold every entry that was committed before it
// began.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <sstream>

#include "common/assert.h"
#include "monitor/offline/backup_file.h"
#include "simulation/monitor/node_workload.h"
#include "simulation/monitor/random_run.h"

namespace seqlink::monitor_simulation {
namespace {

using client::proto::Request;

class BackupWorkload final : public Workload {
 public:
  BackupWorkload() {
    clients_.handle_backup_response = [this](Cluster& cluster, const Message& message) {
      handle_response(cluster, message);
    };
  }

  std::unique_ptr<Process> create_process(Cluster& cluster, MonitorId id) override {
    return clients_.create_process(cluster, id);
  }
  void submit_operation(Cluster& cluster) override {
    clients_.submit_operation(cluster);
    if (cluster.scheduler.get_time() >= next_start_time_) start_backup(cluster);
  }
  void verify_history(Cluster& cluster) override { clients_.verify_history(cluster); }
  void forget_history() override {
    clients_.forget_history();
    abandon_backup();
  }

  std::uint64_t finished_count = 0;
  std::uint64_t refused_count = 0;
  std::uint64_t behind_count = 0;

 private:
  // A backup without a response for this long is abandoned, as by a killed command.
  static constexpr Duration kIdleInterval = std::chrono::milliseconds(300);

  void abandon_backup() { ++backup_number_; }

  void start_backup(Cluster& cluster) {
    abandon_backup();
    next_start_time_ = cluster.scheduler.get_time() + kIdleInterval;
    commit_index_at_start_ = cluster.checker.get_commit_index();
    provider_ = cluster.scheduler.draw_below(cluster.get_machine_count());
    Request request;
    request.mutable_get_access();
    // A deposed leader is as likely a recipient as the current one.
    for (MonitorId offset = 0; offset < cluster.get_machine_count(); ++offset) {
      const MonitorId id = (provider_ + offset) % cluster.get_machine_count();
      if (cluster.is_leading(id)) return send_request(cluster, id, request);
    }
  }

  void send_request(Cluster& cluster, MonitorId id, Request request) {
    request.set_request_number(backup_number_);
    const auto input = [this, id, message = client::encode_message(client::MessageType::request, request)] {
      clients_.get_process(id).get_node().handle_client_message("admin.backup", message);
    };
    // A response must not re-enter the node.
    cluster.scheduler.schedule_after(Duration::zero(),
                                     [&cluster, id, input] { cluster.deliver_input(id, input); });
  }

  void handle_response(Cluster& cluster, const Message& message) {
    client::proto::Response response;
    SEQLINK_ASSERT(client::decode_message(message, client::MessageType::response, response).has_value());
    if (response.request_number() != backup_number_) return;
    if (response.code() != client::proto::OK || response.backup().is_behind()) {
      ++(response.backup().is_behind() ? behind_count : refused_count);
      return abandon_backup();
    }
    next_start_time_ = cluster.scheduler.get_time() + kIdleInterval;
    client::proto::Backup& next = *chunk_request_.mutable_backup();
    if (response.has_backup()) {
      file_ += response.backup().data();
      next.set_chunk_index(next.chunk_index() + 1);
    } else {
      file_.clear();
      next.set_transfer_id(backup_number_);
      next.set_chunk_index(0);
      next.set_min_version(response.index());
      *next.mutable_write_position() = response.position();
    }
    if (!response.backup().is_last()) return send_request(cluster, provider_, chunk_request_);
    check_file(cluster);
    abandon_backup();
  }

  void check_file(Cluster& cluster) {
    ++finished_count;
    auto reader =
        monitor::BackupFileReader::open(std::make_unique<std::istringstream>(file_), "the backup").value();
    if (const auto verified = reader.read_records([](auto, auto) { return Result<void>{}; }); !verified)
      return cluster.scheduler.report_violation("damaged_backup: " + verified.error().message);
    const std::uint64_t index = reader.get_manifest().state().applied_index();
    if (index >= commit_index_at_start_.value || cluster.checker.is_loss_allowed() ||
        cluster.checker.has_given_up_entries())
      return;
    cluster.scheduler.report_violation(
        fmt::format("incomplete_backup: it ends at index {}, and began after index {}", index,
                    commit_index_at_start_.value));
  }

  NodeWorkload clients_;
  TimePoint next_start_time_;
  std::uint64_t backup_number_ = 0;  // The request_number of all its requests, and its transfer_id.
  consensus::LogIndex commit_index_at_start_;
  MonitorId provider_ = 0;
  Request chunk_request_;
  std::string file_;
};

class BackupSeedTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(BackupSeedTest, EveryFinishedBackupIsComplete) {
  constexpr std::uint64_t kSeedCount = 50;
  set_log_level(LogLevel::error);
  std::uint64_t finished_count = 0;
  std::uint64_t refused_count = 0;
  std::uint64_t behind_count = 0;
  for (std::uint64_t seed = (GetParam() * kSeedCount) + 1; seed <= (GetParam() + 1) * kSeedCount; ++seed) {
    BackupWorkload workload;
    EXPECT_EQ(run_random_schedule(seed, workload).violation, "") << "seed " << seed;
    finished_count += workload.finished_count;
    refused_count += workload.refused_count;
    behind_count += workload.behind_count;
  }
  fmt::print("finished_count {} refused_count {} behind_count {}\n", finished_count, refused_count,
             behind_count);
  EXPECT_GT(finished_count, kSeedCount);
  EXPECT_GT(refused_count, 0);
  EXPECT_GT(behind_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Shards, BackupSeedTest, testing::Range<std::uint64_t>(0, 2));

}  // namespace
}  // namespace seqlink::monitor_simulation
