// The highest incarnation of each server that has had a session with this data directory's processes. Without
// a cluster map, only it keeps a restarted receiver from dispatching a replaced process's messages.
// Thread-safe.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <mutex>
#include <vector>

#include "seqlink/error.h"
#include "seqlink/types.h"
#include "transport/handshake_workers.h"

namespace seqlink::detail {

class PeerIncarnationFile {
 public:
  using Incarnations = std::map<std::string, Incarnation, std::less<>>;
  // Replaces the file durably.
  using FileWriter = std::function<Result<void>(const std::filesystem::path&, std::string contents)>;

  // The longest that a session's dispatch waits for the write, so that a hung disk stops no session.
  static constexpr Duration kMaxDispatchDelay = std::chrono::milliseconds(500);

  // Returns the stored incarnations, without those of damaged lines. Call it before any other function.
  [[nodiscard]] Result<Incarnations> open_file(const std::filesystem::path& directory, FileWriter write_file);
  // Waits for no disk. If it returns true, another thread calls `on_written` after the write has succeeded or
  // failed, unless close_file comes first. Does nothing unless the file is open.
  [[nodiscard]] bool store_incarnation(std::string_view peer_name, Incarnation incarnation,
                                       std::function<void()> on_written);
  // Finishes the pending writes, and destroys the FileWriter.
  void close_file();

 private:
  void write_changes();

  std::filesystem::path path_;
  FileWriter write_file_;
  std::mutex mutex_;  // Guards the members below. After a PeerLink's mutex.
  Incarnations incarnations_;
  std::vector<std::function<void()>> callbacks_;  // One for each change that no write includes yet.
  bool is_open_ = false;
  bool is_writer_running_ = false;
  transport::HandshakeWorkers writer_{"seqlink-peers", 1};
};

}  // namespace seqlink::detail
