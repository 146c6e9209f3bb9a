#include "transport/connection_setup.h"

#include <openssl/ssl.h>
#include <sys/socket.h>

#include <algorithm>

#include "transport/name_query.h"

namespace seqlink::transport {
namespace {

// No TLS record starts with its first byte.
struct RetryAnswer {
  static constexpr std::array<char, 8> kMagic{'s', 'e', 'q', 'r', 'e', 't', 'r', 'y'};

  std::array<char, 8> magic = kMagic;
  std::uint32_t delay_ms = 0;
};
static_assert(sizeof(RetryAnswer) == 12);

constexpr std::string_view kQueueNotice = "seqqueue";
static_assert(kQueueNotice.front() == RetryAnswer::kMagic.front());

// Whether `input` is a proper prefix of a TLS record header, or of a handshake record.
bool is_partial_tls_record(wire::Bytes input) {
  if (input.size() < SSL3_RT_HEADER_LENGTH) return true;
  const auto size = std::to_integer<std::size_t>(input[3]) << 8U | std::to_integer<std::size_t>(input[4]);
  return input[0] == std::byte{SSL3_RT_HANDSHAKE} && size <= SSL3_RT_MAX_PLAIN_LENGTH &&
         input.size() < SSL3_RT_HEADER_LENGTH + size;
}

}  // namespace

ConnectionSetup::ConnectionSetup(std::shared_ptr<Authenticator> authenticator, FileDescriptor socket,
                                 std::string dialed_name, TimePoint started_at)
    : authenticator_(std::move(authenticator)),
      is_dialer_(!dialed_name.empty()),
      socket_(std::move(socket)),
      result_{.certificate_name = std::move(dialed_name), .started_at = started_at} {}

ConnectionSetup::State ConnectionSetup::begin_dial() {
  const SecretScope secret_scope;
  ResumeRequest request;
  auto authentication = authenticator_->create_request(socket_.get(), result_.certificate_name, request);
  if (!authentication) return State::needs_tls_step;
  is_resumed_ = true;
  result_.connection =
      Connection::create_dialed(std::move(socket_), std::move(*authentication), get_object_bytes(request));
  return State::established;
}

Result<ConnectionSetup::State> ConnectionSetup::receive_input(bool is_joined) {
  if (result_.connection) return receive_first_records();
  std::array<std::byte, 16 << 10> buffer;
  const ssize_t size = ::recv(socket_.get(), buffer.data(), buffer.size(), 0);
  if (size == 0) return make_error(ErrorCode::io_error, "the peer closed the connection in its handshake");
  if (size < 0 && errno == EAGAIN) return State::needs_input;
  if (size < 0) return make_system_error("receive a handshake");
  has_received_input_ = true;
  input_.insert(input_.end(), buffer.begin(), buffer.begin() + size);
  const std::string_view text = get_input_text();
  if (is_dialer_ && !has_tls_input_ && text.front() == RetryAnswer::kMagic.front())
    return read_admission_answer();
  has_tls_input_ = tls_.has_value();
  if (tls_) return State::needs_tls_step;
  if (text == kNameQuery) return answer_name_query(is_joined, {});
  if (text.starts_with(kKeyQueryPrefix) && text.size() <= kMaxKeyQueryBytes) {
    if (!text.ends_with('\n')) return State::needs_input;
    return answer_name_query(is_joined,
                             encode_key_lines(authenticator_->get_tls_context()->get_verified_chain()));
  }
  // No TLS record starts with the first byte of a request.
  if (input_.front() != static_cast<std::byte>(ResumeRequest::kMagic.front()))
    return is_partial_tls_record(input_) ? State::needs_input : State::needs_tls_step;
  return input_.size() < sizeof(ResumeRequest) ? State::needs_input : accept_request();
}

std::string ConnectionSetup::find_claimed_name() const {
  const std::string_view hello = get_input_text();
  const std::size_t offset = hello.find(kServerMarker, 1);
  if (offset == std::string_view::npos) return {};
  // An ALPN entry follows its size.
  const std::string_view entry = hello.substr(offset, static_cast<unsigned char>(hello[offset - 1]));
  return std::string(entry.substr(std::min(entry.size(), kServerMarker.size())));
}

DialerRole ConnectionSetup::find_claimed_role() const {
  if (has_marker(kServerMarker)) return DialerRole::server;
  return has_marker(kDaemonMarker) ? DialerRole::daemon : DialerRole::client;
}

bool ConnectionSetup::send_retry_delay(Duration delay) {
  const RetryAnswer answer{
      .delay_ms = static_cast<std::uint32_t>(std::chrono::ceil<std::chrono::milliseconds>(delay).count())};
  // The answer shares a packet with the close.
  return send_flight(get_object_bytes(answer), MSG_MORE).has_value();
}

bool ConnectionSetup::send_queue_notice() {
  return ::send(socket_.get(), kQueueNotice.data(), kQueueNotice.size(), MSG_NOSIGNAL) ==
         std::ssize(kQueueNotice);
}

Result<ConnectionSetup::State> ConnectionSetup::read_admission_answer() {
  if (get_input_text().starts_with(kQueueNotice) && !std::exchange(has_queue_notice_, true)) {
    input_.erase(input_.begin(), input_.begin() + std::ssize(kQueueNotice));
    has_tls_input_ = !input_.empty();
    return has_tls_input_ ? State::needs_tls_step : State::queued;
  }
  RetryAnswer answer;
  if (input_.size() < sizeof(answer)) return State::needs_input;
  std::memcpy(&answer, input_.data(), sizeof(answer));
  if (answer.magic != RetryAnswer::kMagic)
    return make_error(ErrorCode::protocol_error, "the first bytes are neither TLS nor a retry delay");
  retry_delay_ = std::chrono::milliseconds(answer.delay_ms);
  return State::postponed;
}

Result<ConnectionSetup::State> ConnectionSetup::answer_name_query(bool is_joined,
                                                                  std::string_view key_lines) {
  const std::string answer = make_name_answer(authenticator_->get_name(), is_joined).append(key_lines);
  // The answer shares a packet with the close.
  return send_flight(std::as_bytes(std::span(answer)), MSG_MORE).map([] { return State::answered; });
}

Result<ConnectionSetup::State> ConnectionSetup::accept_request() {
  const SecretScope secret_scope;
  ResumeRequest request;
  std::memcpy(&request, input_.data(), sizeof(request));
  if (request.magic != ResumeRequest::kMagic)
    return make_error(ErrorCode::protocol_error, "the first bytes are neither TLS nor a resumption request");
  auto authentication = authenticator_->accept_request(socket_.get(), request);
  if (!authentication && authentication.error().code == ErrorCode::unavailable) return State::needs_refusal;
  SEQLINK_RETURN_IF_ERROR(authentication);
  is_resumed_ = true;
  return accept_connection(std::move(*authentication), std::span(input_).subspan(sizeof(request)));
}

Result<ConnectionSetup::State> ConnectionSetup::run_tls_step() {
  const SecretScope secret_scope;
  if (!tls_) tls_.emplace(authenticator_->get_tls_context(), result_.certificate_name);
  std::vector<std::byte> output;
  auto tls_result = tls_->process_input(input_, output);
  if (!tls_result) send_refusal(output);
  SEQLINK_RETURN_IF_ERROR(tls_result);
  if (!*tls_result) return send_flight(output, 0).map([] { return State::needs_input; });

  tls_.reset();
  if (is_dialer_ && !input_.empty())
    return make_error(ErrorCode::protocol_error, "the acceptor sent bytes before the first record");
  auto authentication =
      authenticator_->add_tls_result(socket_.get(), std::move(**tls_result), result_.started_at);
  if (!authentication && !is_dialer_) send_refusal(get_object_bytes(ReplyStatus::certificate_revoked));
  SEQLINK_RETURN_IF_ERROR(authentication);
  if (!is_dialer_) return accept_connection(std::move(*authentication), input_);
  // The kernel holds the last flight back for up to 200 ms, so that it shares a packet with the first record.
  SEQLINK_RETURN_IF_ERROR(send_flight(output, MSG_MORE));
  result_.connection = Connection::create_dialed(std::move(socket_), std::move(*authentication), {});
  return State::established;
}

Result<ConnectionSetup::State> ConnectionSetup::accept_connection(
    Authenticator::Authentication authentication, wire::Bytes input) {
  result_.certificate_name = authentication.registration->get_peer_name();
  result_.connection = Connection::create_accepted(std::move(socket_), std::move(authentication), input);
  return receive_first_records();
}

Result<ConnectionSetup::State> ConnectionSetup::receive_first_records() {
  std::vector<std::byte>& first_frames = result_.first_frames;
  SEQLINK_RETURN_IF_ERROR(
      result_.connection->receive_records(wire::kMaxRecordFrameBytes, [&](wire::Bytes frames) {
        first_frames.insert(first_frames.end(), frames.begin(), frames.end());
        return true;
      }));
  return first_frames.empty() ? State::needs_input : State::established;
}

Result<void> ConnectionSetup::send_flight(wire::Bytes bytes, int flags) {
  if (bytes.empty()) return {};
  // The socket's buffer is empty and larger than a flight, unless the kernel is out of TCP memory.
  const ssize_t size = ::send(socket_.get(), bytes.data(), bytes.size(), flags | MSG_NOSIGNAL);
  if (size != std::ssize(bytes)) return make_system_error("send a handshake", size < 0 ? errno : ENOBUFS);
  has_sent_flight_ = true;
  return {};
}

void ConnectionSetup::refuse_secret() { send_refusal(get_object_bytes(ReplyStatus::unknown_secret)); }

void ConnectionSetup::send_refusal(wire::Bytes bytes) {
  has_sent_refusal_ =
      !bytes.empty() && send_flight(bytes, MSG_MORE) && ::shutdown(socket_.get(), SHUT_WR) == 0;
  tls_.reset();
}

bool ConnectionSetup::discard_input() {
  if (!has_sent_refusal_) return false;
  std::array<std::byte, 16 << 10> buffer;
  const ssize_t size = ::recv(socket_.get(), buffer.data(), buffer.size(), 0);
  return size > 0 || (size < 0 && errno == EAGAIN);
}

}  // namespace seqlink::transport
