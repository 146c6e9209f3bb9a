// While one exists, Session::send paces its thread as send_wait does, because the caller continues with
// send_wait after would_block. Scopes do not nest.
#pragma once

namespace seqlink::detail {

class WaiterScope {
 public:
  explicit WaiterScope(bool is_waiter) { get_active_flag() = is_waiter; }
  WaiterScope(const WaiterScope&) = delete;
  WaiterScope& operator=(const WaiterScope&) = delete;
  ~WaiterScope() { get_active_flag() = false; }

  [[nodiscard]] static bool is_active() { return get_active_flag(); }

 private:
  static bool& get_active_flag() {
    thread_local bool is_in_scope = false;
    return is_in_scope;
  }
};

}  // namespace seqlink::detail
