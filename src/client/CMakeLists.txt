find_package(OpenSSL 3.0 REQUIRED)
find_package(tomlplusplus REQUIRED)

seqlink_add_proto_library(client_proto protocol.proto PUBLIC seqlink::map_proto)

seqlink_add_library(toml_reader SOURCES limited_file.cc toml_reader.cc PUBLIC seqlink::common tomlplusplus::tomlplusplus)

seqlink_add_library(client
  SOURCES config_loader.cc config_reloader.cc monitor_client.cc monitor_selector.cc protocol.cc request_router.cc
  PUBLIC seqlink::messenger seqlink::map seqlink::client_proto seqlink::toml_reader
  PRIVATE OpenSSL::Crypto)
