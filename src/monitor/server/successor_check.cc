#include "monitor/server/successor_check.h"

#include "client/monitor_client_state.h"

namespace seqlink::monitor {

using client::proto::Response;

SuccessorState check_successor(const ServerConfig& config, consensus::Generation generation,
                               const consensus::Membership& membership) {
  constexpr Duration kTimeout = std::chrono::milliseconds(500);
  // Without a path, the client saves no directory.
  ProcessConfig process = config.process;
  process.path.clear();
  process.messenger.data_directory.clear();
  const auto router = client::RequestRouter::create(process, {});
  if (!router) return SuccessorState::impossible;
  client::proto::Request request;
  request.mutable_get_status();
  std::vector<std::future<Result<Response>>> responses;
  for (const auto& monitor : process.messenger.peer_addresses) {
    if (monitor.first == config.node.name) continue;
    responses.push_back(client::start_call<Response>(
        [&](auto done) { (*router)->send_to_monitor(monitor.first, request, kTimeout, std::move(done)); }));
  }
  std::set<consensus::MonitorId> voting_ids;
  for (std::future<Result<Response>>& future : responses) {
    const Result<Response> response = future.get();
    if (!response) continue;
    const client::proto::MonitorStatus& status = response->status();
    const auto found = status.confirmed_generations().find(consensus::get_monitor_id(config.node.name));
    if (found != status.confirmed_generations().end() && found->second > generation.value)
      return SuccessorState::confirmed;
    if (!status.leader_name().empty() && status.wait_reason().empty())
      voting_ids.insert(consensus::get_monitor_id(status.name()));
  }
  return membership.has_majority([&](consensus::MonitorId id) { return voting_ids.contains(id); })
             ? SuccessorState::possible
             : SuccessorState::impossible;
}

}  // namespace seqlink::monitor
