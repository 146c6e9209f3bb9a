// Serves the requests of clients: checks and authorizes them, proposes writes, and queues reads.
// Owned by the node's thread.
//
// Invariants: a write is confirmed only after its entry is applied. Every request of a connected client gets
// one response. A refusal that depends on the replicated state waits for a read index, like a read. No
// write is proposed after its deadline, or after the end of its session.
//
// Access is decided in log order. A request that can append to the log starts only when every change of the
// access policy in the log is applied, so the applied policy is the one that precedes its entry. The map and
// membership services propose later than they start, so a revocation waits until they have answered.
// Grants do not affect an administrator's access, so changes of grants need not wait for each other.
// Once the policy is applied, all other queued requests start before its next change.
#pragma once

#include <deque>
#include <list>

#include "client/quota_updates.h"
#include "map/map_service.h"
#include "monitor/feature_gate.h"
#include "monitor/service/fair_queue.h"
#include "monitor/service/lease_table.h"
#include "monitor/service/read_queue.h"
#include "monitor/service/watch_streams.h"
#include "monitor/space_guard.h"
#include "monitor/staging/entry_sender.h"
#include "monitor/state/access_policy.h"
#include "monitor/state/write_history.h"

namespace seqlink::monitor {

class ClientServiceHost {
 public:
  virtual ~ClientServiceHost() = default;

  [[nodiscard]] virtual bool is_leader() const = 0;
  [[nodiscard]] virtual std::string get_followed_leader() const = 0;  // Or "".
  [[nodiscard]] virtual bool is_member_name(std::string_view name) const = 0;
  // Whether this monitor follows `leader_name`, and that serves forwarded requests.
  [[nodiscard]] virtual bool can_forward_to(const std::string& leader_name) const = 0;
  [[nodiscard]] virtual client::proto::MonitorStatus get_status() const = 0;
  [[nodiscard]] virtual const FeatureGate& get_feature_gate() const = 0;
  [[nodiscard]] virtual const SpaceGuard& get_space_guard() const = 0;
  // After corrupt_data, the service keeps running.
  virtual void handle_client_read_error(const Error& error) = 0;
  [[nodiscard]] virtual bool is_disk_damaged() const = 0;
  // Whether this monitor's own disk has a second copy of each record.
  [[nodiscard]] virtual bool can_rebuild_store() const = 0;
  // Called in any role, and must send the response.
  virtual void handle_backup_request(const std::string& client_name, const ClientKeys& client_keys,
                                     const client::proto::Request& request) = 0;
  // Whether a source outside the log shows the key as revoked.
  [[nodiscard]] virtual bool is_revocation_known(const std::string& key_fingerprint) const = 0;
  // Called in any role. `respond` must run once.
  virtual void handle_membership_request(const std::string& /*client_name*/,
                                         const ClientKeys& /*client_keys*/, std::string_view /*request*/,
                                         std::function<void(Result<std::string>)> respond) {
    std::exchange(respond, nullptr)(make_error(ErrorCode::invalid_argument, "the member list is fixed"));
  }
};

// Counts of responses since the node started.
struct ClientCounters {
  std::uint64_t overloaded_count = 0;
  std::uint64_t permission_denied_count = 0;
  std::uint64_t cluster_behind_count = 0;
};

class ClientService final : ReadQueueHost {
 public:
  static constexpr std::size_t kMaxPendingWriteCount = 8192;
  static constexpr std::size_t kMaxPendingWriteBytes = std::size_t{32} << 20;

  ClientService(const WatchConfig& watch_config, consensus::Replica& replica, EntrySender& entry_sender,
                map::MapService& map_service, Volume& volume, Environment& environment,
                ClientServiceHost& host)
      : replica_(replica),
        entry_sender_(entry_sender),
        map_service_(map_service),
        volume_(volume),
        environment_(environment),
        host_(host),
        cluster_id_(volume.get_superblock().cluster_id()),
        reads_(watch_config, quotas_, replica, read_indexes_, volume, environment, output_, *this),
        streams_(watch_config.progress_bytes, grants_, quotas_, read_indexes_, environment) {}

  // Call at the start, and after a sync has replaced the store.
  [[nodiscard]] Result<void> load_state();

  void handle_message(const std::string& client_name, const ClientKeys& client_keys, const Message& message);
  void handle_forwarded_response(const std::string& leader_name, ForwardedMessage forwarded) {
    forwarder_.handle_leader_message(leader_name, std::move(forwarded));
  }
  void handle_leader_transfer() { forwarder_.handle_backlog(); }
  // The responses to forwarded requests may be lost, and the leader drops the forwarded watch counts.
  void handle_leader_reset() {
    forwarder_.expire_requests(TimePoint::max());
    streams_.handle_leader_change();
  }
  void handle_tick();
  void handle_confirmed_reads(const consensus::ConfirmedReads& confirmed);
  void handle_read_index_request(const std::string& follower_name, const proto::ReadIndex& request) {
    read_indexes_.handle_request(follower_name, request);
  }
  void handle_read_index_reply(const proto::ReadIndex& reply) {
    if (const auto confirmed = read_indexes_.handle_reply(reply)) handle_confirmed_reads(*confirmed);
  }
  void handle_client_reset(const std::string& client_name);
  void handle_monitor_disconnect(const std::string& monitor_name);
  void handle_follower_reset(const std::string& monitor_name);
  void handle_applied_entries(const std::vector<AppliedEntry>& entries);
  // Call when the role or the term changes, and when the monitor stops serving.
  void fail_pending_requests();
  void start_reads();
  void propose_staged_writes();
  [[nodiscard]] std::vector<std::string> advance_watches();

  // Each change of the policy creates a new object.
  [[nodiscard]] const std::shared_ptr<const client::proto::AccessPolicy>& get_access_policy() const {
    return policy_;
  }
  [[nodiscard]] const client::QuotaTable& get_quotas() const { return quotas_; }
  [[nodiscard]] client::QuotaPublisher& get_quota_publisher() { return quota_publisher_; }
  // Also true if this leader has proposed the revocation.
  [[nodiscard]] bool is_key_revoked(const std::string& key_fingerprint) const;
  [[nodiscard]] const ClientCounters& get_counters() const { return counters_; }
  [[nodiscard]] const WatchStreams& get_watch_streams() const { return streams_; }
  [[nodiscard]] const LeaseTable& get_lease_table() const { return leases_; }

 private:
  // A write, a change of the policy or of the map, or a membership request.
  struct Change {
    std::string client_name;
    ClientKeys client_keys;
    client::proto::Request request;
    std::size_t size_bytes = 0;
    TimePoint deadline = TimePoint::max();
    bool has_passed_trial = false;
  };

  struct PendingWrite {
    std::string client_name;
    consensus::Position position;
    std::size_t size_bytes = 0;
    client::proto::Request identity;  // The echoed fields, change_access, and client_id.
    std::size_t apply_cost = 0;       // 0 if it needs no turn.
    bool is_large = false;            // It needs staging.
    bool needs_space = false;         // SpaceGuard may refuse it.
  };

  struct StagedWrite {
    PendingWrite write;
    Payload command;
    ClientKeys client_keys;
    client::proto::Request summary;  // The accessed keys and the proposal.
    TimePoint deadline;
    bool has_turn = false;  // It is large, and its apply_cost already counts in logged_apply_cost_.
  };

  using UnproposedWriteFilter = std::function<bool(const std::string& client_name, TimePoint deadline)>;

  [[nodiscard]] static Error make_late_write_error() {
    return {ErrorCode::unavailable, "the write was not started before its deadline"};
  }

  // Writes that wait outside the log (client_service_staging.cc).
  [[nodiscard]] std::size_t compute_max_read_bytes(const client::proto::Transaction& transaction) const;
  // The bytes that a monitor can read from its store in the longest time that the apply may take.
  [[nodiscard]] std::size_t compute_apply_cost(const client::proto::Transaction& transaction) const;
  [[nodiscard]] bool needs_turn(const PendingWrite& write) const;
  void stage_write(StagedWrite staged);
  void wait_for_turn(StagedWrite staged);
  void finish_staging(const StagedWrite& staged);
  [[nodiscard]] bool is_staged_write_allowed(StagedWrite& staged);
  void propose_staged_write(StagedWrite staged);
  void drop_unproposed_writes(const UnproposedWriteFilter& is_dropped, const Error& error);

  [[nodiscard]] bool has_applied_current_term() const;
  void set_access_policy(std::shared_ptr<const client::proto::AccessPolicy> policy);
  void set_last_write_position(WritePosition position);
  // False also for an applied write of a leadership that memory does not hold.
  [[nodiscard]] bool is_known_write(const client::proto::WritePosition& position) const;
  [[nodiscard]] bool contains_seen_map(const client::proto::Request& probe) const;
  void answer_probe(const std::string& client_name, const ClientKeys& client_keys,
                    client::proto::Request request);
  [[nodiscard]] Result<void> check_keys(const ClientKeys& client_keys) const;
  // Answers the request and returns true if one of the keys is revoked.
  bool refuse_revoked_client(const std::string& client_name, const ClientKeys& client_keys,
                             const client::proto::Request& request);
  // A deposed leader's state is outdated, so this repeats `check` after a read index. If neither that nor the
  // grants refuse the request then, the client retries.
  void confirm_refusal(const std::string& client_name, ClientKeys client_keys,
                       const client::proto::Request& request, RefusalCheck check);
  // The same for a check that returns an error. Returns false, and does nothing, if it passes now.
  template <typename Check>
  bool refuse_unless(const std::string& client_name, const ClientKeys& client_keys,
                     const client::proto::Request& request, Check check);
  bool refuse_fenced_client(const std::string& client_name, const ClientKeys& client_keys,
                            const client::proto::Request& request);
  // Answers the request and returns false if it opens a watch beyond the quota.
  bool record_watch_count(const std::string& client_name, const ClientKeys& client_keys,
                          const client::proto::Request& request);
  [[nodiscard]] TimePoint get_deadline(const client::proto::Request& request) const;
  void submit_change(Change change);
  [[nodiscard]] bool has_applied_policy() const;
  [[nodiscard]] bool can_start_change(const Change& change) const;
  void start_queued_changes();
  void start_change(Change change);
  // Errors: invalid_argument (the request would add to a full list of the applied policy).
  [[nodiscard]] Result<void> check_policy_limits(const client::proto::Request& request) const;
  // Errors: unavailable.
  [[nodiscard]] Result<void> check_map_history() const;
  // `describe_feature` gets the names of the members that lack `version`.
  using FeatureDescriber = std::string (*)(const std::vector<std::string>&);
  void refuse_disabled_feature(const std::string& client_name, const client::proto::Request& request,
                               FeatureVersion version, FeatureDescriber describe_feature);
  void revoke_expired_leases();
  void answer_lease_request(const PendingRead& read);
  void fill_proposal(std::string_view certificate_name, client::proto::Request& request);
  void propose_write(Change write);
  [[nodiscard]] bool needs_trial(const Change& write) const;
  // Empty unless `write` needs a trial, because the store may not grow.
  [[nodiscard]] std::string describe_growth_refusal(const Change& write) const;
  // Answers the write and returns true if it does not fit on a disk.
  bool refuse_for_space(const PendingWrite& write);
  // Precondition: write_quota_ has admitted `write`.
  void append_write(PendingWrite write, Payload command);
  void confirm_write(const PendingWrite& write, const Result<WriteResult>& result);
  void serve_membership_request(const std::string& client_name, const ClientKeys& client_keys,
                                const client::proto::Request& request);
  void serve_admin_request(const std::string& client_name, const client::proto::Request& request);
  void send_read_response(const std::string& client_name, const client::proto::Request& request,
                          const client::proto::Response& response);

  Result<void> check_access(const PendingRead& read) const override;
  bool answer_from_memory(const PendingRead& read) override;
  void handle_passed_trial(const PendingRead& read) override;
  const WatchCounts& get_watch_counts() const override { return watch_counts_; }
  client::proto::Response make_applied_response(const client::proto::Request& request) const override;
  void send_response(const std::string& client_name, const client::proto::Response& response) override;
  void send_error(const std::string& client_name, const client::proto::Request& request,
                  const Error& error) override;
  void handle_client_read_error(const Error& error) override { host_.handle_client_read_error(error); }

  consensus::Replica& replica_;
  EntrySender& entry_sender_;
  map::MapService& map_service_;
  Volume& volume_;
  Environment& environment_;
  ClientServiceHost& host_;

  const std::string cluster_id_;
  ClientOutput output_{cluster_id_, environment_};
  RequestForwarder forwarder_{cluster_id_, environment_};
  TimePoint next_request_expiry_time_;

  // These describe the store after the same entry.
  StoreState store_state_;
  WritePosition last_write_position_;
  std::shared_ptr<const client::proto::AccessPolicy> policy_;
  GrantTable grants_;
  client::QuotaTable quotas_;
  client::QuotaPublisher quota_publisher_;
  std::deque<WritePosition> earlier_positions_;  // The last write of each recent leadership.

  std::optional<std::uint64_t> leadership_id_;  // Drawn at the first write of each term.
  RequestQuota write_quota_{kMaxPendingWriteCount, kMaxPendingWriteBytes};
  std::deque<PendingWrite> writes_;  // The changes of the policy are a suffix. Only the last can revoke.
  std::size_t logged_large_write_bytes_ = 0;  // These two are sums over writes_.
  std::size_t logged_apply_cost_ = 0;
  RequestQuota staging_quota_{kMaxPendingWriteCount, kMaxPendingWriteBytes};
  std::list<StagedWrite> staged_writes_;  // The large ones.
  RequestQuota turn_quota_{kMaxPendingWriteCount, kMaxPendingWriteBytes};
  FairQueue<StagedWrite> turns_;  // By apply_cost. A large one passes through it once it is staged.
  // By the tenant that has recently exceeded its max_bytes: until when its writes need a trial.
  std::map<std::string, TimePoint, std::less<>> trial_end_times_;
  RequestQuota queue_quota_{kMaxPendingWriteCount, kMaxPendingWriteBytes};
  std::deque<Change> queued_changes_;
  // The requests that the map and membership services have not answered, except for member list queries.
  std::size_t service_call_count_ = 0;
  ReadIndexSource read_indexes_{cluster_id_, replica_, environment_};
  ReadQueue reads_;
  WatchStreams streams_;
  WatchCounts watch_counts_;
  LeaseTable leases_;
  // The identity under which this process revokes expired leases. The ID is drawn at the first one.
  std::string expiry_client_id_;
  std::uint64_t expiry_request_count_ = 0;
  ClientCounters counters_;
};

}  // namespace seqlink::monitor
