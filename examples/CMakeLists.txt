seqlink_add_executable(hello SOURCES hello.cc LIBRARIES seqlink::messenger)
seqlink_add_executable(epoll_server SOURCES epoll_server.cc LIBRARIES seqlink::messenger)
seqlink_add_executable(replicated_log SOURCES replicated_log.cc LIBRARIES seqlink::cluster)
seqlink_add_executable(object_store
  SOURCES object_store/client.cc object_store/daemon.cc object_store/main.cc object_store/verifier.cc
  LIBRARIES seqlink::client seqlink::cluster)
seqlink_add_c_executable(c_echo c_echo.c)
