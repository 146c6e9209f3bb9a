// The data directory's lock and its stored incarnation. Not thread-safe. A copy shares the lock.
#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <memory>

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
  // Later writes run on a thread of their own, and fail with timed_out if they have not ended at `deadline`,
  // which any thread may change. Such a write continues, and keeps the directory locked. `deadline` must
  // outlive the file.
  void set_write_deadline(const std::atomic<TimePoint>& deadline) { write_deadline_ = &deadline; }
  [[nodiscard]] bool has_stored_incarnation() const { return stored_.value != 0; }
  // What the file held at open, or 0.
  [[nodiscard]] Incarnation get_initial_incarnation() const { return initial_; }
  // Absolute, so that it stays valid if the process changes its working directory.
  [[nodiscard]] std::filesystem::path get_directory() const { return path_.parent_path(); }
  void unlock_directory() { lock_.reset(); }
  // Replaces a file of the data directory durably, within the write deadline.
  [[nodiscard]] Result<void> write_contents(const std::filesystem::path& path, std::string contents) const;

 private:
  [[nodiscard]] Result<void> run_write(const std::filesystem::path& path,
                                       std::function<Result<void>()> write_file) const;

  std::shared_ptr<FileDescriptor> lock_;
  const std::atomic<TimePoint>* write_deadline_ = nullptr;
  std::filesystem::path path_;
  Incarnation initial_;
  Incarnation stored_;
};

}  // namespace seqlink::detail
