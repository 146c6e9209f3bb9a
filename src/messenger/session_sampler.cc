#include "messenger/session_sampler.h"

#include <algorithm>

#include "messenger/runtime.h"

namespace seqlink::detail {

void SessionSampler::update_sessions(const Runtime& runtime, std::span<const std::string> timed_peers,
                                     std::vector<SessionStatus>& sessions) {
  SEQLINK_ASSERT(sessions.size() >= server_links_.size(), "{} < {}", sessions.size(), server_links_.size());
  const auto links = runtime.get_links();
  const auto is_timed = [&](const std::string& name) {
    return std::ranges::binary_search(timed_peers, name);
  };
  std::vector<SessionStatus> client_sessions;
  std::uint64_t idle_client_delivery_count = 0;
  std::size_t server_count = 0;
  for (const auto& link_pointer : *links) {
    PeerLink& link = *link_pointer;
    const bool has_entry = server_count < server_links_.size() && server_links_[server_count] == &link;
    if (const auto silence = link.get_idle_silence();
        has_entry && silence && !is_timed(sessions[server_count].peer_name)) {
      sessions[server_count++].silence = *silence;
      continue;
    }
    if (!has_entry && get_certificate_name(link.get_name()) != link.get_name()) {
      if (const auto count = link.inspect_peer(std::mem_fn(&session::Peer::get_idle_client_delivery_count))) {
        idle_client_delivery_count += *count;
      } else if (auto status = link.get_status(nullptr, /*include_round_trip_time=*/false)) {
        client_sessions.push_back(std::move(*status));
      }
      continue;
    }
    std::optional<SessionStatus> status = link.sample_status(is_timed(link.get_name()));
    if (has_entry && status) {
      sessions[server_count++] = std::move(*status);
    } else if (has_entry || status) {
      // A session has begun or ended, so the later entries are built again.
      server_links_.resize(server_count);
      sessions.resize(server_count);
      if (!status) continue;
      server_links_.push_back(&link);
      sessions.push_back(std::move(*status));
      ++server_count;
    }
  }
  server_links_.resize(server_count);
  sessions.resize(server_count);
  std::ranges::move(client_sessions, std::back_inserter(sessions));
  sessions.push_back({.messages_delivered = idle_client_delivery_count});
}

}  // namespace seqlink::detail
