// Monitors with their default configuration, and their clients.
#include <fmt/core.h>

#include <atomic>
#include <thread>

#include "cli/deploy/local_processes.h"
#include "seqlink/monitor_client.h"
#include "store_cluster.h"
#include "support/cluster/unwrap_result.h"

namespace seqlink::benchmark {
namespace {

using test::unwrap_result;

std::string get_monitor_name(std::size_t index) { return fmt::format("monitor.{}", index); }

class SeqlinkCluster : public StoreCluster {
 public:
  SeqlinkCluster(const std::filesystem::path& directory, std::size_t client_count)
      : layout_(unwrap_result(deploy::create_cluster_layout(
            directory, unwrap_result(deploy::make_local_cluster_spec(kMemberCount, 0))))) {
    while (clients_.size() < client_count) clients_.push_back(create_client());
  }
  ~SeqlinkCluster() override { watch_clients_.clear(); }  // Ends watch_threads_.

  void put_value(std::string key, std::string value, std::function<void(bool)> callback) override {
    choose_client().put_value_async(
        std::move(key), std::move(value),
        [callback = std::move(callback)](const auto& result) { callback(result.has_value()); });
  }

  void put_two_values(std::array<std::string, 2> keys, std::string value,
                      std::function<void(bool)> callback) override {
    choose_client().commit_transaction_async(
        {.operations = {PutValue{std::move(keys[0]), value}, PutValue{std::move(keys[1]), value}}},
        [callback = std::move(callback)](const auto& result) { callback(result && result->is_applied); });
  }

  void get_value(std::string key, std::function<void(std::optional<std::string>)> callback) override {
    choose_client().get_value_async(
        std::move(key), [callback = std::move(callback)](Result<GetResult> result) {
          callback(result && result->entry ? std::optional(std::move(result->entry->value)) : std::nullopt);
        });
  }

  void set_watch_count(std::size_t watch_count) override {
    constexpr std::size_t kClientCount = 10;
    for (const Watch& watch : std::exchange(watches_, {})) unwrap_result(watch.wait_for_change({}));
    watch_clients_.clear();
    for (std::size_t index = 0; index < watch_count; ++index) {
      if (index < kClientCount) watch_clients_.push_back(create_client());
      watches_.push_back(unwrap_result(
          watch_clients_[index % kClientCount]->watch_prefix(fmt::format("watched/{}/", index))));
    }
  }

  void add_watching_client(const std::string& key, std::size_t watch_count, WatchCallback callback) override {
    MonitorClient& client = *watch_clients_.emplace_back(create_client());
    std::vector<Watch> watches;
    while (watches.size() < watch_count) watches.push_back(unwrap_result(client.watch_prefix(key)));
    watch_threads_.emplace_back([watches = std::move(watches), callback = std::move(callback)] {
      for (std::size_t index = 0;; index = (index + 1) % watches.size()) {
        const auto change = watches[index].wait_for_change(Duration::max());
        if (!change || !*change) return;
        callback(index, (*change)->value.value());
      }
    });
  }

  void select_member(std::size_t) override {}

  std::vector<std::optional<MemberStatus>> get_member_statuses() override {
    std::vector<std::optional<MemberStatus>> members;
    for (const MonitorStatus& status :
         unwrap_result(clients_.front()->get_monitor_statuses(std::chrono::milliseconds(100)))) {
      auto& member = members.emplace_back();
      if (status.state == "leader" || status.state == "follower")
        member = {status.state == "leader", status.applied_index};
    }
    return members;
  }

  void start_member(std::size_t index) override {
    const std::string name = get_monitor_name(index);
    get_process(index) = unwrap_result(deploy::ChildProcess::start_program(
        deploy::make_process_arguments(layout_, name), layout_.get_log_path(name)));
  }

  void erase_member(std::size_t index) override {
    get_process(index).kill_process();
    std::filesystem::remove_all(layout_.get_data_directory(get_monitor_name(index)));
  }

 private:
  MonitorClient& choose_client() { return *clients_[request_count_++ % clients_.size()]; }

  [[nodiscard]] std::unique_ptr<MonitorClient> create_client() const {
    return unwrap_result(
        MonitorClient::create(unwrap_result(load_process_config(layout_.get_config_path(deploy::kAdminName))),
                              {.request_timeout = std::chrono::seconds(60)}));
  }

  deploy::ClusterLayout layout_;
  std::vector<std::unique_ptr<MonitorClient>> clients_;
  std::atomic<std::size_t> request_count_ = 0;
  std::vector<std::unique_ptr<MonitorClient>> watch_clients_;
  std::vector<Watch> watches_;
  std::vector<std::jthread> watch_threads_;
};

}  // namespace

std::unique_ptr<StoreCluster> create_seqlink_cluster(const std::filesystem::path& directory,
                                                     std::size_t client_count) {
  return std::make_unique<SeqlinkCluster>(directory, client_count);
}

}  // namespace seqlink::benchmark
