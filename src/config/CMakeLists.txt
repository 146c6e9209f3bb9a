find_package(tomlplusplus REQUIRED)

seqlink_add_library(toml_reader SOURCES limited_file.cc toml_reader.cc PUBLIC seqlink::common tomlplusplus::tomlplusplus)

seqlink_add_library(config
  SOURCES config_loader.cc config_reloader.cc config_watcher.cc
  PUBLIC seqlink::messenger seqlink::toml_reader)
