// An append-only process file in a shared mapping. A store to a record reaches the page cache at once, so
// SIGKILL loses nothing. Records never move. append_record is safe from any thread.
#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <mutex>

#include "check/records.h"
#include "common/file.h"
#include "seqlink/types.h"

namespace seqlink::check {

// Converts with the clock offset that the process saw at its first call.
[[nodiscard]] std::int64_t to_unix_microseconds(TimePoint time);

// For members that one thread writes while another reads, or whose order matters at SIGKILL.
template <typename T>
void store_field(T& field, std::type_identity_t<T> value) {
  std::atomic_ref(field).store(value, std::memory_order_release);
}
template <typename T>
[[nodiscard]] T load_field(T& field) {
  return std::atomic_ref(field).load(std::memory_order_acquire);
}

class RecordFile {
 public:
  // Creates the file of the next process of `daemon_index`, with its ProcessRecord.
  [[nodiscard]] static Result<std::unique_ptr<RecordFile>> create(const std::filesystem::path& directory,
                                                                  std::uint32_t daemon_index);
  RecordFile(const RecordFile&) = delete;
  RecordFile& operator=(const RecordFile&) = delete;
  ~RecordFile();

  // Aborts the process if the file cannot grow: an incomplete history would give a wrong verdict.
  template <Record T>
  T& append_record(const T& record) {
    return *static_cast<T*>(append_bytes(T::kType, &record, sizeof(T)));
  }

  [[nodiscard]] ProcessRecord& get_process_record() { return *process_record_; }

 private:
  RecordFile() = default;
  void* append_bytes(std::uint32_t type, const void* data, std::uint32_t size);
  [[nodiscard]] Result<void> reserve_bytes(std::size_t byte_count);

  std::filesystem::path path_;
  FileDescriptor descriptor_;
  std::byte* mapping_ = nullptr;
  ProcessRecord* process_record_ = nullptr;
  std::mutex mutex_;
  std::size_t used_bytes_ = 0;  // Guarded by mutex_, like the next.
  std::size_t allocated_bytes_ = 0;
};

}  // namespace seqlink::check
