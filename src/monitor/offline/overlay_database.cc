#include "monitor/offline/overlay_database.h"

#include <map>

#include "common/result.h"
#include "monitor/state/state_machine.h"
#include "monitor/storage/overlay_scan.h"

namespace seqlink::monitor {
namespace {

class Overlay final : public Snapshot {
 public:
  explicit Overlay(std::shared_ptr<const Snapshot> base) : base_(std::move(base)) {}

  void apply_batch(const WriteBatch& batch) {
    for (const auto& [key, value] : batch.mutations) changes_.insert_or_assign(key, value);
    metadata_ = batch.metadata;
  }

  Result<std::optional<std::string>> read_value(std::string_view key) const override {
    const auto change = changes_.find(key);
    return change != changes_.end() ? change->second : base_->read_value(key);
  }

  Result<std::string> read_metadata() const override {
    return metadata_ ? *metadata_ : base_->read_metadata();
  }

  Result<void> scan_range(std::string_view start_key, std::string_view end_key,
                          const RecordVisitor& visitor) const override {
    return scan_overlay(
        *base_, changes_, [](const auto& value) { return &value; }, start_key, end_key, visitor);
  }

 private:
  using Changes = std::map<std::string, std::optional<std::string>, std::less<>>;

  std::shared_ptr<const Snapshot> base_;
  Changes changes_;
  std::optional<std::string> metadata_;
};

class OverlayDatabase final : public Database {
 public:
  explicit OverlayDatabase(std::shared_ptr<const Snapshot> base)
      : overlay_(std::make_shared<Overlay>(std::move(base))) {}

  std::shared_ptr<const Snapshot> create_snapshot() override { return overlay_; }
  Result<void> write_batch(const WriteBatch& batch, Durability /*durability*/) override {
    overlay_->apply_batch(batch);
    return {};
  }
  Result<void> sync_writes() override { return {}; }
  std::unique_ptr<BulkLoader> create_bulk_loader() override { return nullptr; }

 private:
  std::shared_ptr<Overlay> overlay_;
};

}  // namespace

std::shared_ptr<Database> create_overlay_database(std::shared_ptr<const Snapshot> base) {
  return std::make_shared<OverlayDatabase>(std::move(base));
}

Result<AppliedEntry> apply_command_to_overlay(const std::shared_ptr<const Snapshot>& base, Payload command) {
  const Result<StoreState> state = read_store_state(*base);
  SEQLINK_RETURN_IF_ERROR(state);
  const consensus::Entry entry{state->applied.term, state->applied.index.get_next(), std::move(command)};
  return apply_entries(*create_overlay_database(base), {{.entry = entry}})
      .map([](std::vector<AppliedEntry>&& applied) { return std::move(applied.front()); });
}

}  // namespace seqlink::monitor
