#include "seqlink/send_batch.h"

#include <atomic>

#include "common/fallback_memory.h"
#include "messenger/runtime.h"

namespace seqlink {
namespace {

thread_local SendBatch* current_batch = nullptr;

std::uint64_t take_batch_id() {
  static constinit std::atomic<std::uint64_t> last_id = 0;
  return last_id.fetch_add(1, std::memory_order_relaxed) + 1;
}

}  // namespace

SendBatch::SendBatch() {
  if (current_batch != nullptr) return;
  current_batch = this;
  id_ = take_batch_id();
}

SendBatch::~SendBatch() {
  if (current_batch != this) return;
  current_batch = nullptr;
  write_output();
}

SendBatch* SendBatch::get_current() { return current_batch; }

void detail::write_current_batch() {
  if (current_batch != nullptr) current_batch->write_output();
}

void SendBatch::add_link(std::shared_ptr<detail::PeerLink> link) {
  // A link remembers one batch, so it is added again after each send of another thread's batch.
  constexpr std::size_t kMinCompactedCount = 1024;
  if (links_.size() >= kMinCompactedCount && links_.size() == links_.capacity()) {
    std::ranges::sort(links_);
    links_.erase(std::ranges::unique(links_).begin(), links_.end());
    links_.reserve(2 * links_.size());
  }
  links_.push_back(std::move(link));
}

void SendBatch::write_output() {
  if (links_.empty()) return;
  const FallbackScope fallback_scope;
  for (std::shared_ptr<detail::PeerLink>& link : links_) {
    link->get_runtime().get_fork_detector().is_in_child() ? leak_object(std::move(link))
                                                          : link->transmit_batch();
  }
  links_.clear();
  id_ = take_batch_id();
}

}  // namespace seqlink
