// Linearizable reads. Each waits for a read index, and then for the store to reach it. It is
// answered at once if memory holds the result, and otherwise in the background. Owned by the node's thread.
//
// Invariant: a response is either in the messenger's bounded send queue or does not exist. If that queue has
// no space, the response is discarded and the request, which is small, runs again later.
//
// While all lanes are busy, tenants take turns, and what needs no lane, such as a renewal, does not wait.
//
// A batch takes its snapshot at some time between its start and its end, so each access policy in that
// interval must permit its reads. The leader proposes no write between a change of the policy and its apply,
// so a snapshot holds no value that follows a policy which the node's thread has not seen.
// A follower's can, so it finishes a batch only once that thread has reached the snapshot.
#pragma once

#include <deque>

#include "consensus/replica.h"
#include "monitor/service/fair_queue.h"
#include "monitor/service/forwarding.h"
#include "monitor/service/read_index_source.h"
#include "monitor/service/request_quota.h"
#include "monitor/service/watch_quota.h"
#include "monitor/service/watch_table.h"
#include "monitor/state/state_machine.h"
#include "monitor/storage/volume.h"

namespace seqlink::monitor {

class ReadQueueHost {
 public:
  virtual ~ReadQueueHost() = default;

  // Checks the client's keys and grants against the applied policy.
  [[nodiscard]] virtual Result<void> check_access(const PendingRead& read) const = 0;
  // Called when the applied state is recent enough for `read`. Returns false if it needs the store.
  [[nodiscard]] virtual bool answer_from_memory(const PendingRead& read) = 0;
  // Must answer `read`, whose trial_command is within its quota.
  virtual void handle_passed_trial(const PendingRead& read) = 0;
  [[nodiscard]] virtual const WatchCounts& get_watch_counts() const = 0;
  // An OK response with the index and the position of the applied state.
  [[nodiscard]] virtual client::proto::Response make_applied_response(
      const client::proto::Request& request) const = 0;
  // For a response without entries.
  virtual void send_response(const std::string& client_name, const client::proto::Response& response) = 0;
  virtual void send_error(const std::string& client_name, const client::proto::Request& request,
                          const Error& error) = 0;
  virtual void handle_client_read_error(const Error& error) = 0;
};

struct WatchConfig {
  // Waiting watches learn the applied index after this much log, so that they stay within the next leader's.
  std::uint64_t progress_bytes = std::uint64_t{8} << 20;
  std::size_t recent_key_bytes = RecentChanges::kDefaultCapacityBytes;
};

class ReadQueue {
 public:
  static constexpr std::size_t kMaxPendingCount = 32768;
  static constexpr std::size_t kMaxWatchCount = 65536;
  static constexpr std::size_t kMaxPendingBytes = std::size_t{16} << 20;  // Of reads, and again of watches.

  ReadQueue(const WatchConfig& config, const client::QuotaTable& quotas, consensus::Replica& replica,
            ReadIndexSource& read_indexes, Volume& volume, Environment& environment, ClientOutput& output,
            ReadQueueHost& host)
      : config_(config),
        replica_(replica),
        read_indexes_(read_indexes),
        volume_(volume),
        environment_(environment),
        output_(output),
        host_(host),
        watch_quota_(quotas, kMaxWatchCount, kMaxPendingBytes) {}

  // Call at the start, and after a sync has replaced the store.
  void set_store_state(const StoreState& state);
  void add_read(const std::string& client_name, ClientKeys client_keys, client::proto::Request request) {
    add_read(
        {.client_name = client_name, .request = std::move(request), .client_keys = std::move(client_keys)});
  }
  void add_read(PendingRead read);
  // Answers an applied transaction whose result has details, which may be as large as the response to a read.
  // `identity` has its client_id. Every error becomes outcome_unknown, so that the client retries.
  void add_result_read(const std::string& client_name, client::proto::Request identity,
                       const WriteResult& result);
  void handle_confirmed_reads(const consensus::ConfirmedReads& confirmed);
  void handle_applied_entry(const AppliedEntry& entry);
  void handle_policy_change();
  // Requests a read index for the watches whose wait has ended, so that their answer proves a quorum.
  void expire_watches();
  // Answers or starts the confirmed reads that the store has reached.
  void start_reads();
  void fail_pending_reads();
  // Fails the writes that wait for a read index, as refusals or for a trial.
  void fail_unconfirmed_writes();
  // Sends WatchProgress now. Returns the names of its recipients.
  [[nodiscard]] std::vector<std::string> advance_watches();

 private:
  struct ExecutedRead {
    client::proto::Response response;  // Empty if `message` is set.
    std::optional<Message> message;    // The encoded response, if it has entries.
    std::optional<Error> damage;
    consensus::LogIndex snapshot_index;
  };

  // The work of one lane.
  struct Batch {
    std::vector<PendingRead> reads;  // Those that need the background.
    std::size_t read_cost = 0;       // Their sum of get_read_cost.
    std::size_t step_count = 0;      // The work done on the node's thread.

    void add_read(PendingRead read);
  };

  [[nodiscard]] std::deque<PendingRead>& get_confirmed_queue(const PendingRead& read);
  // Precondition: `read` is no watch.
  [[nodiscard]] RequestQuota& get_quota(const PendingRead& read);
  // Returns false after it has refused `read`.
  [[nodiscard]] bool admit_read(PendingRead& read);
  void send_error(const PendingRead& read, const Error& error);
  void request_read_index(PendingRead read);
  void queue_ready_reads();
  void start_next_read(Batch& batch);
  void start_read(PendingRead read, Batch& batch);
  void start_watch(PendingRead watch, Batch& batch);
  [[nodiscard]] std::optional<Message> read_from_cache(const PendingRead& read) const;
  [[nodiscard]] static Result<std::vector<ExecutedRead>> execute_batch(Volume& volume,
                                                                       const std::vector<PendingRead>& batch);
  [[nodiscard]] bool is_ready(const std::deque<PendingRead>& queue) const;
  void start_batch(std::size_t lane_index, std::vector<PendingRead> reads);
  void finish_batch(std::size_t lane_index, Result<std::vector<ExecutedRead>> results);
  void finish_held_batches();
  // Counts the read, and returns whether its client should use a follower.
  [[nodiscard]] bool record_read_load(const PendingRead& read);
  void finish_read(PendingRead read, ExecutedRead result, bool may_wait);
  void block_read(PendingRead read);
  void send_watch_progress();
  void release_read(const PendingRead& read);
  void fail_read(const PendingRead& read, const Error& error = {ErrorCode::unavailable, ""});

  const WatchConfig config_;
  consensus::Replica& replica_;
  ReadIndexSource& read_indexes_;
  Volume& volume_;
  Environment& environment_;
  ClientOutput& output_;
  ReadQueueHost& host_;

  StoreState store_state_;
  // Watches have their own limit and queue, so that thousands of them neither refuse nor delay a read.
  RequestQuota read_quota_{kMaxPendingCount, kMaxPendingBytes};
  RequestQuota renewal_quota_{kMaxPendingCount, kMaxPendingBytes};  // Likewise, so that no read ends a lease.
  WatchQuota watch_quota_;
  std::deque<PendingRead> unconfirmed_reads_;
  bool may_have_unconfirmed_write_ = false;  // Saves fail_unconfirmed_writes a scan.
  std::deque<PendingRead> confirmed_reads_;
  FairQueue<PendingRead> ready_reads_;     // The store has reached them, and no lane was free.
  std::deque<PendingRead> resumed_reads_;  // Their batch has reached its byte limit.
  std::deque<PendingRead> confirmed_watches_;
  std::map<std::string, std::vector<PendingRead>> blocked_reads_;  // By the client whose send queue is full.
  RecentChanges recent_changes_;
  WatchTable watches_;
  TimePoint next_watch_expiry_time_;
  std::uint64_t log_bytes_since_watch_progress_ = 0;
  bool is_watch_progress_due_ = false;  // A member list was applied after the last WatchProgress.

  enum class BatchState { none, running, running_after_role_change };
  std::array<BatchState, kReadLanes.size()> batch_states_{};
  std::array<std::shared_ptr<std::vector<PendingRead>>, kReadLanes.size()> running_batches_;
  // Empty, or the results of a running batch whose snapshot is ahead of store_state_.
  std::array<std::vector<ExecutedRead>, kReadLanes.size()> held_results_;

  TimePoint load_interval_end_;
  std::string last_reader_name_;
  std::size_t reader_change_count_ = 0;  // In the current interval.
};

}  // namespace seqlink::monitor
