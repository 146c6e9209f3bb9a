// The latest batches of a store, which RocksDB does not have yet. Another thread inserts many of them at
// once, so a write does not wait for the memtable, and a record that several batches write is inserted once.
// See journal/monitor-performance.md. Safe from any thread, with one caller of add_batch at a time.
//
// The batches form generations. The active one takes new batches, and the sealed one is being inserted.
// Invariant: RocksDB has every earlier generation, and no batch of the active one.
#pragma once

#include <forward_list>
#include <map>
#include <mutex>

#include "monitor/storage/storage.h"

namespace seqlink::monitor {

class WriteBuffer {
 public:
  using Value = std::optional<std::string>;  // Empty for a deletion.
  using Changes = std::map<std::string_view, const Value*>;

  struct Version {
    std::uint64_t batch_number = 0;
    Value value;
  };
  // By key, the latest first. The metadata has the empty key. No version moves or changes.
  using Generation = std::map<std::string, std::forward_list<Version>, std::less<>>;

  // The buffered batches at one time. It keeps the results of find_value and list_changes valid.
  struct View {
    std::shared_ptr<const Generation> active;
    std::shared_ptr<const Generation> sealed;  // May be null.
    std::uint64_t batch_number = 0;
  };

  // Returns the bytes of the active generation.
  std::size_t add_batch(const WriteBatch& batch);
  [[nodiscard]] View get_view() const;
  // While this is true, RocksDB has no batch that follows `view`, unless that is empty.
  [[nodiscard]] bool has_generations_of(const View& view) const;
  // Returns null if `view` does not change `key`.
  [[nodiscard]] const Value* find_value(const View& view, std::string_view key) const;
  // An empty `end_key` is no bound.
  [[nodiscard]] Changes list_changes(const View& view, std::string_view start_key,
                                     std::string_view end_key) const;

  // Returns null if the active generation is empty. Precondition: none is sealed.
  [[nodiscard]] std::shared_ptr<const Generation> seal_generation();
  // Call once RocksDB has it.
  void release_sealed_generation();

 private:
  mutable std::mutex mutex_;  // Guards the members below, and the contents of active_.
  std::shared_ptr<Generation> active_ = std::make_shared<Generation>();
  std::shared_ptr<const Generation> sealed_;
  std::size_t active_bytes_ = 0;
  std::uint64_t batch_count_ = 0;
};

}  // namespace seqlink::monitor
