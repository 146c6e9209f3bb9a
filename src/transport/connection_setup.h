// Turns one connected socket into a Connection, by resumption if a secret exists and by a certificate
// handshake otherwise. It never blocks, and has no timer. One thread at a time may use it.
//
// The steps with public-key operations are separate, so that the caller can order them and choose their
// thread.
#pragma once

#include "transport/connection.h"
#include "transport/handshake_admission.h"

namespace seqlink::transport {

struct EstablishedConnection {
  std::unique_ptr<Connection> connection;
  // On a resumed dial, only this peer can read the records, but it has not answered yet.
  std::string certificate_name;
  TimePoint started_at;
  std::vector<std::byte> first_frames;  // Accepted connections only: those of the records read so far.
};

class ConnectionSetup {
 public:
  enum class State {
    needs_input,     // Call receive_input when the socket is readable.
    needs_tls_step,  // Call run_tls_step.
    needs_refusal,   // The dialer's secret is unknown. Call refuse_secret.
    established,     // Call take_connection.
    answered,        // The input was a name or key query. Close the socket.
    queued,          // The acceptor has sent a queue notice. Continue as for needs_input.
    postponed,       // The acceptor has no slot. Close the socket, and dial again after get_retry_delay.
  };

  // A dialer passes the name that it expects; an acceptor passes an empty name.
  ConnectionSetup(std::shared_ptr<Authenticator> authenticator, FileDescriptor socket,
                  std::string dialed_name, TimePoint started_at);

  // The dialer's first step, once the socket is connected. An acceptor starts in needs_input.
  [[nodiscard]] State begin_dial();
  // After an error of these, the socket stays open until the destruction, and only discard_input may follow.
  // `is_joined` selects the answer to a name query.
  [[nodiscard]] Result<State> receive_input(bool is_joined = true);
  [[nodiscard]] Result<State> run_tls_step();
  void refuse_secret();
  // Answers a ClientHello instead of run_tls_step. Returns false if the dialer did not get `delay`. In either
  // case, close the socket.
  [[nodiscard]] bool send_retry_delay(Duration delay);
  // Tells the dialer that its ClientHello still waits for run_tls_step. Returns false if it did not get that.
  [[nodiscard]] bool send_queue_notice();
  [[nodiscard]] EstablishedConnection take_connection() { return std::move(result_); }

  // A close with unread input sends a reset, which can overtake a refusal. So while this returns true, the
  // caller keeps the socket open, and calls it again when the socket is readable.
  [[nodiscard]] bool discard_input();

  [[nodiscard]] const std::string& get_peer_name() const { return result_.certificate_name; }
  [[nodiscard]] bool has_received_input() const { return has_received_input_; }
  // For an acceptor, before its first TLS step. The dialer has not proved it. Empty for a client.
  [[nodiscard]] std::string find_claimed_name() const;
  [[nodiscard]] DialerRole find_claimed_role() const;
  [[nodiscard]] Duration get_retry_delay() const { return retry_delay_; }
  [[nodiscard]] bool has_sent_flight() const { return has_sent_flight_; }
  [[nodiscard]] bool is_resumed() const { return is_resumed_; }

 private:
  [[nodiscard]] std::string_view get_input_text() const {
    return {reinterpret_cast<const char*>(input_.data()), input_.size()};
  }
  [[nodiscard]] bool has_marker(std::string_view marker) const {
    return get_input_text().find(marker) != std::string_view::npos;
  }
  [[nodiscard]] Result<State> read_admission_answer();
  [[nodiscard]] Result<State> answer_name_query(bool is_joined, std::string_view key_lines);
  [[nodiscard]] Result<State> accept_request();
  [[nodiscard]] Result<State> accept_connection(Authenticator::Authentication authentication,
                                                wire::Bytes input);
  [[nodiscard]] Result<State> receive_first_records();
  [[nodiscard]] Result<void> send_flight(wire::Bytes bytes, int flags);
  void send_refusal(wire::Bytes bytes);

  const std::shared_ptr<Authenticator> authenticator_;
  const bool is_dialer_;
  FileDescriptor socket_;  // Moves into result_.connection.
  std::vector<std::byte> input_;
  std::optional<TlsHandshake> tls_;
  EstablishedConnection result_;
  Duration retry_delay_{};
  bool has_received_input_ = false;
  bool has_tls_input_ = false;
  bool has_queue_notice_ = false;
  bool has_sent_flight_ = false;
  bool has_sent_refusal_ = false;
  bool is_resumed_ = false;
};

}  // namespace seqlink::transport
