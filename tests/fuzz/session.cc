// A Peer takes any frames from an authenticated peer, between any calls of its application. It never fails
// an assertion, exceeds a memory limit, or writes without end.
#include "fuzz/input_reader.h"
#include "seqlink/log.h"
#include "session/peer.h"

namespace seqlink::session {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kLimitBytes = 1 << 20;

class FuzzedHost final : public PeerHost {
 public:
  FuzzedHost(const std::uint8_t* data, std::size_t size) : reader_(data, size) {}

  void run_steps() {
    peer_.set_dial_enabled(true, now_);
    while (!reader_.is_empty()) {
      run_step();
      for (int record_count = 0; peer_.has_output(); ++record_count) {
        SEQLINK_ASSERT(record_count < 10'000);
        wire::FrameWriter writer(buffer_);
        peer_.write_frames(writer, now_);
      }
      SEQLINK_ASSERT(std::max(send_budget_.get_peak_bytes(), inbox_budget_.get_peak_bytes()) <= kLimitBytes);
    }
  }

  std::shared_ptr<SessionState> create_session() override { return std::make_shared<SessionState>(); }
  void start_dial(Duration /*delay*/, bool /*is_urgent*/) override {}
  void cancel_dial() override {}
  [[nodiscard]] TimePoint get_time() const override { return now_; }
  void send_frames(ConnectionId /*connection*/, wire::Bytes /*frames*/) override {}
  void close_connection(ConnectionId /*connection*/) override {}
  void set_active_connection(ConnectionId /*connection*/) override {}
  void schedule_wakeup() override {}
  void handle_superseded(Incarnation /*own*/, Incarnation /*reported*/,
                         std::optional<TimePoint> /*start_time*/) override {}

 private:
  void run_step() {
    const std::size_t step = reader_.read_index(24);
    if (step == 0) {
      peer_.add_accepted_connection(connection_ = connection_.get_next(), {}, now_);
    } else if (step == 1) {
      peer_.handle_tick(now_ += 1s, {});
    } else if (step == 2 && peer_.has_event()) {
      Event& event = held_events_.emplace_back(peer_.take_event());
      if (reader_.read_bool()) finish_event(event);
    } else if (step == 10 && !held_events_.empty()) {
      finish_event(held_events_[reader_.read_index(held_events_.size())]);
    } else if (step == 11 && peer_.get_current_session() != nullptr) {
      peer_.end_call(*peer_.get_current_session(), {reader_.read_index(8)}, ErrorCode::cancelled);
      peer_.expire_calls(*peer_.get_current_session(), now_);
    } else if (step == 3 || step == 4) {
      const auto session = peer_.open_session(now_);
      if (!session) return;
      if (step == 4) return peer_.close_session(*session, ResetReason::local_close, now_);
      Message message{Payload::adopt_string(std::string(reader_.read_integer<std::uint16_t>(), 'x'))};
      if (reader_.read_bool()) message.metadata = Payload::copy_from("metadata");
      fill_field(message.channel);
      send_message(*session, message);
    } else if (step == 5) {
      peer_.handle_wakeup(now_);
    } else if (step == 6) {
      peer_.add_dialed_connection(connection_ = connection_.get_next(), 1, now_, now_);
    } else if (step == 7) {
      peer_.handle_connection_error(connection_, {ErrorCode::io_error, "closed by the peer"}, now_);
    } else if (step == 8) {
      incarnation_ = incarnation_.get_next();
      peer_.change_identity(reader_.read_bool() ? std::optional(Identity{incarnation_, 7}) : std::nullopt,
                            ResetReason::incarnation_changed, now_);
    } else if (step == 9 && peer_.get_current_session() != nullptr) {
      peer_.set_paused(*peer_.get_current_session(), reader_.read_index(kChannelCount), reader_.read_bool());
    } else {
      wire::FrameWriter writer(buffer_);
      for (std::size_t count = 1 + reader_.read_index(4); count > 0; --count)
        write_frame(writer, std::make_index_sequence<std::variant_size_v<wire::Frame>>());
      peer_.handle_frames({connection_.value - reader_.read_index(2)}, writer.get_written_bytes(), now_);
    }
  }

  void send_message(SessionState& session, Message& message) {
    const DeferralHolds holds;
    CallCallback callback = [](CallResult&) {};
    const std::size_t kind = reader_.read_index(3);
    if (kind == 0) std::ignore = peer_.send_message(session, message);
    if (kind == 1) std::ignore = peer_.send_or_defer(session, message, holds, Overdraft::none);
    if (kind == 2)
      std::ignore = peer_.start_call(session, message, now_ + 2s, callback, &holds, Overdraft::none);
  }

  // Releases the event's message or withdrawals, once.
  void finish_event(Event& held_event) {
    const Event event = std::exchange(held_event, {});
    if (event.session && event.kind == Event::Kind::message)
      peer_.release_message(*event.session, event.message.channel, event.sequence, ReleasedBy::worker);
    if (!event.completions) return;
    for (const FailedCall& call : event.completions->failed_calls) {
      if (call.is_never_sent) peer_.finish_withdrawal(*event.session, call.id, now_);
    }
  }

  // Builds a well-formed frame, so that the input is spent on values and not on framing.
  template <std::size_t... Types>
  void write_frame(wire::FrameWriter& writer, std::index_sequence<Types...> /*types*/) {
    wire::Frame frame = reader_.choose_from({wire::Frame(std::in_place_index<Types>)...});
    std::visit(
        [&](auto& typed_frame) {
          typed_frame.visit_fields([&](auto&... fields) { (this->fill_field(fields), ...); });
          if constexpr (requires { typed_frame.parameters; }) typed_frame.parameters = parameters_;
          writer.write_frame(typed_frame);
        },
        frame);
  }

  template <typename Field>
  void fill_field(Field& field) {
    if constexpr (std::is_integral_v<Field>) {
      const auto value = reader_.read_integer<std::uint8_t>();
      field = value < 240 ? value : reader_.read_integer<Field>();
    } else if constexpr (requires { field.value; }) {
      fill_field(field.value);
    } else if constexpr (std::is_enum_v<Field>) {
      field = static_cast<Field>(reader_.read_integer<std::uint8_t>());
    } else if constexpr (std::is_same_v<Field, Identity>) {
      fill_field(field.incarnation);
      fill_field(field.nonce);
    } else if constexpr (std::is_same_v<Field, wire::ChannelPosition>) {
      if (!reader_.read_bool()) return;
      for (auto* value :
           {&field.received.value, &field.delivered.value, &field.partial_bytes, &field.credit_bytes})
        fill_field(*value);
    } else if constexpr (std::is_same_v<Field, wire::Bytes>) {
      static constexpr std::array<std::byte, 255> kZeros{};
      field = std::span(kZeros).first(reader_.read_integer<std::uint8_t>());
    } else if constexpr (!std::is_same_v<Field, std::string_view>) {
      for (auto& element : field) fill_field(element);
    }
  }

  test::InputReader reader_;
  flow::MemoryBudget send_budget_{kLimitBytes, kLimitBytes / 8};
  flow::MemoryBudget inbox_budget_{kLimitBytes, kLimitBytes / 8};
  const PeerSettings settings_{"daemon.2", reader_.read_bool(), 5s, 6s, 20s, &send_budget_, &inbox_budget_};
  Peer peer_{
      settings_, *this, reader_.choose_from({"daemon.1", "daemon.3", "admin.a#1", "zone.a#1"}), {{5}, 7}, 1};
  std::vector<Event> held_events_;
  ConnectionId connection_{2};
  TimePoint now_{1h};
  Incarnation incarnation_{5};
  const std::vector<std::byte> parameters_ = wire::encode_parameters(
      {"0.5.1", reader_.choose_from<Duration>({6s, 1ns, Duration::max()}), settings_.limits});
  std::array<std::byte, 4096> buffer_{};
};

}  // namespace
}  // namespace seqlink::session

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  seqlink::set_log_level(seqlink::LogLevel::off);
  seqlink::session::FuzzedHost(data, size).run_steps();
  return 0;
}
