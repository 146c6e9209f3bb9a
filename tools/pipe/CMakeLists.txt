target_sources(seqlink_cli PRIVATE credentials_command.cc pipe_command.cc receiver.cc sender.cc)
target_link_libraries(seqlink_cli PRIVATE seqlink::messenger)
