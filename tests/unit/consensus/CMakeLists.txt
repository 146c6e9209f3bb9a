seqlink_add_test(consensus_test LABEL unit
  SOURCES copy_source_test.cc election_test.cc forced_recovery_test.cc
          history_test.cc membership_test.cc message_test.cc
          padding_test.cc recovery_test.cc replication_test.cc trim_test.cc
  LIBRARIES seqlink::consensus)
