// The data directory's lock and its stored incarnation. Not thread-safe.
#pragma once

#include <filesystem>

#include "common/file.h"
#include "seqlink/types.h"

namespace seqlink::detail {

class IncarnationFile {
 public:
  // Locks `directory` until unlock_directory or destruction. An empty path stores nothing, for a client.
  [[nodiscard]] static Result<IncarnationFile> open(const std::filesystem::path& directory);

  // Durably takes max(stored + 1, floor + 1, wall clock in microseconds).
  [[nodiscard]] Result<Incarnation> take_incarnation(Incarnation floor);
  // Makes the next take_incarnation, also that of a later process, exceed `incarnation`.
  [[nodiscard]] Result<void> store_incarnation(Incarnation incarnation);
  void unlock_directory() { lock_.close(); }

 private:
  FileDescriptor lock_;
  std::filesystem::path path_;
  Incarnation stored_;
};

}  // namespace seqlink::detail
