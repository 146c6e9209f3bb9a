#include "monitor/server/successor_check.h"

#include <algorithm>

#include "client/monitor_admin.h"
#include "client/monitor_client_state.h"

namespace seqlink::monitor {

namespace {

using client::proto::Response;

// Without a path, the client saves no directory.
ProcessConfig make_client_config(const ServerConfig& config) {
  ProcessConfig process = config.process;
  process.path.clear();
  process.messenger.data_directory.clear();
  return process;
}

// Returns the statuses of the other monitors that answer in time.
std::vector<client::proto::MonitorStatus> fetch_other_statuses(const ServerConfig& config) {
  constexpr Duration kTimeout = std::chrono::milliseconds(500);
  const ProcessConfig process = make_client_config(config);
  const auto router = client::RequestRouter::create(process, {});
  if (!router) return {};
  client::proto::Request request;
  request.mutable_get_status();
  std::vector<std::future<Result<Response>>> responses;
  for (const auto& monitor : process.messenger.peer_addresses) {
    if (monitor.first == config.node.name) continue;
    responses.push_back(client::start_call<Response>(
        [&](auto done) { (*router)->send_to_monitor(monitor.first, request, kTimeout, std::move(done)); }));
  }
  std::vector<client::proto::MonitorStatus> statuses;
  for (std::future<Result<Response>>& future : responses) {
    if (const Result<Response> response = future.get()) statuses.push_back(response->status());
  }
  return statuses;
}

}  // namespace

SuccessorState check_successor(const ServerConfig& config, consensus::Generation generation,
                               const consensus::Membership& membership) {
  std::set<consensus::MonitorId> voting_ids;
  bool is_connected = false;
  for (const client::proto::MonitorStatus& status : fetch_other_statuses(config)) {
    const auto found = status.confirmed_generations().find(consensus::get_monitor_id(config.node.name));
    if (found != status.confirmed_generations().end() && found->second > generation.value)
      return SuccessorState::confirmed;
    if (!status.leader_name().empty() && status.wait_reason().empty())
      voting_ids.insert(consensus::get_monitor_id(status.name()));
    // This process has no session, so whoever is connected under its name is the other one. That may be
    // silent while it waits for its disk.
    is_connected |= std::ranges::count(status.disconnected_names(), config.node.name) == 0;
  }
  const auto is_voting = [&](consensus::MonitorId id) { return voting_ids.contains(id); };
  return is_connected && membership.has_majority(is_voting) ? SuccessorState::possible
                                                            : SuccessorState::impossible;
}

bool is_predecessor_needed(const ServerConfig& config) {
  // A cluster's first start has no leader, and must not wait for one.
  if (std::ranges::all_of(fetch_other_statuses(config),
                          [](const auto& status) { return status.leader_name().empty(); }))
    return false;
  // The leader waits for up to 1 s for a slow follower.
  constexpr Duration kTimeout = std::chrono::milliseconds(1500);
  ProcessConfig process = make_client_config(config);
  // If the predecessor leads, the other monitors supply its address.
  process.messenger.peer_addresses.erase(config.node.name);
  const Result<MonitorMemberList> list =
      MonitorClient::create(process, {.request_timeout = kTimeout}).and_then([](const auto& client) {
        return MonitorAdmin(*client).list_members();
      });
  const MonitorMember* predecessor = list ? list->find_member(config.node.name) : nullptr;
  if (predecessor == nullptr || !predecessor->is_voter || !predecessor->is_following) return false;
  const auto other_count = std::ranges::count_if(list->members, [&](const MonitorMember& member) {
    return member.is_voter && member.is_following && &member != predecessor;
  });
  return 2 * other_count <= std::ranges::count(list->members, true, &MonitorMember::is_voter);
}

}  // namespace seqlink::monitor
