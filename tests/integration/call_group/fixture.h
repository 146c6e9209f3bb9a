// A caller and its replicas, and a record of all that call groups report.
#pragma once

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "integration/messenger/fixture.h"
#include "seqlink/call_group.h"
#include "support/messenger/shared_list.h"

namespace seqlink::test {

inline constexpr Channel kRequestChannel = 1;

// Answers each call with its own index, or holds it while is_holding is set.
class Replica {
 public:
  explicit Replica(MessengerConfig config)
      : node(std::move(config), {.on_message = [this](Delivery& delivery) { handle_request(delivery); }}) {}

  // Waits for `count` held calls, and answers all.
  void answer_calls(std::size_t count) {
    for (const DeferredConfirmation& call : held_calls.take_values(count)) {
      EXPECT_TRUE(call.reply(make_message(0, 16, kRequestChannel + 1)));
      call.confirm();
    }
  }

  std::atomic<bool> is_holding = false;
  SharedList<DeferredConfirmation> held_calls;
  TestNode node;

 private:
  void handle_request(Delivery& delivery) {
    if (!delivery.is_call()) return;
    if (is_holding) return held_calls.append_value(delivery.defer_confirmation());
    std::ignore = delivery.reply(make_message(get_message_index(delivery.message), 16, kRequestChannel + 1));
  }
};

class CallGroupTest : public MessengerTest {
 protected:
  void TearDown() override { caller.reset(); }

  void start_nodes(std::size_t replica_count) { start_nodes(replica_count, make_config(1)); }
  void start_nodes(std::size_t replica_count, MessengerConfig caller_config, Handlers handlers = {}) {
    const std::size_t limit_bytes = caller_config.send_queue_limit_bytes;
    caller.emplace(std::move(caller_config), std::move(handlers));
    for (std::size_t index = 0; index < replica_count; ++index) {
      replicas.emplace_back(make_limited_config(index + 2, limit_bytes));
      sessions.push_back(establish_session(*caller, replicas.back().node));
    }
  }

  [[nodiscard]] CallTarget make_target(std::size_t replica_index, std::uint64_t message_index = 0,
                                       std::size_t payload_bytes = 16) const {
    return {sessions.at(replica_index), make_message(message_index, payload_bytes, kRequestChannel)};
  }
  // For the first `count` replicas.
  [[nodiscard]] std::vector<CallTarget> make_targets(std::size_t count, std::uint64_t message_index = 0,
                                                     std::size_t payload_bytes = 16) const {
    std::vector<CallTarget> targets;
    targets.reserve(count);
    for (std::size_t index = 0; index < count; ++index)
      targets.push_back(make_target(index, message_index, payload_bytes));
    return targets;
  }

  // The group records its other results as "CALL_INDEX reply" or "CALL_INDEX ERROR".
  [[nodiscard]] CallGroupOptions make_options(std::size_t required_count = 0) {
    return {.required_count = required_count,
            .timeout = Duration::max(),
            .on_other_result = [this](std::size_t call_index, const Session&, CallResult& result) {
              other_results.append_value(fmt::format("{} {}{}", call_index,
                                                     result ? "reply" : to_string(result.error()),
                                                     result.is_never_sent() ? " never_sent" : ""));
            }};
  }
  // The spare of call index N is replica N.
  [[nodiscard]] CallGroupOptions make_spare_options(bool hedges_late_calls, std::size_t required_count = 0) {
    CallGroupOptions options = make_options(required_count);
    options.hedges_late_calls = hedges_late_calls;
    options.choose_spare = [this](const SpareRequest& request) -> std::optional<CallTarget> {
      if (request.used_sessions.size() >= sessions.size()) return std::nullopt;
      spare_causes.append_value({request.call_index, request.cause});
      return make_target(request.used_sessions.size());
    };
    return options;
  }

  // Records "won" or the error, and the sorted call indexes of the replies.
  [[nodiscard]] CallGroupCallback make_callback() {
    return [this](CallGroupResult& result) {
      std::set<std::size_t> call_indexes;
      for (const CallGroupReply& reply : result.replies) call_indexes.insert(reply.call_index);
      outcomes.append_value(
          fmt::format("{} [{}]", result ? "won" : to_string(result.error()), fmt::join(call_indexes, " ")));
    };
  }

  CallGroupHandle start_group(std::size_t target_count, CallGroupOptions options) {
    return unwrap_result(call_group(make_targets(target_count), std::move(options), make_callback()));
  }

  SharedList<std::string> outcomes;
  SharedList<std::string> other_results;
  SharedList<std::pair<std::size_t, SpareCause>> spare_causes;
  std::deque<Replica> replicas;
  std::vector<Session> sessions;
  std::optional<TestNode> caller;
};

}  // namespace seqlink::test
