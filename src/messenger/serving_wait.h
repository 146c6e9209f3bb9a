// Lets a shutdown wait while its messenger continues to serve. Owned by the thread that shuts down.
//
// With MessengerConfig::application_loops, no other thread may remain to run the handlers. So while the
// object exists, its thread runs each loop that is attached to that thread or to none, unless it is in a
// handler.
#pragma once

#include <functional>
#include <vector>

#include "seqlink/types.h"

namespace seqlink::detail {

class ApplicationDriver;
class Runtime;

class ServingWait {
 public:
  explicit ServingWait(Runtime& runtime);
  ServingWait(const ServingWait&) = delete;
  ServingWait& operator=(const ServingWait&) = delete;
  ~ServingWait();

  [[nodiscard]] static bool is_in_handler();
  // Polls `condition`, and returns false if `deadline` passes first. Can run handlers.
  bool wait_until(const std::function<bool()>& condition, TimePoint deadline);

 private:
  void run_loops(Duration timeout);

  std::vector<ApplicationDriver*> unfinished_drivers_;
  std::vector<ApplicationDriver*> attached_drivers_;  // By this object.
};

}  // namespace seqlink::detail
