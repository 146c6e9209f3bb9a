seqlink_add_library(flow
  SOURCES deferral_gate.cc delay_limiter.cc memory_account.cc memory_budget.cc message_limits.cc send_quota.cc
  PUBLIC seqlink::wire)
