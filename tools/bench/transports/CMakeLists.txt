# One load daemon for each comparison transport. ZeroMQ and gRPC are built if they are installed.
seqlink_add_library(loop_transport SOURCES loop_transport.cc PUBLIC seqlink::load_daemon)

seqlink_add_executable(seqlink-load-tcp SOURCES tcp_main.cc LIBRARIES seqlink::loop_transport)

pkg_check_modules(zeromq IMPORTED_TARGET libzmq)
if(zeromq_FOUND)
  seqlink_add_library(zeromq_transport SOURCES zeromq_transport.cc PUBLIC seqlink::loop_transport PRIVATE PkgConfig::zeromq)
  seqlink_add_executable(seqlink-load-zeromq SOURCES zeromq_main.cc LIBRARIES seqlink::zeromq_transport)
endif()

pkg_check_modules(grpc IMPORTED_TARGET grpc++)
if(grpc_FOUND)
  seqlink_add_library(grpc_transport SOURCES grpc_transport.cc PUBLIC seqlink::loop_transport PRIVATE PkgConfig::grpc)
  seqlink_add_executable(seqlink-load-grpc SOURCES grpc_main.cc LIBRARIES seqlink::grpc_transport)
endif()
