seqlink_add_proto_library(consensus_proto consensus.proto)

seqlink_add_library(consensus
  SOURCES confirmation.cc election.cc leader.cc log.cc membership.cc message.cc recovery.cc recovery_quorum.cc
          replica.cc state.cc
  PUBLIC seqlink::common
  PRIVATE seqlink::consensus_proto)

seqlink_add_proto_library(membership_proto membership_request.proto)
target_sources(seqlink_client PRIVATE ../client/monitor_admin.cc)
target_link_libraries(seqlink_client PUBLIC seqlink::membership_proto)
