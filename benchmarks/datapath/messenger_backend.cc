// The seqlink back end, with the default configuration. Unlike in the other back ends, each of the daemon's
// threads sends to every peer. A replicated write uses calls and a deferred confirmation, as a storage daemon
// does.
#include <algorithm>
#include <thread>
#include <utility>

#include "backends.h"
#include "common/assert.h"
#include "seqlink/call_group.h"
#include "seqlink/send_batch.h"
#include "support/cluster/unwrap_result.h"

namespace seqlink::datapath {
namespace {

using test::unwrap_result;

constexpr Duration kTimeout = std::chrono::seconds(120);
constexpr Duration kMetricsInterval = std::chrono::milliseconds(50);

// The writes that this dispatch thread repeats at the next on_writable.
thread_local std::uint32_t refused_write_count = 0;

// The kinds are in the order of the channel rule.
Message make_message(const Payload& payload, const Header& header) {
  const auto channel = static_cast<Channel>(std::max(static_cast<int>(header.kind) - 1, 0));
  return {payload, MessageHeader::copy_from(header), channel};
}

void assert_success(const auto& result) {
  SEQLINK_ASSERT(result.has_value(), "{}", to_string(result.error()));
}

// The daemon, or one peer.
class MessengerNode {
 public:
  MessengerNode(const TrialContext& context, MessengerConfig config)
      : options_(context.options), shared_(context.shared) {
    messenger_ = unwrap_result(Messenger::create(
        std::move(config), {.on_message = [this](Delivery& delivery) { handle_delivery(delivery); },
                            .on_writable =
                                [this](const Session& session) {
                                  send_writes(session, std::exchange(refused_write_count, 0));
                                }}));
  }

  void connect_to_peers(const std::vector<std::string>& peer_names) {
    for (const std::string& name : peer_names) {
      const Session& session = sessions_.emplace_back(unwrap_result(messenger_->open_session(name)));
      assert_success(session.send(make_reply({.kind = MessageKind::start})));
    }
    for (const Session& session : sessions_) assert_success(session.flush(kTimeout));
  }

  void start_writes() {
    for (std::uint32_t index = 0; index < options_.peer_count; ++index)
      assert_success(sessions_[index].send(
          make_reply({.kind = MessageKind::start, .tag = options_.get_peer_window(index)})));
    for (std::uint32_t index = 0; index < options_.sender_count; ++index)
      std::thread([this, index] { run_sender(index); }).detach();
    if (options_.pattern == Pattern::send && options_.sender_count == 0) {
      for (const Session& session : std::span(sessions_).first(options_.thread_count))
        messenger_->post_task(session, [this, &session] { send_writes(session, options_.window); });
    }
    if (options_.echo_interval_us > 0) schedule_echo(Clock::now());
    std::thread([this] { report_socket_writes(); }).detach();
  }

 private:
  struct PendingWrite {
    Header client_header;
    DeferredConfirmation confirmation;
    Message request{};  // For a spare.
    std::atomic<int> missing_reply_count = 2;
  };

  struct alignas(128) SenderWindow {
    std::atomic<std::uint32_t> outstanding_count = 0;
  };

  [[nodiscard]] const Session& draw_session() const { return sessions_[draw_peer_index(sessions_.size())]; }

  [[nodiscard]] Message make_write(std::uint16_t sender_index = 0) const {
    const auto& [payload, checksum] = get_next_write_payload(options_);
    return make_message(payload,
                        {MessageKind::client_write, sender_index, checksum, make_write_tag(options_)});
  }

  [[nodiscard]] Message make_reply(Header header) const {
    header.checksum = get_reply_payload().checksum;
    return make_message(get_reply_payload().payload, header);
  }

  void send_reply(const DeliveryContext& request, Header header, MessageKind kind) const {
    header.kind = kind;
    assert_success(request.reply(make_reply(header)));
  }

  // A peer writes to `session`, and the daemon to random peers.
  void send_writes(const Session& session, std::uint64_t count) {
    for (; count > 0; --count) {
      const Session& target = sessions_.empty() ? session : draw_session();
      const auto handle_result = [this](CallResult& result) {
        assert_success(result);
        handle_delivery(*result);
      };
      const bool is_accepted = options_.pattern == Pattern::replicate
                                   ? target.call(make_write(), kTimeout, handle_result).has_value()
                                   : target.send(make_write()).has_value();
      if (!is_accepted) ++refused_write_count;
    }
  }

  [[noreturn]] void run_sender(std::uint16_t sender_index) {
    std::atomic<std::uint32_t>& outstanding_count = sender_windows_[sender_index].outstanding_count;
    while (true) {
      outstanding_count.wait(options_.window);
      const std::uint32_t write_count = options_.window - outstanding_count;
      outstanding_count += write_count;
      std::optional<SendBatch> batch;
      if (options_.batches_sends) batch.emplace();
      for (std::uint32_t count = 0; count < write_count; ++count)
        assert_success(draw_session().send_wait(make_write(sender_index), kTimeout));
    }
  }

  Header check_message(const Message& message) const {
    Header header;
    SEQLINK_ASSERT(message.header.copy_to(header));
    check_payload(options_, header, message.payload.get_bytes());
    return header;
  }

  void handle_delivery(Delivery& delivery) {
    const Header header = check_message(delivery.message);
    switch (header.kind) {
      case MessageKind::start:
        return send_writes(delivery.session, header.tag);
      case MessageKind::client_write:
        if (options_.uses_call_groups) return replicate_write_by_group(delivery, header);
        if (options_.pattern == Pattern::replicate) return replicate_write(delivery, header);
        return send_reply(delivery, header, MessageKind::client_reply);
      case MessageKind::replica_write:
        return send_reply(delivery, header, MessageKind::replica_reply);
      case MessageKind::echo_request:
        return send_reply(delivery, header, MessageKind::echo_reply);
      default:
        SEQLINK_ASSERT(header.kind == MessageKind::client_reply, "kind {}", static_cast<int>(header.kind));
        complete_write(delivery.session, header);
    }
  }

  void complete_write(const Session& session, const Header& header) {
    record_completed_write(shared_, header.tag);
    if (options_.sender_count == 0) return send_writes(session, 1);
    // A sender wakes once for a quarter of its window.
    std::atomic<std::uint32_t>& outstanding_count = sender_windows_[header.sender_index].outstanding_count;
    if (--outstanding_count == options_.window * 3 / 4) outstanding_count.notify_one();
  }

  void replicate_write(Delivery& delivery, const Header& header) {
    // The second reply deletes it. A shared_ptr would make each callback allocate.
    auto* write = new PendingWrite{header, delivery.defer_confirmation()};
    const auto handle_result = [this, write](CallResult& result) {
      assert_success(result);
      check_message(result->message);
      if (--write->missing_reply_count > 0) return;
      send_reply(write->confirmation, write->client_header, MessageKind::client_reply);
      write->confirmation.confirm();
      delete write;
    };
    const Message message = make_message(delivery.message.payload,
                                         {.kind = MessageKind::replica_write, .checksum = header.checksum});
    const auto [first_index, second_index] = draw_replica_indexes(sessions_.size());
    assert_success(delivery.call_or_defer(sessions_[first_index], message, kTimeout, handle_result));
    assert_success(delivery.call_or_defer(sessions_[second_index], message, kTimeout, handle_result));
  }

  void replicate_write_by_group(Delivery& delivery, const Header& header) {
    const auto write = std::make_shared<PendingWrite>(
        header, delivery.defer_confirmation(),
        make_message(delivery.message.payload,
                     {.kind = MessageKind::replica_write, .checksum = header.checksum}));
    const auto choose_spare = [this, write](const SpareRequest& request) -> std::optional<CallTarget> {
      const Session& spare = draw_session();
      if (std::ranges::count(request.used_sessions, spare) > 0) return std::nullopt;
      return CallTarget{spare, write->request};
    };
    const auto handle_result = [this, write](CallGroupResult& result) {
      assert_success(result);
      for (const CallGroupReply& reply : result.replies) check_message(reply.message);
      send_reply(write->confirmation, write->client_header, MessageKind::client_reply);
      write->confirmation.confirm();
    };
    const auto [first_index, second_index] = draw_replica_indexes(sessions_.size());
    const std::array<CallTarget, 2> targets{
        {{sessions_[first_index], write->request}, {sessions_[second_index], write->request}}};
    unwrap_result(call_group(delivery, targets,
                             {.timeout = kTimeout,
                              .choose_spare = choose_spare,
                              .on_other_result = [](std::size_t, const Session&, CallResult&) {}},
                             handle_result));
  }

  // The latency counts from `time`, so it includes the wait for the daemon's loop.
  void schedule_echo(TimePoint time) {
    messenger_->schedule_task(time, [this, time] {
      const auto handle_result = [this, time](CallResult& result) {
        assert_success(result);
        check_message(result->message);
        shared_.record_latency(Clock::now() - time);
      };
      assert_success(
          draw_session().call(make_reply({.kind = MessageKind::echo_request}), kTimeout, handle_result));
      schedule_echo(std::max(Clock::now(), time + std::chrono::microseconds(options_.echo_interval_us)));
    });
  }

  [[noreturn]] void report_socket_writes() const {
    for (std::uint64_t reported_count = 0;; std::this_thread::sleep_for(kMetricsInterval)) {
      const std::uint64_t count = messenger_->get_metrics().socket_writes;
      shared_.record_socket_writes(count - std::exchange(reported_count, count));
    }
  }

  const Options& options_;
  SharedState& shared_;
  std::vector<Session> sessions_;  // Empty in a peer.
  std::array<SenderWindow, kMaxThreadCount> sender_windows_;
  std::unique_ptr<Messenger> messenger_;
};

class MessengerDriver final : public BackendDriver {
 public:
  MessengerDriver(const TrialContext& context, std::filesystem::path data_directory)
      : context_(context), data_directory_(std::move(data_directory)) {}

  void start_peer(std::uint32_t peer_index) override {
    nodes_.push_back(std::make_unique<MessengerNode>(
        context_, make_config(get_peer_name(peer_index), context_.addresses[peer_index])));
  }

  void start_daemon() override {
    const Options& options = context_.options;
    MessengerConfig config = make_config("daemon", context_.addresses[options.peer_count]);
    config.dispatch_threads = options.thread_count;
    config.payload_alignment_bytes = options.alignment_bytes;
    std::vector<std::string> peer_names;
    for (std::uint32_t index = 0; index < options.peer_count; ++index)
      config.peer_addresses[peer_names.emplace_back(get_peer_name(index))] = context_.addresses[index];
    MessengerNode& node = *nodes_.emplace_back(std::make_unique<MessengerNode>(context_, std::move(config)));
    node.connect_to_peers(peer_names);
    node.start_writes();
    context_.shared.connected_peer_count = options.peer_count;
  }

 private:
  [[nodiscard]] static std::string get_peer_name(std::uint32_t peer_index) {
    return fmt::format("peer.{}", peer_index);
  }

  [[nodiscard]] MessengerConfig make_config(const std::string& name, const Address& address) const {
    MessengerConfig config{.name = name,
                           .credentials = unwrap_result(issue_credentials(authority_, name)),
                           .data_directory = data_directory_ / name,
                           .listen_address = address,
                           .security = context_.options.is_encrypted ? Security::encrypted : Security::crc};
    config.busy_poll_time = std::chrono::microseconds(context_.options.busy_poll_us);
    return config;
  }

  const TrialContext& context_;
  const std::filesystem::path data_directory_;
  const CertificateAuthority authority_ = unwrap_result(create_certificate_authority("benchmark"));
  std::vector<std::unique_ptr<MessengerNode>> nodes_;
};

}  // namespace

std::unique_ptr<BackendDriver> create_messenger_driver(const TrialContext& context,
                                                       const std::filesystem::path& data_directory) {
  return std::make_unique<MessengerDriver>(context, data_directory);
}

}  // namespace seqlink::datapath
