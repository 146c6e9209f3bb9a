// A minimal host for consensus::Replica. It runs several times faster than a whole node, so it explores more
// interleavings of the restart rules. Its store is a hash of the applied entries, and a sync is one message.
#include <fmt/core.h>

#include <bit>
#include <deque>

#include "consensus/lost_writes.h"
#include "simulation/monitor/cluster.h"
#include "unit/consensus/memory_log.h"

namespace seqlink::monitor_simulation {
namespace {

using consensus::LogIndex;

enum Lane : std::uint8_t { log_lane, store_lane };

struct CoreStore {
  StoreSummary summary;
  std::string membership;  // The last applied membership entry.

  [[nodiscard]] consensus::AppliedState get_applied_state() const {
    return {summary.applied, consensus::decode_membership(membership), summary.log_id};
  }
};

struct CoreDisk {
  consensus::MemoryLog log;
  CoreStore store;
};

class CoreProcess final : public Process {
 public:
  CoreProcess(Cluster& cluster, MonitorId id) : cluster_(cluster), id_(id) {}

  void start_process(const consensus::Membership& configured) override {
    consensus::Config config = cluster_.get_consensus_config();
    config.id = cluster_.get_monitor_id(id_);
    config.configured_membership = configured;
    store_ = disk_.store;
    auto replica = consensus::Replica::create(
        config, disk_.log.metadata, store_.get_applied_state(), write_marker, disk_.log,
        [this] { return cluster_.scheduler.draw_random(); }, get_time());
    if (!replica) return cluster_.scheduler.report_violation("failed_start: " + replica.error().message);
    replica_ = std::move(*replica);
  }

  void kill_process() override {
    replica_.reset();
    reads_.clear();
    sync_.reset();
    has_write_failed_ = false;
    is_failed_write_kept_.reset();
  }

  [[nodiscard]] bool has_failed() const override { return !replica_ || has_write_failed_; }
  void save_disk_image() override { images_.push_back(disk_); }
  void restore_disk_image(std::size_t number) override { disk_ = images_.at(number); }
  void erase_disk() override { disk_ = {}; }
  void initialize_disk(const consensus::Membership& membership) override {
    disk_ = {};
    disk_.log.metadata = {.is_initialized = true, .initial_membership = membership};
  }
  void edit_log(const std::function<void(consensus::LogWrite&)>& edit) override {
    consensus::LogWrite write{.metadata = disk_.log.metadata};
    edit(write);
    disk_.log.apply_write(write);
  }
  void accept_lost_writes() override {
    disk_.log.apply_write(plan_loss_acceptance(cluster_.get_monitor_id(id_), disk_.log.metadata,
                                               disk_.store.get_applied_state(), disk_.log,
                                               cluster_.get_wall_time(), cluster_.scheduler.draw_random())
                              .value());
  }
  void copy_disk_from(Process& source) override { disk_ = static_cast<CoreProcess&>(source).disk_; }
  void set_disk_full(bool is_full) override { is_disk_full_ = is_full; }
  void fail_next_sync(bool is_data_kept) override { is_failed_write_kept_ = is_data_kept; }
  [[nodiscard]] bool has_sync_failed() const override {
    return has_write_failed_ && is_failed_write_kept_.has_value();
  }

  void handle_packet(const Packet& packet) override {
    if (packet.kind == kSyncRequestKind) {
      if (!replica_->can_provide_copy() || (cluster_.is_foreign(id_) && !cluster_.has_old_disk(id_))) return;
      return cluster_.network.send_packet({id_,
                                           packet.sender,
                                           kSyncChunkKind,
                                           {.payload = Payload::copy_from(store_.membership),
                                            .header = MessageHeader::copy_from(store_.summary)}});
    }
    if (packet.kind == kSyncChunkKind) return install_store(packet);
    const auto message = consensus::decode_message(packet.message.payload);
    if (!message) return cluster_.scheduler.report_violation("malformed_message: " + message.error().message);
    replica_->handle_message(cluster_.get_monitor_id(packet.sender), *message, get_time());
  }

  void handle_tick() override {
    if (sync_ && get_time() >= sync_->deadline) end_sync(false, {});
    replica_->handle_tick(get_time());
  }

  void handle_disconnect(MonitorId peer) override { replica_->handle_disconnect(peer, get_time()); }

  void change_membership(MonitorId id, bool is_added) override {
    if (id == cluster_.get_monitor_id(id_))
      return replica_->resign_leadership(cluster_.scheduler.draw_below(cluster_.get_name_count()));
    consensus::Membership membership = replica_->get_membership();
    membership.members.erase(id);
    if (is_added) membership.members[id] = Cluster::make_member(id, false);
    std::ignore = replica_->propose_membership(membership);
  }

  void force_recovery(const RecoveryRequest& command) override {
    if (get_time() < command.deadline) std::ignore = replica_->force_recovery(command.make_command());
  }

  void flush_output() override {
    auto ready = replica_->take_ready(get_time());
    if (!ready) return cluster_.scheduler.report_violation("failed_read: " + ready.error().message);
    write_marker = ready->write_marker.value_or(write_marker);
    for (const auto& [recipient, message] : ready->messages) {
      cluster_.send_to_monitor({id_, recipient, get_kind(message.type), {encode_message(message)}});
    }
    if (ready->write) write_log(std::move(*ready->write));
    if (!ready->committed_entries.empty()) apply_entries(std::move(ready->committed_entries));
    if (ready->confirmed_reads) check_reads(*ready->confirmed_reads);
    if (ready->sync_request) {
      sync_ = {*ready->sync_request, get_time() + cluster_.settings.consensus.copy_timeout};
      // After a fork, any monitor may answer, as any that announces a store does in a node.
      for (MonitorId peer = 0; peer < cluster_.get_name_count(); ++peer) {
        if (peer == sync_->request.provider || cluster_.has_old_disk(peer) ||
            (get_history_id(sync_->request.term) > 0 && peer != cluster_.get_monitor_id(id_)))
          cluster_.send_to_monitor({id_, peer, kSyncRequestKind, {}});
      }
    }
  }

  [[nodiscard]] const consensus::Replica& get_replica() const override { return *replica_; }
  [[nodiscard]] StoreSummary get_store_summary() const override { return store_.summary; }

  void propose_value(std::uint64_t value) {
    // A refusal, by a follower or under backpressure, has no effect to check.
    std::ignore = replica_->propose_entry(Payload::adopt_string(std::to_string(value)));
  }

  void request_read() {
    if (const auto id = replica_->request_read()) {
      reads_.push_back({*id, replica_->get_status().term, cluster_.checker.get_commit_index(),
                        cluster_.checker.get_committed_history_id()});
    }
  }

 private:
  struct Read {
    consensus::ReadId id;
    consensus::Term term;
    LogIndex minimum_index;    // Committed when the read began.
    std::uint64_t history_id;  // Of that entry.
  };

  struct Sync {
    consensus::SyncRequest request;
    TimePoint deadline;
  };

  [[nodiscard]] TimePoint get_time() const { return cluster_.scheduler.get_time(); }

  void write_log(consensus::LogWrite write) {
    cluster_.run_in_background(
        id_, log_lane,
        [this, write = std::move(write)] {
          has_write_failed_ = is_disk_full_ || is_failed_write_kept_.has_value();
          if (!is_disk_full_ && is_failed_write_kept_.value_or(true)) disk_.log.apply_write(write);
        },
        [this] {
          if (!has_write_failed_) replica_->handle_write_completed(get_time());
        });
  }

  void apply_entries(std::vector<consensus::Entry> entries) {
    const LogIndex last_index = entries.back().index;
    const bool should_flush = cluster_.scheduler.draw_chance(400);
    cluster_.run_in_background(
        id_, store_lane,
        [this, should_flush, entries = std::move(entries)] {
          for (const consensus::Entry& entry : entries) {
            if (is_membership_entry(entry)) store_.membership = entry.data.get_text();
            if (!entry.data.empty() && !is_membership_entry(entry) && !is_log_id_entry(entry) &&
                !cluster_.is_foreign(id_))
              cluster_.checker.observe_applied_command(entry.get_position());
            store_.summary = {
                entry.get_position(),
                std::rotl(store_.summary.digest, 1) + std::hash<std::string_view>()(entry.data.get_text()),
                entry.index.value == 1 ? decode_log_id(entry) : store_.summary.log_id};
          }
          if (should_flush) disk_.store = store_;
        },
        [this, should_flush, last_index] {
          replica_->handle_applied(last_index);
          if (should_flush) replica_->handle_store_durable(last_index);
        });
  }

  void check_reads(const consensus::ConfirmedReads& confirmed) {
    for (; !reads_.empty() && reads_.front().id <= confirmed.last_id; reads_.pop_front()) {
      const Read& read = reads_.front();
      if (read.term != replica_->get_status().term) continue;
      ++cluster_.checker.coverage.read_count;
      const bool is_given_up =
          cluster_.checker.has_given_up_entries() && read.history_id != get_history_id(read.term);
      if (confirmed.index >= read.minimum_index || is_given_up) continue;
      cluster_.scheduler.report_violation(fmt::format("stale_read: monitor {} reads at index {}, below {}",
                                                      id_, confirmed.index.value, read.minimum_index.value));
    }
  }

  void install_store(const Packet& packet) {
    const Message& message = packet.message;
    CoreStore store{.membership = std::string(message.payload.get_text())};
    if (sync_ && message.header.copy_to(store.summary) &&
        store.summary.applied.index >= sync_->request.minimum_index &&
        sync_->request.accepts_store(cluster_.get_monitor_id(packet.sender), store.summary.applied,
                                     store.summary.log_id)) {
      end_sync(true, store);
    }
  }

  // Runs on the store's lane, so that it follows every entry that is being applied.
  void end_sync(bool has_store, const CoreStore& store) {
    sync_.reset();
    cluster_.run_in_background(
        id_, store_lane,
        [this, has_store, store] {
          if (has_store) disk_.store = store_ = store;
        },
        [this] { replica_->finish_sync(store_.get_applied_state(), get_time()); });
  }

  Cluster& cluster_;
  MonitorId id_;
  CoreDisk disk_;
  std::vector<CoreDisk> images_;
  bool is_disk_full_ = false;
  std::optional<bool> is_failed_write_kept_;  // Set if the fdatasync of the next write fails.

  std::unique_ptr<consensus::Replica> replica_;
  bool has_write_failed_ = false;
  CoreStore store_;
  std::deque<Read> reads_;
  std::optional<Sync> sync_;
};

class CoreWorkload final : public Workload {
 public:
  std::unique_ptr<Process> create_process(Cluster& cluster, MonitorId id) override {
    auto process = std::make_unique<CoreProcess>(cluster, id);
    processes_.push_back(process.get());
    return process;
  }

  // Every leader gets the operation, so that deposed leaders have work too.
  void submit_operation(Cluster& cluster) override {
    const bool is_read = cluster.scheduler.draw_chance(300);
    for (MonitorId id = 0; id < cluster.get_machine_count(); ++id) {
      if (!cluster.is_leading(id)) continue;
      cluster.deliver_input(id, [this, id, is_read] {
        is_read ? processes_[id]->request_read() : processes_[id]->propose_value(++last_value_);
      });
    }
  }

  // Each read was checked when it was confirmed, and each write by the stores' digests.
  void verify_history(Cluster& /*cluster*/) override {}

 private:
  std::vector<CoreProcess*> processes_;
  std::uint64_t last_value_ = 0;
};

}  // namespace

std::unique_ptr<Workload> create_core_workload() { return std::make_unique<CoreWorkload>(); }

}  // namespace seqlink::monitor_simulation
