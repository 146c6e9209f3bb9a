// Chooses the monitor to talk to, and fails over. It is sans-I/O: the owner reports events, calls
// poll_target_change after them and on a timer, and sends its outstanding requests to the new target.
// The owner serializes all calls.
#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "seqlink/types.h"

namespace seqlink::client {

class MonitorSelector {
 public:
  struct Timeouts {
    // A target that leaves a request unanswered, and sends nothing else, for this long is replaced.
    Duration silence = std::chrono::seconds(1);
    // The delay before the next attempt after a refusal that names no usable leader.
    Duration retry_delay = std::chrono::milliseconds(100);
  };

  // Starts with names[first_index % names.size()]. Precondition: `names` is not empty.
  MonitorSelector(const std::vector<std::string>& names, std::size_t first_index, Timeouts timeouts);

  [[nodiscard]] const std::string& get_target() const { return monitors_[target_index_].name; }

  // Replaces the list, and keeps what is known of the monitors that remain. If the target is not among them,
  // poll_target_change returns true next. Precondition: `names` is not empty.
  void set_monitors(const std::vector<std::string>& names);

  void set_silence_timeout(Duration timeout) { timeouts_.silence = timeout; }

  // A lower delay also applies to a change that is scheduled.
  void set_retry_delay(Duration delay, TimePoint now);

  // Makes `name` the target, for example because it has said that it leads.
  void select_target(std::string_view name);

  // The target has exceeded a timeout of the owner, so poll_target_change returns true next.
  void expire_silence_timeout(TimePoint now) { silence_deadline_ = now; }

  // The owner sent the target something that it must answer.
  void handle_request_sent(TimePoint now);
  // Monitor `name` sent a message. If it is the target, `is_still_waiting` says whether it owes another.
  void handle_reply(std::string_view name, bool is_still_waiting, TimePoint now);
  // Monitor `name` cannot serve. `leader_name` may be empty.
  void handle_redirect(std::string_view name, std::string_view leader_name, TimePoint now);
  // Also call it with is_connected = false when a session resets.
  void handle_connection_change(std::string_view name, bool is_connected, TimePoint now);

  // Returns true if the owner must start again with get_target(), which may be the same monitor.
  [[nodiscard]] bool poll_target_change(TimePoint now);
  // When poll_target_change next returns true, if no event occurs.
  [[nodiscard]] std::optional<TimePoint> get_next_deadline() const;

 private:
  struct Monitor {
    std::string name;
    bool is_connected = false;
    bool is_suspected = false;  // It went silent or lost its connection, and has not been heard since.
  };

  [[nodiscard]] std::optional<std::size_t> find_monitor(std::string_view name) const;
  [[nodiscard]] std::size_t choose_next_monitor() const;

  std::vector<Monitor> monitors_;
  Timeouts timeouts_;
  std::size_t target_index_;
  std::optional<TimePoint> silence_deadline_;
  std::optional<TimePoint> change_time_;
  std::optional<std::size_t> leader_index_;  // The target of the scheduled change, if a redirect named it.
  TimePoint next_immediate_redirect_time_;
};

}  // namespace seqlink::client
