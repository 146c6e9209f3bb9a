// A daemon's disk.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <fstream>

#include "protocol.h"

namespace object_store {

namespace fs = std::filesystem;

// One file for each object: its version, then its data. One thread writes, and any may read.
class ObjectFiles {
 public:
  explicit ObjectFiles(const fs::path& data_directory)
      : directory_(data_directory / "objects"), temporary_path_(data_directory / "object.tmp") {
    fs::create_directories(directory_);
    sync_path(data_directory);
  }

  [[nodiscard]] std::vector<std::string> list_names() const {
    std::vector<std::string> names;
    for (const auto& entry : fs::directory_iterator(directory_)) names.push_back(entry.path().filename());
    return names;
  }

  [[nodiscard]] Object read_object(const std::string& name, bool include_data) const {
    Object object;
    if (!fs::exists(directory_ / name)) return object;
    std::ifstream file(directory_ / name, std::ios::binary | std::ios::ate);
    exit_unless(file.tellg() >= std::streamoff{sizeof(object.version)}, "cannot read object " + name);
    std::string data(include_data ? static_cast<std::size_t>(file.tellg()) - sizeof(object.version) : 0,
                     '\0');
    file.seekg(0)
        .read(reinterpret_cast<char*>(&object.version), sizeof(object.version))
        .read(data.data(), std::ssize(data));
    exit_unless(file.good(), "cannot read object " + name);
    object.data = seqlink::Payload::adopt_string(std::move(data));
    return object;
  }

  void write_object(const std::string& name, const Object& object) const {
    if (object.version > read_object(name, false).version) {
      std::ofstream file(temporary_path_, std::ios::binary);
      file.write(reinterpret_cast<const char*>(&object.version), sizeof(object.version))
          << object.data.get_text();
      exit_unless(file.flush().good(), "cannot write " + temporary_path_.string());
      sync_path(temporary_path_);
      fs::rename(temporary_path_, directory_ / name);
    }
    sync_path(directory_);  // Also for a repeated write: the process may have crashed after the rename.
  }

 private:
  static void sync_path(const fs::path& path) {
    const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
    exit_unless(descriptor >= 0 && ::fdatasync(descriptor) == 0, "cannot sync " + path.string());
    ::close(descriptor);
  }

  fs::path directory_;
  fs::path temporary_path_;
};

}  // namespace object_store
