#include "monitor/service/forwarding.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

#include "client/protocol.h"
#include "common/result.h"
#include "monitor/peer_protocol.h"

namespace seqlink::monitor {
namespace {

constexpr std::string_view kRouteSeparator = "#>";
// Precedes each key fingerprint after a client's name.
constexpr std::string_view kKeySeparator = "#=";

// The envelope's metadata is the channel and the type of the client's message, and then the client's name.
Message make_envelope(std::string_view cluster_id, PeerMessageKind kind, std::string_view client_name,
                      const Message& message) {
  Message envelope = make_peer_message(cluster_id, kind, message.payload);
  std::string metadata{static_cast<char>(message.channel),
                       static_cast<char>(client::get_message_type(message).value())};
  envelope.metadata = Payload::adopt_string(std::move(metadata.append(client_name)));
  // Only the consensus channel is sure to carry a compare-and-set with two large values.
  if (message.payload.size() > client::kMaxReadResponseBytes) envelope.channel = 0;
  return envelope;
}

struct Route {
  std::string_view client_name;
  std::string follower_name;
};

std::optional<Route> find_route(std::string_view name) {
  const std::size_t position = name.find(kRouteSeparator);
  if (position == std::string_view::npos) return std::nullopt;
  return Route{name.substr(0, position), std::string(name.substr(position + kRouteSeparator.size()))};
}

}  // namespace

Result<ForwardedMessage> decode_forwarded_message(const Message& envelope) {
  const std::string_view metadata = envelope.metadata.get_text();
  if (metadata.size() <= 2 || static_cast<Channel>(metadata[0]) > client::kReadChannel ||
      is_forwarded_name(metadata))
    return make_error(ErrorCode::protocol_error, "a forwarded message has malformed metadata");
  std::vector<std::string> fields;
  for (const auto field : std::views::split(metadata.substr(2), kKeySeparator))
    fields.emplace_back(field.begin(), field.end());
  return ForwardedMessage{fields.front(),
                          client::make_message(static_cast<client::MessageType>(metadata[1]),
                                               envelope.payload, static_cast<Channel>(metadata[0])),
                          {fields.begin() + 1, fields.end()}};
}

std::string make_forwarded_name(std::string_view client_name, std::string_view follower_name) {
  return std::string(client_name).append(kRouteSeparator).append(follower_name);
}

bool is_forwarded_name(std::string_view client_name) { return find_route(client_name).has_value(); }

void ClientOutput::send_message(const std::string& client_name, Message message) {
  const std::optional<Route> route = find_route(client_name);
  if (!route) return environment_.send_to_client(client_name, std::move(message));
  environment_.send_to_monitor(
      route->follower_name,
      make_envelope(cluster_id_, PeerMessageKind::forwarded_response, route->client_name, message));
}

bool ClientOutput::try_send_message(const std::string& client_name, Message message) {
  const std::optional<Route> route = find_route(client_name);
  if (!route) return environment_.try_send_to_client(client_name, std::move(message));
  return environment_.try_send_to_monitor(
      route->follower_name,
      make_envelope(cluster_id_, PeerMessageKind::forwarded_response, route->client_name, message));
}

ChannelState ClientOutput::get_read_channel_state(const std::string& client_name) {
  const std::optional<Route> route = find_route(client_name);
  if (!route) return environment_.get_read_channel_state(client_name);
  return environment_.is_monitor_channel_full(route->follower_name, kForwardingChannel) ? ChannelState::full
                                                                                        : ChannelState::open;
}

Result<void> RequestForwarder::forward_request(const std::string& leader_name, const std::string& client_name,
                                               const ClientKeys& client_keys,
                                               const client::proto::Request& request,
                                               const Message& message) {
  RequestKey key{client_name, request.request_number(), request.attempt()};
  const std::size_t size_bytes = message.payload.size();
  RequestQuota& quota = get_quota(request.has_watch());
  if (!requests_.contains(key) && quota.try_admit_request(client_name, size_bytes)) {
    Message routed = message;
    routed.channel = client::kRequestChannel;
    std::string sender = client_name;
    for (const std::string& fingerprint : client_keys) sender.append(kKeySeparator).append(fingerprint);
    if (environment_.try_send_to_monitor(
            leader_name, make_envelope(cluster_id_, PeerMessageKind::forwarded_request, sender, routed))) {
      requests_[std::move(key)] = {leader_name,
                                   size_bytes,
                                   client::has_side_effect(request),
                                   request.has_find_leader(),
                                   request.has_watch(),
                                   environment_.get_time() + kResponseTimeout};
      if (request.open_watch_count() > 0) watch_count_leaders_[client_name] = leader_name;
      return {};
    }
    quota.release_request(client_name, size_bytes);
  }
  return make_error(ErrorCode::would_block,
                    fmt::format("{} forwarded requests are pending", requests_.size()));
}

void RequestForwarder::handle_client_reset(const std::string& client_name) {
  const auto leader = watch_count_leaders_.extract(client_name);
  if (!leader) return;
  client::proto::Request probe;
  probe.mutable_find_leader();
  environment_.send_to_monitor(leader.mapped(),
                               make_envelope(cluster_id_, PeerMessageKind::forwarded_request, client_name,
                                             client::encode_message(client::MessageType::request, probe)));
}

void RequestForwarder::handle_leader_message(const std::string& leader_name, ForwardedMessage forwarded) {
  auto& [client_name, message, client_keys] = forwarded;
  if (client::get_message_type(message) == client::MessageType::watch_progress) {
    std::ignore = environment_.try_send_to_client(client_name, std::move(message));
    return;
  }
  client::proto::Response response;
  if (!client::decode_message(message, client::MessageType::response, response)) return;
  const auto pending = requests_.find({client_name, response.request_number(), response.attempt()});
  if (pending == requests_.end() || pending->second.leader_name != leader_name) return;
  const TimePoint forward_time = pending->second.deadline - kResponseTimeout;
  if (environment_.get_time() - forward_time >= kBacklogResponseAge) handle_backlog();
  if (message.channel != client::kReadChannel) {
    environment_.send_to_client(client_name, std::move(message));
  } else if (!environment_.try_send_to_client(client_name, std::move(message))) {
    send_error(pending->first,
               {pending->second.has_side_effect ? ErrorCode::outcome_unknown : ErrorCode::would_block,
                "the client's send queue is full"});
  }
  get_quota(pending->second.is_watch).release_request(client_name, pending->second.size_bytes);
  requests_.erase(pending);
}

void RequestForwarder::expire_requests(TimePoint time) {
  std::erase_if(requests_, [&](const auto& item) {
    const auto& [key, pending] = item;
    if (pending.deadline > time) return false;
    if (!pending.has_side_effect && !pending.is_probe && backlog_deadline_ > time) return false;
    send_error(key,
               {pending.has_side_effect ? ErrorCode::outcome_unknown : ErrorCode::unavailable,
                fmt::format("it forwarded the request to {}, which has not answered", pending.leader_name)});
    get_quota(pending.is_watch).release_request(std::get<std::string>(key), pending.size_bytes);
    return true;
  });
}

void RequestForwarder::send_error(const RequestKey& key, const Error& error) {
  const auto& [client_name, request_number, attempt] = key;
  client::proto::Request identity;
  identity.set_request_number(request_number);
  identity.set_attempt(attempt);
  environment_.send_to_client(
      client_name,
      client::encode_message(client::MessageType::response, client::make_error_response(identity, error)));
}

}  // namespace seqlink::monitor
