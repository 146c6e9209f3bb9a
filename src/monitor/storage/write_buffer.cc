#include "monitor/storage/write_buffer.h"

#include <algorithm>

namespace seqlink::monitor {
namespace {

constexpr std::size_t kVersionOverheadBytes = 128;

const WriteBuffer::Value* find_version(const std::forward_list<WriteBuffer::Version>& versions,
                                       std::uint64_t batch_number) {
  const auto version = std::ranges::find_if(
      versions, [&](const WriteBuffer::Version& item) { return item.batch_number <= batch_number; });
  return version != versions.end() ? &version->value : nullptr;
}

}  // namespace

std::size_t WriteBuffer::add_batch(const WriteBatch& batch) {
  // The copies are made without the mutex, which the node's thread takes for a cached read.
  std::forward_list<Version> added;
  auto last = added.before_begin();
  std::size_t added_bytes = 0;
  const auto copy_value = [&](std::string_view key, Value value) {
    added_bytes += kVersionOverheadBytes + key.size() + (value ? value->size() : 0);
    last = added.insert_after(last, {batch_count_ + 1, std::move(value)});
  };
  copy_value("", batch.metadata);
  for (const auto& [key, value] : batch.mutations) copy_value(key, value);

  const std::lock_guard lock(mutex_);
  const auto add_version = [&](const std::string& key) {
    std::forward_list<Version>& versions = (*active_)[key];
    versions.splice_after(versions.before_begin(), added, added.before_begin());
  };
  add_version("");
  for (const WriteBatch::Mutation& mutation : batch.mutations) add_version(mutation.key);
  ++batch_count_;
  return active_bytes_ += added_bytes;
}

WriteBuffer::View WriteBuffer::get_view() const {
  const std::lock_guard lock(mutex_);
  return {active_, sealed_, batch_count_};
}

bool WriteBuffer::has_generations_of(const View& view) const {
  const std::lock_guard lock(mutex_);
  return view.active == active_ && view.sealed == sealed_;
}

const WriteBuffer::Value* WriteBuffer::find_value(const View& view, std::string_view key) const {
  const std::lock_guard lock(mutex_);
  for (const Generation* generation : {view.active.get(), view.sealed.get()}) {
    if (generation == nullptr) break;
    const auto record = generation->find(key);
    if (record == generation->end()) continue;
    if (const Value* value = find_version(record->second, view.batch_number)) return value;
  }
  return nullptr;
}

WriteBuffer::Changes WriteBuffer::list_changes(const View& view, std::string_view start_key,
                                               std::string_view end_key) const {
  Changes changes;
  const std::lock_guard lock(mutex_);
  for (const Generation* generation : {view.active.get(), view.sealed.get()}) {
    if (generation == nullptr) break;
    for (auto record = generation->lower_bound(start_key);
         record != generation->end() && (end_key.empty() || record->first < end_key); ++record) {
      if (const Value* value = find_version(record->second, view.batch_number))
        changes.emplace_hint(changes.end(), record->first, value);
    }
  }
  return changes;
}

std::shared_ptr<const WriteBuffer::Generation> WriteBuffer::seal_generation() {
  const std::lock_guard lock(mutex_);
  if (active_->empty()) return nullptr;
  active_bytes_ = 0;
  return sealed_ = std::exchange(active_, std::make_shared<Generation>());
}

void WriteBuffer::release_sealed_generation() {
  const std::lock_guard lock(mutex_);
  sealed_.reset();
}

}  // namespace seqlink::monitor
