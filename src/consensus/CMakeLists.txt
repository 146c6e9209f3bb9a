seqlink_add_proto_library(consensus_proto consensus.proto)

seqlink_add_library(consensus
  SOURCES confirmation.cc election.cc history.cc history_conflict.cc leader.cc log.cc log_id.cc log_retention.cc
          lost_writes.cc membership.cc message.cc recovery.cc recovery_quorum.cc replica.cc state.cc
  PUBLIC seqlink::common
  PRIVATE seqlink::consensus_proto)
