#include "monitor/server/successor_check.h"

#include "client/membership.pb.h"
#include "client/monitor_client_state.h"
#include "monitor/storage/encoding.h"

namespace seqlink::monitor {
namespace {

using client::proto::Response;

// The leader commits an entry for this query, so it also works with releases that report no generation.
std::optional<SuccessorState> ask_leader(client::RequestRouter& router, const std::string& name) {
  constexpr Duration kTimeout = std::chrono::seconds(3);
  client::proto::Request request;
  request.set_membership(client::proto::MembershipRequest().SerializeAsString());
  const Result<Response> response =
      client::start_call<Response>([&](auto done) {
        router.send_to_leader(request, Clock::now() + kTimeout, std::move(done));
      }).get();
  const auto reply =
      response ? parse_proto<client::proto::MembershipReply>(response->membership()) : std::nullopt;
  if (!reply) return std::nullopt;
  const bool has_successor = std::ranges::any_of(
      reply->members(), [&](const auto& member) { return member.name() == name && member.is_following(); });
  return has_successor ? SuccessorState::confirmed : SuccessorState::possible;
}

}  // namespace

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
  bool has_response = false;
  for (std::future<Result<Response>>& future : responses) {
    const Result<Response> response = future.get();
    if (!response) continue;
    has_response = true;
    const client::proto::MonitorStatus& status = response->status();
    const auto found = status.confirmed_generations().find(consensus::get_monitor_id(config.node.name));
    if (found != status.confirmed_generations().end() && found->second > generation.value)
      return SuccessorState::confirmed;
    if (!status.leader_name().empty() && status.wait_reason().empty())
      voting_ids.insert(consensus::get_monitor_id(status.name()));
  }
  // If the monitors that answer have no leader, the quorum may need this process at once.
  if (!voting_ids.empty() || (!has_response && !responses.empty())) {
    if (const std::optional<SuccessorState> state = ask_leader(**router, config.node.name)) return *state;
  }
  return membership.has_majority([&](consensus::MonitorId id) { return voting_ids.contains(id); })
             ? SuccessorState::possible
             : SuccessorState::impossible;
}

}  // namespace seqlink::monitor
