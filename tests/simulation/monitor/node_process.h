// The production monitor node on a simulated machine. It also checks what only its host can see: that an
// incomplete monitor starts no transfer, and that a store's records match its digest.
#pragma once

#include <set>

#include "monitor/node.h"
#include "simulation/monitor/cluster.h"
#include "simulation/monitor/history.h"
#include "simulation/monitor/rollback_model.h"
#include "simulation/monitor/rolling_upgrade.h"
#include "support/monitor/memory_disk.h"

namespace seqlink::monitor_simulation {

class NodeProcess final : public Process, monitor::Environment {
 public:
  using ClientReceiver = std::function<void(const std::string& client_name, const Message& message)>;

  NodeProcess(Cluster& cluster, MonitorId id, History& history, RollingUpgrade& upgrade,
              ClientReceiver receive_as_client);

  void start_process(const consensus::Membership& configured) override;
  void kill_process() override;
  [[nodiscard]] bool has_failed() const override {
    return !node_ || (node_->is_stopped() && !get_replica().get_status().is_fenced && !has_conflict());
  }
  [[nodiscard]] bool has_conflict() const override;
  [[nodiscard]] bool ignores_other_log() const override;
  void save_disk_image() override {
    images_.push_back(disk_.get_durable_image());
    rollback_model_.observe_saved_image();
  }
  void restore_disk_image(std::size_t number) override {
    disk_ = monitor::MemoryDisk(images_.at(number));
    rollback_model_.observe_restored_image(number);
  }
  void erase_disk() override {
    disk_ = monitor::MemoryDisk();
    rollback_model_.observe_erased_disk();
  }
  void initialize_disk(const consensus::Membership& membership) override;
  void edit_log(const std::function<void(consensus::LogWrite&)>& edit) override;
  void accept_lost_writes() override;
  void copy_disk_from(Process& source) override {
    disk_ = monitor::MemoryDisk(static_cast<NodeProcess&>(source).disk_.get_durable_image());
    rollback_model_.forget_images();
  }
  void set_disk_capacity(std::uint64_t byte_count) { disk_.set_capacity(byte_count); }
  void set_disk_full(bool is_full) override { disk_.set_full(is_full); }
  void fail_next_sync(bool is_data_kept) override { disk_.fail_next_sync(is_data_kept); }
  [[nodiscard]] bool has_sync_failed() const override {
    return disk_.has_sync_failed() ||
           (cluster_.settings.disk_verification_interval && node_ && node_->get_failure() &&
            node_->get_failure()->code == ErrorCode::corrupt_data);
  }
  void handle_packet(const Packet& packet) override;
  void handle_tick() override { node_->handle_tick(); }
  void handle_disconnect(MonitorId peer) override { node_->handle_monitor_disconnect(names_[peer]); }
  void change_membership(MonitorId id, bool is_added) override;
  void force_recovery(const RecoveryRequest& command) override;
  void flush_output() override;
  [[nodiscard]] const consensus::Replica& get_replica() const override { return node_->get_replica(); }
  [[nodiscard]] StoreSummary get_store_summary() const override;

  [[nodiscard]] monitor::MemoryDisk& get_disk() { return disk_; }
  [[nodiscard]] monitor::DiskOwner get_disk_owner() const;

  // Preconditions for these: the process runs.
  [[nodiscard]] monitor::Node& get_node() { return *node_; }
  // Whether its disk is initialized and it is neither copying nor syncing.
  [[nodiscard]] bool is_complete() const;
  // Acts as if `requester` had asked for any store.
  void request_transfer(MonitorId requester);
  // Sends `request` as an administrator. The response goes to the ClientReceiver.
  void submit_membership_request(const client::proto::MembershipRequest& request,
                                 const std::string& client_name = "admin.membership");
  // Adds the live store to the history. Also done after each start and each sync.
  void sample_store();

 private:
  TimePoint get_time() override { return cluster_.scheduler.get_time(); }
  consensus::WallTime get_wall_time() override { return cluster_.get_wall_time(); }
  std::uint64_t draw_random() override { return cluster_.scheduler.draw_random(); }
  Incarnation get_incarnation() override { return incarnation_; }
  monitor::WriteMarker load_write_marker() override {
    return write_marker != 0 ? stored_marker_ : monitor::WriteMarker{};
  }
  Result<void> store_write_marker(const monitor::WriteMarker& marker) override {
    stored_marker_ = marker;
    write_marker = marker.write_id;
    return {};
  }
  void check_monitor_address(const std::string& monitor_name, const std::string& address,
                             std::function<void(Result<void>)> done) override;
  void send_to_monitor(const std::string& monitor_name, Message message) override;
  void send_to_client(const std::string& client_name, Message message) override {
    receive_as_client_(client_name, message);
  }
  bool try_send_to_client(const std::string& client_name, Message message) override {
    if (message.channel == client::kReadChannel && cluster_.scheduler.draw_chance(100)) return false;
    send_to_client(client_name, std::move(message));
    return true;
  }
  monitor::ChannelState get_read_channel_state(const std::string& /*client_name*/) override {
    return cluster_.scheduler.draw_chance(100) ? monitor::ChannelState::full : monitor::ChannelState::open;
  }
  void run_in_background(monitor::Lane lane, std::function<void()> work,
                         std::function<void()> done) override {
    const bool is_transfer = lane == monitor::Lane::provide || lane == monitor::Lane::stage;
    cluster_.run_in_background(id_, static_cast<std::size_t>(lane), std::move(work), std::move(done),
                               is_transfer ? cluster_.settings.sync_latency_divisor : 1);
  }
  void start_disk_verification(monitor::VerificationPriority /*priority*/,
                               const monitor::VerificationWork& work,
                               const std::function<void(Result<void>)>& done) override {
    if (!cluster_.settings.disk_verification_interval) return done({});
    run_task(monitor::Lane::address_check, [work] { return work([] { return Result<void>{}; }); }, done);
  }
  void check_promotions();
  void check_stored_bytes(const monitor::Snapshot& snapshot, const KeyValues& keys);
  void report_lease_end(std::uint64_t lease_id, std::uint64_t version) override;
  void write_log(LogLevel level, std::string_view text) override;
  void check_foreign_monitor(const Packet& packet);

  Cluster& cluster_;
  MonitorId id_;
  History& history_;
  RollingUpgrade& upgrade_;
  ClientReceiver receive_as_client_;
  std::vector<std::string> names_;  // Of each machine's monitor.
  monitor::MemoryDisk disk_;
  std::vector<monitor::MemoryDiskImage> images_;
  Incarnation incarnation_;

  std::unique_ptr<monitor::Node> node_;
  std::set<std::uint64_t> permitted_transfers_;  // Requested in this run while the monitor was complete.
  std::set<std::string> learner_names_;          // In its member list at the last step, if it led then.
  std::set<std::string> reached_names_;          // The monitors whose address this run has reached.
  std::uint64_t sampled_sync_count_ = 0;
  bool is_stopped_at_start_ = false;
  bool has_started_with_edited_list_ = false;  // A later correction takes effect only at a restart.
  monitor::WriteMarker stored_marker_;
  RollbackModel rollback_model_;
};

}  // namespace seqlink::monitor_simulation
