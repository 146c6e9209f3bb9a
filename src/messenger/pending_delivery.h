// One received message, from its dispatch until it is released to the protocol, which then acks it.
// Thread-safe.
//
// Invariant: the message is released exactly once. That happens either when it is confirmed and has no
// deferral, or in the destructor after the session's reset, so an unconfirmed message is never acked.
#pragma once

#include <atomic>
#include <memory>

#include "messenger/session_handle.h"

namespace seqlink::detail {

class PendingDelivery : public std::enable_shared_from_this<PendingDelivery> {
 public:
  PendingDelivery(std::shared_ptr<SessionHandle> session_handle, SequenceNumber message_sequence,
                  const Message& message);
  PendingDelivery(const PendingDelivery&) = delete;
  PendingDelivery& operator=(const PendingDelivery&) = delete;
  ~PendingDelivery();

  void confirm_message();
  // See DeliveryContext::is_fenced.
  [[nodiscard]] bool is_fenced() const;
  // Calls `send` with `message`, or with a copy that has this delivery's origin.
  [[nodiscard]] auto forward_message(const Message& message, const auto& send) const {
    if (!origin || message.origin) return send(message);
    Message forward = message;
    forward.origin = origin;
    return send(forward);
  }
  // Call once for a call's request. `result` is as in a SlowCall.
  void record_call_if_slow(std::string_view result) const;
  // Each deferred message of this delivery delays the release, if that is pending. These need the link's
  // mutex.
  void begin_deferral() { ++deferral_count_; }
  void end_deferral(session::Peer& peer);
  // The result expires at the release. Takes the link's mutex.
  [[nodiscard]] std::weak_ptr<const flow::MessageSource> get_source();

  const std::shared_ptr<SessionHandle> handle;
  const SequenceNumber sequence;
  const session::CallId call_id;  // 0 unless the message is a call's request.
  const TimePoint deadline;
  const MessageOrigin origin;
  const Channel channel;
  bool is_confirmation_deferred = false;  // Used only during the handler.
  std::atomic<bool> has_answer = false;
  // Released before the answer is sent, so that the client's next call never finds it still counted.
  flow::TenantQuota::Charge tenant_charge;

 private:
  // Returns true if the caller must release the message.
  [[nodiscard]] bool try_mark_released();

  const std::uint32_t cost_;
  const TimePoint arrival_time_;
  const TimePoint dispatch_time_;  // Only of a call's request.

  // Guarded by the link's mutex.
  bool is_confirmed_ = false;
  bool is_released_ = false;
  int deferral_count_ = 0;
  std::shared_ptr<const flow::MessageSource> source_;
};

// The origin of a call that is made for `source`, or with null for the running delivery. It may be empty.
[[nodiscard]] MessageOrigin get_forward_origin(const PendingDelivery* source);

}  // namespace seqlink::detail
