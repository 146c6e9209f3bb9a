#include "monitor/repair/store_completer.h"

#include <fmt/core.h>

#include "common/result.h"
#include "monitor/repair/store_copier.h"
#include "monitor/state/log_replay.h"

namespace seqlink::monitor {
namespace {

constexpr Duration kRequestTimeout = std::chrono::seconds(3);

class BatchReader final : public consensus::LogReader {
 public:
  explicit BatchReader(const std::vector<consensus::Entry>& entries) : entries_(entries) {}

  Result<std::vector<consensus::Entry>> read_entries(consensus::IndexRange /*range*/,
                                                     std::size_t /*max_bytes*/) override {
    return entries_;
  }

 private:
  const std::vector<consensus::Entry>& entries_;
};

}  // namespace

// The live store is read-only, and stays unchanged until the switch.
struct StoreCompleter::Staging {
  std::optional<NumberedDatabase> store;

  Result<StoreState> apply_batch(Volume& volume, const std::vector<consensus::Entry>& entries, bool is_last) {
    if (!store) {
      Result<NumberedDatabase> created = volume.create_staging_store();
      SEQLINK_RETURN_IF_ERROR(created);
      store = std::move(*created);
      SEQLINK_RETURN_IF_ERROR(copy_store(*volume.get_store()->create_snapshot(), *store->database));
    }
    BatchReader reader(entries);
    SEQLINK_RETURN_IF_ERROR(replay_entries(reader, *store->database, entries.back().index));
    if (is_last) SEQLINK_RETURN_IF_ERROR(store->database->sync_writes());
    return read_store_state(*store->database->create_snapshot());
  }

  Result<void> discard_store(Volume& volume) {
    if (!store) return {};
    const DatabaseId id = std::exchange(store, std::nullopt)->id;
    return volume.remove_staging_store(id);
  }
};

void StoreCompleter::search_provider(consensus::Replica& replica,
                                     const std::set<consensus::MonitorId>& providers,
                                     consensus::Position store) {
  if (providers.empty() || environment_.get_time() < next_request_time_) return;
  position_ = store;
  request_entries(replica, providers, store);
}

void StoreCompleter::request_entries(consensus::Replica& replica,
                                     const std::set<consensus::MonitorId>& providers,
                                     consensus::Position previous) {
  if (unanswered_count_++ > 0) ++provider_index_;
  next_request_time_ = environment_.get_time() + kRequestTimeout;
  replica.fetch_entries(*std::next(providers.begin(), static_cast<int>(provider_index_ % providers.size())),
                        previous);
}

void StoreCompleter::start_completion(std::vector<consensus::Entry> entries, consensus::Position target) {
  environment_.write_log(LogLevel::warning,
                         fmt::format("repair: fetching the entries {} to {} from other logs",
                                     position_.index.value + 1, target.index.value));
  staging_ = std::make_shared<Staging>();
  target_ = target;
  handle_entries(std::move(entries));
}

void StoreCompleter::handle_tick(consensus::Replica& replica,
                                 const std::set<consensus::MonitorId>& providers) {
  if (!is_running() || is_applying_ || environment_.get_time() < next_request_time_) return;
  if (unanswered_count_ >= providers.size())
    return abandon_completion(fmt::format("no log provides entry {}", position_.index.value + 1));
  request_entries(replica, providers, position_);
}

void StoreCompleter::handle_entries(std::vector<consensus::Entry> entries) {
  if (!is_running() || is_applying_) return;
  std::erase_if(entries, [this](const consensus::Entry& entry) { return entry.index > target_.index; });
  if (entries.empty() || entries.front().index != position_.index.get_next())
    return abandon_completion("the entries do not lead to the log's base");
  is_applying_ = true;
  const bool is_last = entries.back().index == target_.index;
  environment_.run_task(
      Lane::stage,
      [&volume = volume_, staging = staging_, entries = std::move(entries), is_last] {
        return staging->apply_batch(volume, entries, is_last);
      },
      [this, is_last](const Result<StoreState>& state) {
        if (!state) return abandon_completion(state.error().message);
        if (is_last && state->applied != target_) return abandon_completion("the provider has another log");
        is_applying_ = false;
        position_ = state->applied;
        unanswered_count_ = 0;
        next_request_time_ = {};
        if (is_last) complete_(SyncedStore{std::exchange(staging_, nullptr)->store.value(), *state});
      });
}

void StoreCompleter::abandon_completion(const std::string& reason) {
  environment_.write_log(LogLevel::warning, "repair: completing the store failed: " + reason);
  is_applying_ = false;
  unanswered_count_ = 1;  // The next search starts with another provider.
  next_request_time_ = environment_.get_time() + kRequestTimeout;
  environment_.run_task(
      Lane::stage,
      [&volume = volume_, staging = std::exchange(staging_, nullptr)] {
        return staging->discard_store(volume);
      },
      [this](const Result<void>& result) {
        if (!result) environment_.write_log(LogLevel::warning, result.error().message);
      });
  complete_(std::nullopt);
}

}  // namespace seqlink::monitor
