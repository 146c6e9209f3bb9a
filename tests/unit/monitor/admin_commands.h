// The commands of `seqlink monitor`, for a NodeCluster.
#pragma once

#include "client/membership.pb.h"
#include "unit/monitor/node_cluster.h"

namespace seqlink::monitor {

inline void execute_membership_request(NodeCluster& cluster, std::size_t id,
                                       const client::proto::MembershipRequest& command) {
  client::proto::Request request;
  request.set_membership(command.SerializeAsString());
  EXPECT_EQ(cluster.execute_request(id, request).error_message(), "");
}

// Adds or removes monitor `id`, and runs for 2 s.
inline void change_member(NodeCluster& cluster, std::size_t leader_id,
                          client::proto::MembershipRequest::Operation operation, std::size_t id) {
  client::proto::MembershipRequest change;
  change.set_operation(operation);
  change.set_name(NodeCluster::get_name(id));
  change.set_address("192.0.2.1:710" + std::to_string(id));
  execute_membership_request(cluster, leader_id, change);
  cluster.run_for(std::chrono::seconds(2));
}

// Precondition: no earlier recovery.
inline void force_recovery(NodeCluster& cluster, const std::vector<std::size_t>& ids) {
  client::proto::MembershipRequest command;
  command.set_operation(client::proto::MembershipRequest::RECOVER);
  command.mutable_recovery_scope()->set_history_id(7);
  command.mutable_recovery_scope()->set_deadline_us(INT64_MAX);
  for (const std::size_t id : ids) command.add_reachable_names(NodeCluster::get_name(id));
  for (const std::size_t id : ids) execute_membership_request(cluster, id, command);
}

}  // namespace seqlink::monitor
