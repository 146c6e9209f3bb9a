seqlink_add_test(flow_unit_test LABEL unit
  SOURCES delay_limiter_test.cc memory_budget_test.cc send_quota_test.cc tenant_quota_test.cc tenant_turn_queue_test.cc
  LIBRARIES seqlink::flow)
