seqlink_add_library(wire SOURCES frames.cc PUBLIC seqlink::common)
