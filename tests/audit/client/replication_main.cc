// Usage: audit_replication OPTIONS_JSON
// A client, the primary or a replica of a replicated write path, as `role` selects. Records each step as an
// event. Each JSON line of standard input blocks a replica's handlers for its `duration_ms`. Shuts down at
// the end of the input.
#include <iostream>
#include <mutex>
#include <random>
#include <thread>

#include "endpoint.h"
#include "traffic.h"

namespace audit {
namespace {

using namespace std::chrono_literals;

constexpr seqlink::Channel kRequestChannel = 0;
constexpr seqlink::Channel kForwardChannel = 1;
constexpr seqlink::Channel kReplicaReplyChannel = 2;
constexpr seqlink::Channel kClientReplyChannel = 3;
constexpr seqlink::Duration kClientTimeout = 10s;
constexpr seqlink::Duration kReplicaTimeout = 3s;
// Both are coprime to the number of groups, so that each group gets its share.
constexpr std::uint32_t kLargeWritePeriod = 7;
constexpr std::uint32_t kCancellationPeriod = 53;
constexpr std::uint32_t kMebibyte = 1 << 20;

struct WriteHeader {
  std::uint64_t write_id = 0;
  std::uint64_t forward_id = 0;  // Grows in the order of the primary's calls.
  std::uint32_t group_index = 0;
  std::uint32_t pattern_offset = 0;
};

seqlink::Message make_message(const WriteHeader& header, seqlink::Channel channel,
                              seqlink::Payload payload = {}) {
  return {std::move(payload), seqlink::MessageHeader::copy_from(header), channel};
}

WriteHeader decode_header(const seqlink::Message& message) {
  WriteHeader header;
  if (!message.header.copy_to(header)) exit_with_error("the header is not a WriteHeader");
  return header;
}

template <typename Result>
std::string_view describe_result(const Result& result) {
  return result ? "ok" : to_string(result.error());
}

class ReplicationNode {
 public:
  explicit ReplicationNode(const Json& options)
      : traffic_(options),
        groups_(options.at("groups")),
        endpoint_(options, {.on_message = std::bind_front(options.at("role") == "primary"
                                                              ? &ReplicationNode::forward_write
                                                              : &ReplicationNode::apply_write,
                                                          this),
                            .on_reset = &ReplicationNode::record_reset}) {
    if (options.at("role") != "client") return;
    load_thread_ = std::jthread(std::bind_front(&ReplicationNode::send_writes, this, options));
  }

  // Every call has a timeout, so the wait ends unless a callback is lost. The orchestrator reports that.
  ~ReplicationNode() {
    load_thread_ = {};
    while (pending_call_count_ > 0) std::this_thread::sleep_for(10ms);
    endpoint_.shut_down();
  }

  void block_handlers(seqlink::Duration duration) {
    const std::scoped_lock lock(handler_mutex_);
    write_event("blocking");
    std::this_thread::sleep_for(duration);
  }

 private:
  // An open loop: the writes for a stuck group continue, on the same channel as those for the other groups.
  void send_writes(const Json& options, const std::stop_token& stop_token) {
    std::mt19937 random(options.at("seed").get<std::uint32_t>());
    const auto interval = std::chrono::microseconds(1s) / options.at("write_rate").get<int>();
    const auto first_write_id = options.at("process_id").get<std::uint64_t>() << 32U;
    seqlink::TimePoint due_time = seqlink::Clock::now();
    for (std::uint32_t index = 0; !stop_token.stop_requested(); ++index) {
      const WriteHeader header{.write_id = first_write_id + index,
                               .group_index = static_cast<std::uint32_t>(index % groups_.size()),
                               .pattern_offset = static_cast<std::uint32_t>(random())};
      const bool is_large = index % kLargeWritePeriod == 0;
      send_write(header, is_large ? kMebibyte + random() % (3 * kMebibyte) : random() % 16384,
                 index % kCancellationPeriod == 0);
      due_time = std::max(due_time, seqlink::Clock::now() - 50ms) + interval;
      std::this_thread::sleep_until(due_time);
    }
  }

  void send_write(const WriteHeader& header, std::uint32_t payload_bytes, bool cancels_call) {
    const auto session = get_value_or_exit(endpoint_.get_messenger().open_session("daemon.0"));
    const auto payload = traffic_.make_payload({payload_bytes, header.pattern_offset});
    const std::uint64_t start_ns = get_time_ns();
    ++pending_call_count_;
    const auto call = session.call(
        make_message(header, kRequestChannel, payload), kClientTimeout, [this, header](auto& result) {
          write_event("write_result",
                      {{"write_id", header.write_id},
                       {"result", describe_result(result)},
                       {"is_rejected", result.is_rejected()},
                       {"reply_write_id", result ? decode_header(result->message).write_id : 0}});
          --pending_call_count_;
        });
    if (!call) --pending_call_count_;
    write_event("write", {{"write_id", header.write_id},
                          {"start_ns", start_ns},
                          {"replicas", groups_.at(header.group_index)},
                          {"payload_bytes", payload_bytes},
                          {"result", describe_result(call)},
                          {"is_cancelled", cancels_call && call.cancel()}});
  }

  struct PendingWrite {
    seqlink::DeferredConfirmation confirmation;
    std::size_t missing_reply_count = 0;
    bool is_rejected = false;
  };

  // The primary has one dispatch thread, so its handlers need no lock.
  void forward_write(seqlink::Delivery& delivery) {
    WriteHeader header = decode_header(delivery.message);
    const std::vector<std::string>& group = groups_.at(header.group_index);
    const auto write =
        std::make_shared<PendingWrite>(PendingWrite{delivery.defer_confirmation(), group.size()});
    for (const std::string& name : group) {
      const auto replica = get_value_or_exit(delivery.session.get_messenger().open_session(name));
      header.forward_id = ++last_forward_id_;
      ++pending_call_count_;
      const auto call = delivery.call_or_defer(
          replica, make_message(header, kForwardChannel, delivery.message.payload), kReplicaTimeout,
          [this, write, header](seqlink::CallResult& result) {
            // Gives a later message time to overtake this callback, which it must not.
            if (result.is_never_sent()) std::this_thread::sleep_for(200us);
            write_event("forward_result", {{"forward_id", header.forward_id},
                                           {"result", describe_result(result)},
                                           {"is_never_sent", result.is_never_sent()}});
            finish_forward(*write, header, result ? std::nullopt : std::optional(result.error()));
          });
      write_event("forward", {{"forward_id", header.forward_id},
                              {"write_id", header.write_id},
                              {"replica", name},
                              {"session_id", replica.get_id()},
                              {"result", describe_result(call)}});
      if (!call) finish_forward(*write, header, call.error());
    }
  }

  void finish_forward(PendingWrite& write, const WriteHeader& header,
                      std::optional<seqlink::ErrorCode> error) {
    if (error && !std::exchange(write.is_rejected, true)) {
      write_event("rejection", {{"write_id", header.write_id}, {"result", to_string(*error)}});
      std::ignore = write.confirmation.reject(*error);
    } else if (!error && --write.missing_reply_count == 0) {
      std::ignore = write.confirmation.reply(make_message(header, kClientReplyChannel));
      write.confirmation.confirm();
    }
    --pending_call_count_;
  }

  void apply_write(seqlink::Delivery& delivery) {
    const std::scoped_lock lock(handler_mutex_);
    const WriteHeader header = decode_header(delivery.message);
    const seqlink::Payload& payload = delivery.message.payload;
    const auto expected =
        traffic_.make_payload({static_cast<std::uint32_t>(payload.size()), header.pattern_offset});
    write_event("apply", {{"forward_id", header.forward_id},
                          {"write_id", header.write_id},
                          {"payload_bytes", payload.size()},
                          {"is_intact", std::ranges::equal(payload.get_bytes(), expected.get_bytes())}});
    std::ignore = delivery.reply(make_message(header, kReplicaReplyChannel));
  }

  static void record_reset(const seqlink::Session& session, const seqlink::ResetNotice& notice) {
    Json forward_ids = Json::array();
    for (const auto& unconfirmed : notice.channels[kForwardChannel].unconfirmed) {
      forward_ids.push_back(decode_header(unconfirmed.message).forward_id);
    }
    write_event("replication_reset", {{"session_id", session.get_id()},
                                      {"peer", seqlink::get_certificate_name(session.get_peer_name())},
                                      {"reason", to_string(notice.reason)},
                                      {"forward_ids", std::move(forward_ids)}});
  }

  const Traffic traffic_;
  const std::vector<std::vector<std::string>> groups_;
  std::atomic<int> pending_call_count_ = 0;
  std::uint64_t last_forward_id_ = 0;
  std::mutex handler_mutex_;
  Endpoint endpoint_;
  std::jthread load_thread_;
};

}  // namespace
}  // namespace audit

int main(int argument_count, char** arguments) {
  if (argument_count != 2) audit::exit_with_error("usage: audit_replication OPTIONS_JSON");
  audit::ReplicationNode node(audit::Json::parse(arguments[1]));
  for (std::string line; std::getline(std::cin, line);) {
    node.block_handlers(std::chrono::milliseconds(audit::Json::parse(line).at("duration_ms").get<int>()));
  }
  return 0;
}
