// Counts the plain message that a client has announced in its tenant's credit_quota, so that the tenant's
// sessions together get credit for no more than its limits. A call is not counted: it must arrive to be
// rejected. Guarded like its Peer.
#pragma once

#include "flow/message_limits.h"
#include "flow/peer_condition.h"

namespace seqlink::session {

class CreditCharge {
 public:
  // `tenant` and `handler` must outlive it.
  CreditCharge(flow::Tenant& tenant, Channel channel, flow::WakeupHandler& handler)
      : quota_(tenant.credit_quota), handler_(handler), channel_(channel) {}
  CreditCharge(const CreditCharge&) = delete;
  CreditCharge& operator=(const CreditCharge&) = delete;
  ~CreditCharge() { cancel_wait(); }

  // Whether the message may get credit. If not, a wakeup follows. A sender that is not ready would keep the
  // tenant's other sessions waiting, so it holds nothing.
  [[nodiscard]] bool try_charge_message(std::size_t cost, bool is_ready) {
    granted_time_ = {};
    has_expired_ = false;
    if (!is_ready) {
      cancel_wait();
      charge_ = {};
    } else if (!charge_.is_counted()) {
      is_waiting_ =
          quota_.try_charge_request(channel_, flow::subtract_saturating(cost, kMessageOverheadBytes),
                                    &handler_, charge_) != flow::TenantQuota::Limit::none;
    }
    return charge_.is_counted();
  }
  void cancel_wait() {
    if (std::exchange(is_waiting_, false)) quota_.cancel_wait(channel_, handler_);
  }
  [[nodiscard]] bool is_counted() const { return charge_.is_counted(); }
  // The message has arrived. One whose charge has expired counts again, even above the limits.
  [[nodiscard]] flow::TenantQuota::Charge take_charge(std::size_t bytes) {
    return has_expired_ ? quota_.charge_request(channel_, bytes) : std::move(charge_);
  }

  // A slow or stopped sender must not delay its tenant's other sessions, so a transfer counts only briefly.
  void handle_tick(bool has_credit, Duration elapsed, TimePoint now) {
    if (is_waiting_) quota_.handle_tick(channel_, now);
    if (!has_credit || !charge_.is_counted()) return;
    granted_time_ += elapsed;
    if (granted_time_ <= flow::kProbeTimeout) return;
    charge_ = {};
    has_expired_ = true;
  }

 private:
  flow::TenantQuota& quota_;
  flow::WakeupHandler& handler_;
  flow::TenantQuota::Charge charge_;
  Duration granted_time_{};
  const Channel channel_;
  bool is_waiting_ = false;
  bool has_expired_ = false;
};

}  // namespace seqlink::session
