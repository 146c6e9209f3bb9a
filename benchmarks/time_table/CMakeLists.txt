seqlink_add_executable(print_phase_events SOURCES print_phase_events.cc LIBRARIES seqlink::check)
