#include "monitor/server/successor_check.h"

#include "client/monitor_client_state.h"

namespace seqlink::monitor {

bool has_confirmed_successor(const ServerConfig& config, consensus::Generation generation) {
  using client::proto::Response;
  constexpr Duration kTimeout = std::chrono::milliseconds(500);
  // The credentials may have been renewed since the start. Without a path, the client saves no directory.
  ProcessConfig process = load_server_config(config.process.path).value_or(config).process;
  process.path.clear();
  process.messenger.data_directory.clear();
  const auto router = client::RequestRouter::create(process, {});
  if (!router) return false;
  client::proto::Request request;
  request.mutable_get_status();
  std::vector<std::future<Result<Response>>> responses;
  for (const auto& monitor : process.messenger.peer_addresses) {
    if (monitor.first == config.node.name) continue;
    responses.push_back(client::start_call<Response>(
        [&](auto done) { (*router)->send_to_monitor(monitor.first, request, kTimeout, std::move(done)); }));
  }
  return std::ranges::any_of(responses, [&](std::future<Result<Response>>& future) {
    const Result<Response> response = future.get();
    if (!response) return false;
    const auto& generations = response->status().confirmed_generations();
    const auto found = generations.find(consensus::get_monitor_id(config.node.name));
    return found != generations.end() && found->second > generation.value;
  });
}

}  // namespace seqlink::monitor
