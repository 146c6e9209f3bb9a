seqlink_add_library(flow
  SOURCES admission_window.cc concurrency_limit.cc deferral_gate.cc delay_limiter.cc memory_account.cc
          memory_budget.cc message_limits.cc queue_meter.cc receive_queues.cc request_scheduler.cc
          send_quota.cc tenant.cc tenant_quota.cc
  PUBLIC seqlink::wire)
