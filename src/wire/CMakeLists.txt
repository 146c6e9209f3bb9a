seqlink_add_library(wire SOURCES frames.cc parameters.cc PUBLIC seqlink::common)
