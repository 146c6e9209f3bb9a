// A replicated key-value store of five local processes and its client, as the benchmark drives it.
//
// Every step but a request throws on failure. Callbacks run on the client's threads.
#pragma once

#include <array>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "cli/deploy/child_process.h"

namespace seqlink::benchmark {

inline constexpr std::size_t kMemberCount = 5;

struct MemberStatus {
  bool is_leader = false;
  std::uint64_t applied_index = 0;
};

class StoreCluster {
 public:
  virtual ~StoreCluster() = default;

  virtual void put_value(std::string key, std::string value,
                         std::function<void(bool is_committed)> callback) = 0;
  // One atomic write of two keys.
  virtual void put_two_values(std::array<std::string, 2> keys, std::string value,
                              std::function<void(bool is_committed)> callback) = 0;
  // A linearizable read. The callback gets nothing on an error or a missing key.
  virtual void get_value(std::string key, std::function<void(std::optional<std::string>)> callback) = 0;
  // Replaces the watches, which other clients hold on distinct prefixes that no write touches. Throws if one
  // has failed.
  virtual void set_watch_count(std::size_t /*watch_count*/) {
    throw std::runtime_error("only seqlink has a watch client");
  }
  // Adds a client with its own connections and thread, and `watch_count` watches of `key`.
  using WatchCallback = std::function<void(std::size_t watch_index, const std::string& value)>;
  virtual void add_watching_client(const std::string& key, std::size_t watch_count,
                                   WatchCallback callback) = 0;
  // Sends later requests to this member, if the client does not find the leader by itself.
  virtual void select_member(std::size_t index) = 0;
  // Nothing for a member that does not serve.
  virtual std::vector<std::optional<MemberStatus>> get_member_statuses() = 0;

  virtual void start_member(std::size_t index) = 0;
  // Kills the member and deletes its data, so that its next start copies the store.
  virtual void erase_member(std::size_t index) = 0;
  deploy::ChildProcess& get_process(std::size_t index) { return processes_.at(index); }

 private:
  std::array<deploy::ChildProcess, kMemberCount> processes_;
};

// Each lays out a cluster in the empty `directory`, and starts no member. The requests alternate between
// `client_count` clients, or for etcd at least four connections.
[[nodiscard]] std::unique_ptr<StoreCluster> create_seqlink_cluster(const std::filesystem::path& directory,
                                                                   std::size_t client_count);
[[nodiscard]] std::unique_ptr<StoreCluster> create_etcd_cluster(const std::filesystem::path& directory,
                                                                std::size_t client_count);

}  // namespace seqlink::benchmark
