seqlink_add_library(consensus
  SOURCES confirmation.cc election.cc leader.cc log.cc message.cc recovery.cc replica.cc state.cc
  PUBLIC seqlink::common)
