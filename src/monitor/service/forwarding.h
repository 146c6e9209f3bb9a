// Lets a client that cannot reach the leader work through a follower. Owned by the node's thread.
//
// The follower passes the client's messages on unchanged, with the client's name and keys, because its own
// revocations may be outdated. The leader serves them like any others, under the name CLIENT#>FOLLOWER, which
// no session can have and which holds the return route.
#pragma once

#include <map>
#include <tuple>

#include "client/protocol.h"
#include "monitor/environment.h"
#include "monitor/service/request_quota.h"
#include "monitor/state/access_policy.h"

namespace seqlink::monitor {

struct ForwardedMessage {
  std::string client_name;
  Message message;  // As the client sends or receives it.
  ClientKeys client_keys;
};

// Errors: protocol_error.
[[nodiscard]] Result<ForwardedMessage> decode_forwarded_message(const Message& envelope);
[[nodiscard]] std::string make_forwarded_name(std::string_view client_name, std::string_view follower_name);
[[nodiscard]] bool is_forwarded_name(std::string_view client_name);

// The client functions of an Environment, also for forwarded names.
class ClientOutput {
 public:
  ClientOutput(std::string cluster_id, Environment& environment)
      : cluster_id_(std::move(cluster_id)), environment_(environment) {}

  void send_message(const std::string& client_name, Message message);
  [[nodiscard]] bool try_send_message(const std::string& client_name, Message message);
  [[nodiscard]] ChannelState get_read_channel_state(const std::string& client_name);

 private:
  const std::string cluster_id_;
  Environment& environment_;
};

// The follower's part. Every request gets one response, and nothing waits for a client's queue space.
class RequestForwarder {
 public:
  // These bound what clients can add to the work and the memory of the sessions between monitors.
  static constexpr std::size_t kMaxPendingCount = 4096;
  static constexpr std::size_t kMaxWatchCount = 65536;
  static constexpr std::size_t kMaxPendingBytes = std::size_t{8} << 20;  // Of requests, and again of watches.
  static constexpr Duration kResponseTimeout = std::chrono::seconds(10);
  // The leader holds a watch for at most 5 s, so a response of this age has waited behind others. While such
  // responses or other bulk data arrive, a retry would only add a copy behind them, so reads stay pending.
  static constexpr Duration kBacklogResponseAge = std::chrono::seconds(7);

  RequestForwarder(std::string cluster_id, Environment& environment)
      : cluster_id_(std::move(cluster_id)), environment_(environment) {}

  // `message` is the encoding of `request`. Errors: would_block.
  [[nodiscard]] Result<void> forward_request(const std::string& leader_name, const std::string& client_name,
                                             const ClientKeys& client_keys,
                                             const client::proto::Request& request, const Message& message);
  void handle_leader_message(const std::string& leader_name, ForwardedMessage forwarded);
  // Ends the count of the client's watches at the leader.
  void handle_client_reset(const std::string& client_name);
  void handle_backlog() { backlog_deadline_ = environment_.get_time() + kResponseTimeout; }
  // Answers the requests that are due by `time`, so that their clients retry.
  void expire_requests(TimePoint time);

 private:
  struct PendingRequest {
    std::string leader_name;
    std::size_t size_bytes = 0;
    bool has_side_effect = false;
    bool is_probe = false;
    bool is_watch = false;
    TimePoint deadline;
  };
  using RequestKey = std::tuple<std::string, std::uint64_t, std::uint64_t>;  // Client, number and attempt.

  [[nodiscard]] RequestQuota& get_quota(bool is_watch) { return is_watch ? watch_quota_ : quota_; }
  void send_error(const RequestKey& key, const Error& error);

  const std::string cluster_id_;
  Environment& environment_;
  RequestQuota quota_{kMaxPendingCount, kMaxPendingBytes};
  // A watch is pending nearly always, so watches would leave no quota for other requests.
  RequestQuota watch_quota_{kMaxWatchCount, kMaxPendingBytes, kMaxWatchesPerClient};
  std::map<RequestKey, PendingRequest> requests_;
  std::map<std::string, std::string> watch_count_leaders_;  // By client: where it has reported watches.
  TimePoint backlog_deadline_;  // kResponseTimeout after the last sign of a backlog.
};

}  // namespace seqlink::monitor
