#include "simulation/monitor/fence_workload.h"

#include <fmt/core.h>

#include "common/assert.h"
#include "common/client_id.h"

namespace seqlink::monitor_simulation {

// Only a deposed leader can miss a removal, so one fence is removed in each period with two leaders.
std::optional<std::uint64_t> FenceWorkload::choose_removed_client(const Cluster& cluster) {
  std::size_t leader_count = 0;
  for (MonitorId id = 0; id < cluster.get_machine_count(); ++id)
    leader_count += cluster.is_leading(id) ? 1 : 0;
  if (leader_count < 2) return removed_number_ = std::nullopt;
  for (const auto& [number, version] : fence_versions_) {
    if (!removed_number_ && !unanswered_fences_.contains(number) && !sent_removals_.contains(number))
      removed_number_ = number;
  }
  return removed_number_;
}

void FenceWorkload::submit_requests(Cluster& cluster, std::uint64_t commit_version,
                                    const Sender& send_request) {
  Scheduler& random = cluster.scheduler;
  // A second init starts another cluster, with an empty blocklist.
  if (const std::uint64_t count = cluster.checker.coverage.second_init_count;
      std::exchange(second_init_count_, count) != count) {
    fence_versions_.clear();
    removed_number_.reset();
    sent_removals_.clear();
    confirmed_removals_.clear();
  }
  if (fence_versions_.contains(client_number_) && random.draw_chance(300)) ++client_number_;
  // Some go to an earlier client, whose entry must have survived every fault since.
  std::uint64_t number = random.draw_chance(200)
                             ? 1 + random.draw_below(static_cast<std::uint32_t>(client_number_))
                             : client_number_;
  std::optional<std::uint64_t> removed_number = choose_removed_client(cluster);
  // The other half can come from fenced clients, whose entries a new leader must have.
  if (removed_number && random.draw_chance(500)) removed_number.reset();
  number = removed_number.value_or(number);
  const bool is_fence = !fence_versions_.contains(number) && random.draw_chance(300);
  const bool is_removal = removed_number && !confirmed_removals_.contains(number);
  requests_.push_back(
      {number, is_fence, second_init_count_, is_removal, confirmed_removals_.contains(number)});
  if (is_fence) unanswered_fences_.insert(number);
  if (is_removal) sent_removals_.insert(number);

  client::proto::Request request;
  request.set_client_id(fmt::format("f{:0{}}", requests_.size(), client::kClientIdBytes - 1));
  request.set_request_number(requests_.size());
  request.set_first_pending_number(requests_.size());
  request.set_first_seen_index(commit_version);
  if (is_fence || is_removal) {
    request.mutable_admin()->set_operation(map::proto::AdminRequest::CHANGE_BLOCKLIST);
    request.mutable_admin()->set_key(make_client_id(kClientPrefix, number));
    if (is_fence)
      request.mutable_admin()->set_duration_ms(kMaxBlocklistDuration / std::chrono::milliseconds(1));
  } else {
    request.mutable_write()->set_key("absent");
  }
  send_request(make_client_peer_name(kClientPrefix, is_fence || is_removal ? 0 : number, 1),
               client::encode_message(client::MessageType::request, request));
}

void FenceWorkload::handle_response(Cluster& cluster, std::uint64_t commit_version, const Message& message) {
  client::proto::Response response;
  SEQLINK_ASSERT(client::decode_message(message, client::MessageType::response, response).has_value());
  const auto [number, is_fence, second_init_count, is_removal, follows_removal] =
      requests_.at(response.request_number() - 1);
  if (const auto fence = unanswered_fences_.find(number); is_fence && fence != unanswered_fences_.end())
    unanswered_fences_.erase(fence);
  if (second_init_count != cluster.checker.coverage.second_init_count) return;
  if (response.code() == client::proto::FENCED) ++cluster.checker.coverage.blocklisted_write_count;
  if (response.code() == client::proto::FENCED && follows_removal &&
      !cluster.checker.has_given_up_entries()) {
    cluster.scheduler.report_violation(
        fmt::format("fenced_after_removal: client {} was refused after the removal of its fence", number));
  }
  if (response.code() != client::proto::OK) return;
  if (is_removal) {
    confirmed_removals_.insert(number);
  } else if (is_fence) {
    if (response.admin().upgrade_refusal().empty()) fence_versions_.emplace(number, commit_version);
  } else if (fence_versions_.contains(number) && response.index() > fence_versions_[number] &&
             !sent_removals_.contains(number) && !cluster.checker.has_given_up_entries()) {
    cluster.scheduler.report_violation(
        fmt::format("write_after_fence: client {} wrote version {}, and was blocklisted by version {}",
                    number, response.index(), fence_versions_[number]));
  }
}

}  // namespace seqlink::monitor_simulation
