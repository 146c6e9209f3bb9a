#include "monitor/service/read_index_source.h"

#include "monitor/peer_protocol.h"

namespace seqlink::monitor {

void ReadIndexSource::set_followed_leader(std::string leader_name) {
  leader_name_ = std::move(leader_name);
  requested_read_id_ = last_read_id_;
  own_request_.reset();
  follower_requests_.clear();
}

Result<consensus::ReadId> ReadIndexSource::request_read() {
  if (!is_following()) return replica_.request_read();
  last_read_id_ = last_read_id_.get_next();
  return last_read_id_;
}

void ReadIndexSource::send_request_if_due() {
  if (!own_request_) {
    if (requested_read_id_ == last_read_id_) return;
    if (last_request_id_ == 0) last_request_id_ = environment_.draw_random();
    requested_read_id_ = last_read_id_;
    own_request_ = {++last_request_id_, last_read_id_};
  } else if (environment_.get_time() < next_transmission_time_) {
    return;
  }
  next_transmission_time_ = environment_.get_time() + kRetransmissionInterval;
  proto::ReadIndex request;
  request.set_request_id(own_request_->request_id);
  environment_.send_to_monitor(leader_name_,
                               make_peer_message(cluster_id_, PeerMessageKind::read_index_request, request));
}

std::optional<consensus::ConfirmedReads> ReadIndexSource::handle_reply(const proto::ReadIndex& reply) {
  if (!own_request_ || own_request_->request_id != reply.request_id()) return std::nullopt;
  const consensus::ConfirmedReads confirmed{own_request_->last_read_id, {reply.index()}};
  own_request_.reset();
  return confirmed;
}

void ReadIndexSource::handle_request(const std::string& follower_name, const proto::ReadIndex& request) {
  const auto pending = follower_requests_.find(follower_name);
  if (pending != follower_requests_.end() && pending->second.request_id == request.request_id()) return;
  if (const Result<consensus::ReadId> id = replica_.request_read())
    follower_requests_[follower_name] = {request.request_id(), *id};
}

void ReadIndexSource::answer_followers(const consensus::ConfirmedReads& confirmed) {
  std::erase_if(follower_requests_, [&](const auto& item) {
    const auto& [follower_name, pending] = item;
    if (pending.last_read_id > confirmed.last_id) return false;
    proto::ReadIndex reply;
    reply.set_request_id(pending.request_id);
    reply.set_index(confirmed.index.value);
    environment_.send_to_monitor(follower_name,
                                 make_peer_message(cluster_id_, PeerMessageKind::read_index_reply, reply));
    return true;
  });
}

}  // namespace seqlink::monitor
