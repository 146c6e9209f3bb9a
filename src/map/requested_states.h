// The states of daemons and settings that the calls of one proposal ask for. Its epoch answers them all, so
// it must show each of those states. Owned by the map service's thread.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "map/map.pb.h"

namespace seqlink::map {

class RequestedStates {
 public:
  // Whether `request` may undo what an added one asks for, or would overtake a postponed one.
  [[nodiscard]] bool has_conflict(const proto::AdminRequest& request) const {
    return std::ranges::any_of(list_states(request), [this](const auto& state) {
      const auto found = states_.find(state.first);
      return found != states_.end() && found->second != state.second;
    });
  }
  void add_request(const proto::AdminRequest& request) {
    for (auto& [subject, state] : list_states(request)) states_.try_emplace(std::move(subject), state);
  }
  void add_postponed_request(const proto::AdminRequest& request) {
    for (auto& [subject, state] : list_states(request)) states_[std::move(subject)].reset();
  }

 private:
  enum class Kind { daemon, maintenance, timer };
  using Subject = std::pair<Kind, std::string>;
  using State = std::uint64_t;  // A timer's value, or else the operation.

  [[nodiscard]] static std::vector<std::pair<Subject, State>> list_states(
      const proto::AdminRequest& request) {
    const proto::AdminRequest::Operation operation = request.operation();
    const bool is_maintenance = operation == proto::AdminRequest::START_MAINTENANCE ||
                                operation == proto::AdminRequest::END_MAINTENANCE;
    const Kind kind = is_maintenance ? Kind::maintenance : Kind::daemon;
    std::vector<std::pair<Subject, State>> states;
    for (const std::string& name : request.names()) states.emplace_back(Subject(kind, name), operation);
    if (is_maintenance && request.names().empty()) states.emplace_back(Subject(kind, ""), operation);
    if (operation != proto::AdminRequest::SET_TIMERS) return states;
    for (const proto::Timer& timer : request.timers())
      states.emplace_back(Subject(Kind::timer, timer.name()), timer.value_ms());
    return states;
  }

  std::map<Subject, std::optional<State>> states_;  // No state after a postponed request.
};

}  // namespace seqlink::map
