// The test's thread as the dispatch thread of every shard of a messenger.
#pragma once

#include <poll.h>

#include "seqlink/application_loop.h"
#include "support/messenger/has_thread.h"
#include "support/messenger/test_node.h"

namespace seqlink::test {

inline MessengerConfig make_application_config(const TestEnvironment& environment, std::size_t shard_count) {
  MessengerConfig config = environment.make_config("daemon.0");
  config.application_loops = true;
  config.dispatch_threads = shard_count;
  // daemon.N belongs to shard N.
  config.choose_shard = [](std::string_view peer_name) { return peer_name.back() - '0'; };
  return config;
}

// The thread that stores a peer's incarnation for daemon.0 then updates the link, and writes its output.
inline bool has_stored_peer_incarnation(const TestEnvironment& environment) {
  return std::filesystem::exists(environment.directory / "daemon.0" / "peer-incarnations") &&
         !has_thread("seqlink-peers");
}

class AttachedLoops {
 public:
  AttachedLoops(const TestNode& node, std::size_t shard_count) {
    for (std::size_t index = 0; index < shard_count; ++index) {
      loops_.push_back(unwrap_result(ApplicationLoop::attach_thread(*node.operator->(), index)));
      descriptors_.push_back({.fd = loops_.back()->get_descriptor(), .events = POLLIN, .revents = 0});
    }
  }

  ApplicationLoop& operator[](std::size_t index) const { return *loops_[index]; }

  // Runs a shard only while its descriptor is readable.
  [[nodiscard]] bool run_until(const std::function<bool()>& condition) {
    return wait_until([&] {
      ::poll(descriptors_.data(), descriptors_.size(), 0);
      for (std::size_t index = 0; index < loops_.size(); ++index) {
        if (descriptors_[index].revents != 0) last_result = loops_[index]->process_events();
      }
      return condition();
    });
  }

  Expected<void, ErrorCode> last_result;

 private:
  std::vector<std::unique_ptr<ApplicationLoop>> loops_;
  std::vector<pollfd> descriptors_;
};

}  // namespace seqlink::test
