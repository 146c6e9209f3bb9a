// Gets read indexes in any role: a leader from its replica, and a follower from its leader. Sans-I/O, and
// owned by the node's thread.
//
// A follower's request covers only the reads that preceded its first transmission. So the index in the reply,
// however late or often that arrives, includes every write that was confirmed before those reads started.
#pragma once

#include <map>

#include "consensus/replica.h"
#include "monitor/environment.h"
#include "monitor/monitor.pb.h"

namespace seqlink::monitor {

class ReadIndexSource {
 public:
  static constexpr Duration kRetransmissionInterval = std::chrono::milliseconds(100);

  ReadIndexSource(std::string cluster_id, consensus::Replica& replica, Environment& environment)
      : cluster_id_(std::move(cluster_id)), replica_(replica), environment_(environment) {}

  // Call when the role, the term or the leader changes, which voids all unconfirmed reads. `leader_name` is
  // empty unless this monitor follows.
  void set_followed_leader(std::string leader_name);
  [[nodiscard]] bool is_following() const { return !leader_name_.empty(); }

  // Errors: unavailable (it neither leads nor follows).
  [[nodiscard]] Result<consensus::ReadId> request_read();
  // Call after each batch of inputs, so that its reads share a request.
  void send_request_if_due();
  [[nodiscard]] std::optional<consensus::ConfirmedReads> handle_reply(const proto::ReadIndex& reply);

  // The leader's part.
  void handle_request(const std::string& follower_name, const proto::ReadIndex& request);
  void answer_followers(const consensus::ConfirmedReads& confirmed);

 private:
  struct PendingRequest {
    std::uint64_t request_id = 0;
    consensus::ReadId last_read_id;
  };

  const std::string cluster_id_;
  consensus::Replica& replica_;
  Environment& environment_;

  std::string leader_name_;
  consensus::ReadId last_read_id_;
  consensus::ReadId requested_read_id_;
  std::optional<PendingRequest> own_request_;
  TimePoint next_transmission_time_;
  std::uint64_t last_request_id_ = 0;  // Starts at random, because a reply can outlive a process.
  std::map<std::string, PendingRequest> follower_requests_;
};

}  // namespace seqlink::monitor
