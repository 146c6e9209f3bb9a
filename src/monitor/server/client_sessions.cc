#include "monitor/server/client_sessions.h"

#include <algorithm>

namespace seqlink::monitor {

void ClientSessions::add_session(const Session& session) {
  const auto [client, is_new] = clients_.try_emplace(session.get_peer_name(), session);
  if (is_new) client->second.has_directory = client->second.outbox.try_send_message(directory_);
}

void ClientSessions::remove_session(const std::string& client_name) {
  if (const auto client = clients_.extract(client_name))
    backlog_bytes_ -= client.mapped().outbox.get_backlog_bytes();
}

void ClientSessions::handle_writable(const std::string& client_name) {
  const auto client = clients_.find(client_name);
  if (client == clients_.end()) return;
  auto& [outbox, has_directory] = client->second;
  backlog_bytes_ -= outbox.get_backlog_bytes();
  outbox.handle_writable();
  backlog_bytes_ += outbox.get_backlog_bytes();
  has_directory = has_directory || outbox.try_send_message(directory_);
}

void ClientSessions::publish_directory(Message directory) {
  directory_ = std::move(directory);
  for (auto& [name, client] : clients_) client.has_directory = client.outbox.try_send_message(directory_);
}

void ClientSessions::send_message(const std::string& client_name, Message message) {
  const auto client = clients_.find(client_name);
  if (client == clients_.end()) return;
  Outbox& outbox = client->second.outbox;
  backlog_bytes_ -= outbox.get_backlog_bytes();
  outbox.send_message(std::move(message));
  backlog_bytes_ += outbox.get_backlog_bytes();
  if (backlog_bytes_ > kMaxBacklogBytes) close_largest_backlogs();
}

std::optional<Session> ClientSessions::find_session(const std::string& client_name) const {
  const auto found = clients_.find(client_name);
  return found != clients_.end() ? std::optional(found->second.outbox.get_session()) : std::nullopt;
}

// Frees half of the limit, which amortizes the sort.
void ClientSessions::close_largest_backlogs() {
  std::vector<Outbox*> outboxes;
  outboxes.reserve(clients_.size());
  for (auto& [name, client] : clients_) outboxes.push_back(&client.outbox);
  std::ranges::sort(outboxes, {}, &Outbox::get_backlog_bytes);
  for (; backlog_bytes_ > kMaxBacklogBytes / 2; outboxes.pop_back()) {
    backlog_bytes_ -= outboxes.back()->get_backlog_bytes();
    outboxes.back()->close_session();
  }
}

bool ClientSessions::try_send_message(const std::string& client_name, const Message& message) {
  const auto client = clients_.find(client_name);
  return client != clients_.end() && client->second.outbox.try_send_message(message);
}

ChannelState ClientSessions::get_channel_state(const std::string& client_name, Channel channel) const {
  const auto client = clients_.find(client_name);
  if (client == clients_.end()) return ChannelState::closed;
  return client->second.outbox.is_channel_full(channel) ? ChannelState::full : ChannelState::open;
}

}  // namespace seqlink::monitor
