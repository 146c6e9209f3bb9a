seqlink_add_proto_library(map_proto map.proto)
seqlink_add_proto_library(session_query_proto session_query.proto)

seqlink_add_library(map
  SOURCES enum_names.cc map_message.cc
  PUBLIC seqlink::common seqlink::map_proto seqlink::session_query_proto)
