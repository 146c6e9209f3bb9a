// The calls of a process that have taken MessengerConfig::slow_call_threshold or longer.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "seqlink/error.h"
#include "seqlink/types.h"

namespace seqlink {

enum class CallStage {
  send_queue,  // An outgoing request waits for memory, credit or a connection.
  peer,        // It has been sent, and the reply has not arrived: the network, and the peer's own stages.
  inbox,       // An incoming request or a reply waits for its dispatch.
  handler,     // The application has an incoming request, and has not answered it.
};
inline constexpr std::size_t kCallStageCount = 4;
[[nodiscard]] std::string_view to_string(CallStage stage);

// A process keeps about the slowest 16 of each second, and this many in all.
inline constexpr std::size_t kMaxSlowCallCount = 1024;

struct SlowCall {
  std::string peer_name;
  bool is_incoming = false;
  Channel channel = 0;  // Of the request.
  TimePoint start_time;
  std::array<Duration, kCallStageCount> stage_times{};  // By CallStage.
  // "replied", "rejected", "unanswered" for an incoming call that was dropped, "waiting" for an outgoing one
  // that has not ended, or the name of its ErrorCode.
  std::string_view result;

  [[nodiscard]] Duration get_total_time() const;
  [[nodiscard]] CallStage get_slowest_stage() const;
};

}  // namespace seqlink
