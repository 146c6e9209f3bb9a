// While one exists, its thread defers a message without waiting, as a task on a dispatch thread does: it gets
// resource_exhausted once the send limit is exceeded. Scopes do not nest.
#pragma once

namespace seqlink::detail {

class OverdraftScope {
 public:
  OverdraftScope() { get_active_flag() = true; }
  OverdraftScope(const OverdraftScope&) = delete;
  OverdraftScope& operator=(const OverdraftScope&) = delete;
  ~OverdraftScope() { get_active_flag() = false; }

  [[nodiscard]] static bool is_active() { return get_active_flag(); }

 private:
  static bool& get_active_flag() {
    thread_local bool is_in_scope = false;
    return is_in_scope;
  }
};

}  // namespace seqlink::detail
