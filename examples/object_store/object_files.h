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
    const std::streampos file_size = file.tellg();
    file.seekg(0);
    const auto read_integer = [&] {
      std::uint64_t value = 0;
      file.read(reinterpret_cast<char*>(&value), sizeof(value));
      exit_unless(file.good(), "cannot read object " + name);
      return value;
    };
    const std::uint64_t first_integer = read_integer();
    object.version = {.fencing_token = (first_integer & kHasToken) != 0 ? read_integer() : 0,
                      .number = first_integer & ~kHasToken};
    std::string data(include_data ? static_cast<std::size_t>(file_size - file.tellg()) : 0, '\0');
    exit_unless(file.read(data.data(), std::ssize(data)).good(), "cannot read object " + name);
    object.data = seqlink::Payload::adopt_string(std::move(data));
    return object;
  }

  // Returns false if a later holder of the lock has written the object.
  [[nodiscard]] bool write_object(const std::string& name, const Object& object) const {
    const Version stored_version = read_object(name, false).version;
    if (object.version > stored_version) {
      std::ofstream file(temporary_path_, std::ios::binary);
      const auto write_integer = [&](std::uint64_t value) {
        file.write(reinterpret_cast<const char*>(&value), sizeof(value));
      };
      const auto& [fencing_token, number] = object.version;
      write_integer(fencing_token != 0 ? number | kHasToken : number);
      if (fencing_token != 0) write_integer(fencing_token);
      file << object.data.get_text();
      exit_unless(file.flush().good(), "cannot write " + temporary_path_.string());
      sync_path(temporary_path_);
      fs::rename(temporary_path_, directory_ / name);
    }
    sync_path(directory_);  // Also for a repeated write: the process may have crashed after the rename.
    return object.version.fencing_token >= stored_version.fencing_token;
  }

 private:
  // Set in the version's number if its token follows. A file without a token precedes every holder.
  static constexpr std::uint64_t kHasToken = std::uint64_t{1} << 63;

  static void sync_path(const fs::path& path) {
    const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
    exit_unless(descriptor >= 0 && ::fdatasync(descriptor) == 0, "cannot sync " + path.string());
    ::close(descriptor);
  }

  fs::path directory_;
  fs::path temporary_path_;
};

}  // namespace object_store
