// Batches the sends of an application thread.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

namespace seqlink {

namespace detail {
class PeerLink;
// Writes the calling thread's batch, if it has one. The library calls it before it waits.
void write_current_batch();
}  // namespace detail

// While one exists, its thread's sends, calls, replies and confirmations have their usual results, but are
// written to the sockets only when it is destroyed. The messages for one peer then share a system call.
//
// Keep it on the stack around a burst, and do not wait for an answer meanwhile. It writes earlier before the
// library waits, as in Session::flush, and other traffic for a peer takes the messages along. A nested batch
// is part of the outer one. It has no effect on a handler's sends to its own messenger, which are batched
// already.
class SendBatch {
 public:
  SendBatch();
  SendBatch(const SendBatch&) = delete;
  SendBatch& operator=(const SendBatch&) = delete;
  ~SendBatch();

 private:
  friend class detail::PeerLink;
  friend void detail::write_current_batch();

  // The calling thread's outermost batch, or null.
  [[nodiscard]] static SendBatch* get_current();
  void add_link(std::shared_ptr<detail::PeerLink> link);
  void write_output();

  std::uint64_t id_ = 0;  // Unique for the present contents of links_.
  std::vector<std::shared_ptr<detail::PeerLink>> links_;
};

}  // namespace seqlink
