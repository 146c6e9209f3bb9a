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

// Precondition: `number` is above that of every earlier recovery.
inline void force_recovery(NodeCluster& cluster, const std::vector<std::size_t>& ids,
                           std::uint64_t number = 1) {
  client::proto::MembershipRequest command;
  command.set_operation(client::proto::MembershipRequest::RECOVER);
  command.mutable_recovery_scope()->set_history_id(number);
  command.mutable_recovery_scope()->set_highest_term((number - 1) * consensus::kTermsPerHistory);
  command.mutable_recovery_scope()->set_deadline_us(INT64_MAX);
  for (const std::size_t id : ids) command.add_reachable_names(NodeCluster::get_name(id));
  for (const std::size_t id : ids) execute_membership_request(cluster, id, command);
}

}  // namespace seqlink::monitor
