add_library(seqlink_messenger INTERFACE)
add_library(seqlink::messenger ALIAS seqlink_messenger)
target_link_libraries(seqlink_messenger INTERFACE seqlink::common)
