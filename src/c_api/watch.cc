// Watches. The loop takes their changes, so a slow loop applies the backpressure of a Watch.
#include <mutex>

#include "c_api/context.h"

using namespace seqlink;
using namespace seqlink::c_api;

namespace {

constexpr const char* kFunctionName = "seqlink_watch_prefix";

class WatchReader : public std::enable_shared_from_this<WatchReader> {
 public:
  WatchReader(std::shared_ptr<CompletionQueue> completions, seqlink_watch_callback callback, void* user_data)
      : completions_(std::move(completions)), callback_(callback), user_data_(user_data) {}

  // The loop does not read before `handle` is stored, so the first callback may use it.
  void start_watch(MonitorClient& store, std::string prefix, std::uint64_t after_version,
                   seqlink_watch*& handle);

  void end_watch() {
    if (fork_detector_.is_in_child()) return;
    const std::lock_guard lock(mutex_);
    watch_.reset();
  }

 private:
  static constexpr int kMaxWritesPerRead = 256;  // Then the loop serves its sockets.

  void queue_read() {
    if (!is_read_queued_.exchange(true))
      completions_->add_completion([self = shared_from_this()] { self->read_changes(); });
  }

  void read_changes() {
    const std::lock_guard lock(mutex_);
    is_read_queued_ = false;
    for (int count = 0; count < kMaxWritesPerRead; ++count) {
      if (!watch_ || !report_next_write()) return;
    }
    queue_read();
  }

  // Returns false if there is no change.
  bool report_next_write() {
    std::vector<KeyChange> changes;
    do {
      Result<std::optional<KeyChange>> change = watch_->wait_for_change({});
      if (!change) {
        if (change.error().code != ErrorCode::unavailable) watch_.reset();
        callback_(user_data_, record_error(kFunctionName, change.error()), nullptr, 0);
      }
      if (!change || !*change) return false;
      changes.push_back(std::move(**change));
    } while (!changes.back().is_last_in_batch);
    std::vector<seqlink_entry> entries;
    entries.reserve(changes.size());
    for (const KeyChange& change : changes) {
      entries.push_back({view_bytes(change.key), change.value ? view_bytes(*change.value) : seqlink_bytes{},
                         change.version, change.value.has_value()});
    }
    callback_(user_data_, SEQLINK_OK, list_pointers<seqlink_entry>(entries).data(), entries.size());
    return true;
  }

  const std::shared_ptr<CompletionQueue> completions_;
  const seqlink_watch_callback callback_;
  void* const user_data_;
  const ForkDetector fork_detector_;
  std::atomic<bool> is_read_queued_ = false;
  std::recursive_mutex mutex_;  // Guards watch_. It is held during the callback, which may call end_watch.
  std::optional<Watch> watch_;  // Empty once the watch has ended.
};

}  // namespace

struct seqlink_watch {
  std::shared_ptr<WatchReader> reader;
};

void WatchReader::start_watch(MonitorClient& store, std::string prefix, std::uint64_t after_version,
                              seqlink_watch*& handle) {
  const std::lock_guard lock(mutex_);
  watch_ = take_or_throw(
      store.watch_prefix_async(std::move(prefix), after_version, [weak_self = weak_from_this()] {
        if (const auto self = weak_self.lock()) self->queue_read();
      }));
  handle = new seqlink_watch{shared_from_this()};
}

seqlink_status seqlink_watch_prefix(seqlink_context* context, seqlink_bytes prefix, uint64_t after_version,
                                    seqlink_watch_callback callback, void* user_data, seqlink_watch** watch) {
  return run_function(__func__, [&] {
    MonitorClient& store = require_pointer(context, "context").get_store();
    std::make_shared<WatchReader>(context->get_completions(), &require_pointer(callback, "callback"),
                                  user_data)
        ->start_watch(store, copy_bytes(prefix, "prefix", kMaxKeyBytes), after_version,
                      require_pointer(watch, "watch"));
  });
}

void seqlink_free_watch(seqlink_watch* watch) {
  prepare_thread();
  if (watch != nullptr) watch->reader->end_watch();
  delete watch;
}
