// The peers whose messages a Runtime no longer dispatches: blocklisted clients and revoked keys.
#include "common/client_id.h"
#include "common/fallback_memory.h"
#include "messenger/map_access.h"
#include "messenger/runtime.h"

namespace seqlink::detail {

void MapAccess::follow_map(Messenger& messenger, EpochFetcher fetch_epoch) {
  messenger.runtime_->get_map_epoch_source().set_fetcher(std::move(fetch_epoch));
}

void MapAccess::stop_following_map(Messenger& messenger) {
  messenger.runtime_->get_map_epoch_source().stop_following();
}

void MapAccess::set_received_map_epoch(Messenger& messenger, MapEpoch epoch) {
  messenger.runtime_->get_map_epoch_source().set_received_epoch(epoch);
}

void MapAccess::set_map_epoch(Messenger& messenger, MapEpoch epoch) {
  messenger.runtime_->get_map_epoch_source().set_epoch(epoch);
}

void MapAccess::update_blocklist(Messenger& messenger, std::span<const BlocklistEntry> changes) {
  messenger.runtime_->update_blocklist(changes);
}

FenceHistory& MapAccess::get_fence_history(Messenger& messenger) {
  return messenger.runtime_->get_map_epoch_source().get_fence_history();
}

void MapAccess::fence_all_clients(Messenger& messenger) { messenger.runtime_->fence_all_clients(); }

void MapAccess::skip_release_wait(Messenger& messenger) { messenger.runtime_->skip_release_wait(); }

// handle_accepted holds the table's mutex too, so no session of an added client starts afterward.
void Runtime::update_blocklist(std::span<const BlocklistEntry> changes) {
  const MutexLock lock(table_mutex_);
  std::set<ClientId> added_ids;
  for (const BlocklistEntry& entry : changes) {
    if (entry.duration == Duration::zero()) {
      blocklist_.erase(entry.client_id);
      continue;
    }
    blocklist_.insert(entry.client_id);
    added_ids.insert(entry.client_id);
    const std::string prefix = get_peer_name_prefix(entry.client_id);
    for (auto next = links_.lower_bound(prefix); next != links_.end() && next->first.starts_with(prefix);
         ++next) {
      if (get_client_id(next->first) == entry.client_id) next->second->fence_client(ResetReason::peer_fenced);
    }
  }
  for (const auto& weak_link : removed_links_) {
    if (const auto link = weak_link.lock(); link && added_ids.contains(get_client_id(link->get_name())))
      link->fence_client(ResetReason::peer_fenced);
  }
}

void Runtime::fence_all_clients() {
  const MutexLock lock(table_mutex_);
  const auto fence_if_client = [](const std::shared_ptr<PeerLink>& link) {
    if (link && !get_client_id(link->get_name()).empty()) link->fence_client(ResetReason::fence_missed);
  };
  for (const auto& [name, link] : links_) fence_if_client(link);
  for (const auto& weak_link : removed_links_) fence_if_client(weak_link.lock());
}

bool Runtime::is_blocklisted(std::string_view peer_name) const {
  return !blocklist_.empty() && blocklist_.contains(get_client_id(peer_name));
}

void Runtime::set_revoked_keys(std::set<std::string> key_fingerprints) {
  // A link checks each connection that it adds after this, and the loops below check the earlier ones.
  const MutexLock lock(table_mutex_);
  bool has_new_key = false;
  {
    const MutexLock keys_lock(revoked_keys_mutex_);
    has_new_key = !std::ranges::includes(revoked_keys_, key_fingerprints);
    revoked_keys_ = key_fingerprints;
  }
  connector_->get_authenticator().set_revoked_keys(std::move(key_fingerprints));
  if (!has_new_key) return;
  for (const auto& [name, link] : links_) link->apply_revocations();
  for (const auto& weak_link : removed_links_) {
    if (const auto link = weak_link.lock()) link->apply_revocations();
  }
}

bool Runtime::is_key_revoked(const std::string& key_fingerprint) const {
  const MutexLock lock(revoked_keys_mutex_);
  return revoked_keys_.contains(key_fingerprint);
}

// The caller drops a message after a true result, and may still confirm it. So the session must have ended by
// then, or its sender would take that message for applied.
bool PeerLink::is_fenced(SessionHandle& session) {
  // A forked child learns of no fence.
  if (is_blocklisted_ || session.fork_detector.is_in_child()) return true;
  const bool is_shut_down =
      runtime_->get_map_epoch_source().has_stopped_following() && !get_client_id(get_name()).empty();
  if (!is_shut_down && !session.has_revoked_key) return false;
  const FallbackScope fallback_scope;
  bool result = false;
  update_peer([&](session::Peer& peer) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    result = is_shut_down || session.has_revoked_key;  // It may have resumed with a renewed key.
    if (!result || session.reset_reason) return;
    flush_frames();
    peer.close_session(session, is_shut_down ? ResetReason::shutdown : ResetReason::local_close,
                       Clock::now());
  });
  return result;
}

void PeerLink::fence_client(ResetReason reason) {
  update_peer([&](session::Peer& peer) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    is_blocklisted_ = true;  // Under the mutex, so that no dropped message is confirmed before the reset.
    if (!peer.is_removable()) peer.fence_client(reason, Clock::now());
  });
}

bool PeerLink::has_revoked_key(const transport::Connection& connection) const {
  return std::ranges::any_of(connection.get_peer_chain(), [&](const CertificateInfo& certificate) {
    return runtime_->is_key_revoked(certificate.key_fingerprint);
  });
}

// apply_revocations has either closed a connection with a revoked key, or has yet to run.
void PeerLink::handle_session_resumed() {
  auto& session = static_cast<SessionHandle&>(*peer_.get_current_session());
  if (session.key_fingerprints.empty()) {
    std::erase_if(sessions_, [](const auto& other) { return other.expired(); });
    sessions_.push_back(session.weak_from_this());
  }
  session.has_revoked_key = false;
  session.key_fingerprints.clear();
  for (const CertificateInfo& certificate : active_->connection.get_peer_chain())
    session.key_fingerprints.push_back(certificate.key_fingerprint);
}

void PeerLink::apply_revocations() {
  std::vector<std::shared_ptr<SessionHandle>> sessions;  // It can get the last reference to one.
  update_peer([&](session::Peer& peer) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    for (const auto& weak_session : sessions_) {
      SessionHandle* session = sessions.emplace_back(weak_session.lock()).get();
      const auto is_revoked = [&](const std::string& key) { return runtime_->is_key_revoked(key); };
      if (session == nullptr || std::ranges::none_of(session->key_fingerprints, is_revoked) ||
          session->has_revoked_key.exchange(true))
        continue;
      if (session->reset_reason) {
        peer.close_session(*session, ResetReason::local_close, Clock::now());  // Discards its messages.
      } else {
        peer.revoke_connection(Clock::now());
      }
    }
    // Their sockets are shut down, but can still have unread messages.
    std::vector<session::ConnectionId> revoked_ids;
    for (const auto& connection : connections_) {
      if (has_revoked_key(connection->connection)) revoked_ids.push_back(connection->id);
    }
    for (const session::ConnectionId id : revoked_ids) {
      peer.handle_connection_error(id, {ErrorCode::permission_denied, "the peer's certificate is revoked"},
                                   Clock::now());
    }
  });
}

std::optional<MapEpoch> PeerLink::get_map_epoch() const {
  return runtime_->get_map_epoch_source().get_epoch();
}

MapEpoch PeerLink::get_received_map_epoch() const {
  return runtime_->get_map_epoch_source().get_received_epoch();
}

void PeerLink::fetch_map_epoch(MapEpoch known_epoch, MapEpoch awaited_epoch) {
  MapEpochSource& source = runtime_->get_map_epoch_source();
  if (std::exchange(wakeup_epoch_, known_epoch.get_next()) <= known_epoch)
    source.add_waiter({shared_from_this(), static_cast<flow::WakeupHandler*>(this)}, known_epoch);
  source.fetch_epoch(awaited_epoch);
}

}  // namespace seqlink::detail
