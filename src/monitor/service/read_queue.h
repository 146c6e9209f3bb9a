// The leader's linearizable reads. Each waits for a read index, then for the store to reach it, and then runs
// in the background. Owned by the node's thread.
//
// Invariant: a response is either in the messenger's bounded send queue or does not exist. If that queue has
// no space, the response is discarded and the request, which is small, runs again later.
#pragma once

#include <deque>

#include "consensus/replica.h"
#include "monitor/environment.h"
#include "monitor/service/request_quota.h"
#include "monitor/service/watch_table.h"
#include "monitor/state/state_machine.h"
#include "monitor/storage/volume.h"

namespace seqlink::monitor {

class ReadQueueHost {
 public:
  virtual ~ReadQueueHost() = default;

  // Called when the applied state is recent enough for `read`. Returns false if it needs the store.
  [[nodiscard]] virtual bool answer_from_memory(const PendingRead& read) = 0;
  // For a response without entries.
  virtual void send_response(const std::string& client_name, const client::proto::Response& response) = 0;
  virtual void send_error(const std::string& client_name, const client::proto::Request& request,
                          const Error& error) = 0;
  virtual void handle_storage_error(const Error& error) = 0;
};

class ReadQueue {
 public:
  static constexpr std::size_t kMaxPendingCount = 32768;  // Includes waiting watches.
  static constexpr std::size_t kMaxPendingBytes = std::size_t{16} << 20;

  ReadQueue(consensus::Replica& replica, Volume& volume, Environment& environment, ReadQueueHost& host)
      : replica_(replica), volume_(volume), environment_(environment), host_(host) {}

  void add_read(const std::string& client_name, client::proto::Request request);
  void handle_confirmed_reads(const consensus::ConfirmedReads& confirmed);
  void handle_applied_entry(const AppliedEntry& entry);
  // Starts the confirmed reads that a store at `applied_index` can answer.
  void start_reads(consensus::LogIndex applied_index);
  void fail_pending_reads();

 private:
  struct ExecutedRead {
    client::proto::Response response;  // Empty if `message` is set.
    std::optional<Message> message;    // The encoded response, if it has entries.
  };

  [[nodiscard]] static Result<std::vector<ExecutedRead>> execute_batch(Volume& volume,
                                                                       const std::vector<PendingRead>& batch);
  void start_batch(std::vector<PendingRead> reads, consensus::LogIndex applied_index);
  void finish_read(PendingRead read, ExecutedRead result);
  void wait_for_change(PendingRead watch, consensus::LogIndex complete_index);
  void resume_watch(PendingRead watch, consensus::LogIndex change_index);
  void answer_expired_watches(consensus::LogIndex applied_index);
  void fail_read(const PendingRead& read);

  consensus::Replica& replica_;
  Volume& volume_;
  Environment& environment_;
  ReadQueueHost& host_;

  RequestQuota quota_{kMaxPendingCount, kMaxPendingBytes};
  std::deque<PendingRead> unconfirmed_reads_;
  std::deque<PendingRead> confirmed_reads_;
  std::map<std::string, std::vector<PendingRead>> blocked_reads_;  // By the client whose send queue is full.
  WatchTable watches_;
  TimePoint next_watch_expiry_time_;
  std::uint64_t log_bytes_since_watch_progress_ = 0;

  struct RunningBatch {
    consensus::LogIndex start_index;  // The applied index when it started.
    std::vector<std::pair<consensus::LogIndex, std::string>> changed_keys;  // Since then.
    bool has_lost_leadership = false;
  };
  std::optional<RunningBatch> running_batch_;
};

}  // namespace seqlink::monitor
