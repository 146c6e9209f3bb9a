// An authenticated TCP connection, as a stream of records.
//
// One thread may send while another receives: the two directions share no mutable state.
//
// Records are built and opened in per-thread buffers. A connection holds memory of its own only while a
// record is partly sent or partly received.
//
// A record with only a wire::Idle does not make the socket readable, so the owner also reads on a timer.
#pragma once

#include <vector>

#include "common/file.h"
#include "common/result.h"
#include "common/tcp_sample.h"
#include "transport/authenticator.h"
#include "transport/read_size_policy.h"
#include "transport/record_codec.h"

namespace seqlink::transport {

class Connection {
 public:
  static constexpr std::size_t kMaxRecordsPerSend = 4;

  // The dialer's end, which can send at once. `request` is empty or a ResumeRequest, and leaves with the
  // first record.
  [[nodiscard]] static std::unique_ptr<Connection> create_dialed(FileDescriptor socket,
                                                                 Authenticator::Authentication authentication,
                                                                 wire::Bytes request);
  // The acceptor's end. Its AcceptorReply leaves with its first record. `input` was read from the socket
  // together with the handshake, and has at most kMaxRecordBytes.
  [[nodiscard]] static std::unique_ptr<Connection> create_accepted(
      FileDescriptor socket, Authenticator::Authentication authentication, wire::Bytes input);

  // Calls write_frames(wire::FrameWriter&), which must write a frame, and sends the result as one record.
  // What the socket does not take stays here. A write error is left for receive_records to report, so that
  // the frames that the peer sent before it closed are still read. Returns the record's size.
  template <typename WriteFrames>
  std::size_t send_record(WriteFrames&& write_frames) {
    return send_records([&](wire::FrameWriter& writer) {
      write_frames(writer);
      return false;
    });
  }

  // The same for up to kMaxRecordsPerSend records in one system call: write_frames writes one record in each
  // call, and returns whether another follows. Encryption starts after its last call. Returns the total size.
  template <typename WriteFrames>
  std::size_t send_records(WriteFrames&& write_frames) {
    const wire::MutableBytes buffer = get_send_buffer();
    std::array<std::size_t, kMaxRecordsPerSend> frame_sizes{};
    std::array<wire::OmittedFragment, kMaxRecordsPerSend> omitted_fragments;
    std::size_t record_count = 0;
    std::size_t size = 0;
    for (bool has_more = true; has_more && record_count < kMaxRecordsPerSend; ++record_count) {
      wire::FrameWriter writer(buffer.subspan(size + kRecordHeaderBytes, wire::kMaxRecordFrameBytes),
                               &omitted_fragments[record_count]);
      has_more = write_frames(writer);
      frame_sizes[record_count] = writer.get_written_bytes().size();
      size += frame_sizes[record_count] + sender_.get_overhead_bytes(record_count);
    }
    for (std::size_t index = 0, offset = 0; index < record_count; ++index)
      offset +=
          sender_.seal_record(buffer.subspan(offset), frame_sizes[index], omitted_fragments[index]).size();
    send_or_queue_bytes(buffer.first(size));
    return size;
  }

  [[nodiscard]] bool has_unsent_bytes() const { return !unsent_.empty() && has_sent_record_; }
  void send_unsent_bytes();

  // Reads the socket once, and calls handle_frames(wire::Bytes) for each whole record until it returns false.
  // After an error or a false, the connection must be closed.
  // Errors: io_error, protocol_error, permission_denied (either certificate is not trusted), and unavailable:
  // a secret is gone, and a new dial, which uses certificates, needs no backoff.
  template <typename HandleFrames>
  [[nodiscard]] Result<void> receive_records(std::size_t max_frame_size, HandleFrames&& handle_frames) {
    return receive_records(
        max_frame_size, ReadSize::two_records, [] { return wire::FragmentPlacement(); },
        [&](const OpenedRecord& record) { return handle_frames(record.frames); });
  }

  // The same with handle_record(const OpenedRecord&). A large record is opened with predict_placement().
  template <typename PredictPlacement, typename HandleRecord>
  [[nodiscard]] Result<void> receive_records(std::size_t max_frame_size, ReadSize read_size,
                                             PredictPlacement&& predict_placement,
                                             HandleRecord&& handle_record) {
    auto input = receive_bytes(read_size);
    SEQLINK_RETURN_IF_ERROR(input);
    if (!receiver_) SEQLINK_RETURN_IF_ERROR(receive_reply(*input));
    while (receiver_ && !input->empty()) {
      const auto record_size = receiver_->get_record_size(*input, max_frame_size);
      SEQLINK_RETURN_IF_ERROR(record_size);
      if (*record_size == 0 || *record_size > input->size()) break;
      if (*record_size >= kMinFullRecordBytes) full_record_bytes_ = static_cast<std::uint32_t>(*record_size);
      const bool is_large = *record_size > wire::kMinUncopiedFragmentBytes;
      const auto record = receiver_->open_record(input->first(*record_size),
                                                 is_large ? predict_placement() : wire::FragmentPlacement());
      SEQLINK_RETURN_IF_ERROR(record);
      if (!handle_record(*record)) return {};
      *input = input->subspan(*record_size);
    }
    partial_record_ = std::vector<std::byte>(input->begin(), input->end());
    if (receiver_) update_readable_threshold(max_frame_size);
    return {};
  }

  [[nodiscard]] std::size_t get_partial_record_size() const { return partial_record_.size(); }
  [[nodiscard]] const std::vector<CertificateInfo>& get_peer_chain() const {
    return registration_->get_peer_chain();
  }
  [[nodiscard]] int get_socket() const { return socket_.get(); }
  // These two belong to the sending direction. Their offsets count the bytes that the socket has taken from
  // this object.
  [[nodiscard]] std::uint64_t get_written_bytes() const { return written_bytes_; }
  [[nodiscard]] TcpSample sample_tcp() const;
  // These three are for ClosingConnections. No record is sent or received afterwards.
  // Sends what the socket takes of the unsent bytes, and a FIN after the last one.
  void send_end_of_stream();
  // Returns true once the peer has closed its end, or the connection has failed.
  [[nodiscard]] bool discard_input();
  [[nodiscard]] std::size_t count_undelivered_bytes() const;

  // Only the destructor may follow.
  void close_socket();

 private:
  static constexpr std::size_t kMinFullRecordBytes = kMaxRecordBytes - 512;

  Connection(FileDescriptor socket, std::unique_ptr<Authenticator::Registration> registration,
             const Secret& send_secret, wire::Bytes preamble);

  [[nodiscard]] static wire::MutableBytes get_send_buffer();
  [[nodiscard]] std::size_t send_bytes(wire::Bytes bytes);
  void send_or_queue_bytes(wire::Bytes bytes);
  // Returns the partial record followed by the new bytes.
  [[nodiscard]] Result<wire::MutableBytes> receive_bytes(ReadSize read_size);
  // Once `input` starts with a whole AcceptorReply, removes it and creates receiver_.
  [[nodiscard]] Result<void> receive_reply(wire::MutableBytes& input);
  void update_readable_threshold(std::size_t max_frame_size);

  FileDescriptor socket_;
  FileDescriptor early_close_socket_;                  // See exit_order.h.
  std::uint8_t readable_threshold_bytes_ = 1;          // Above 1, an idle record wakes no reader.
  bool has_sent_record_ = false;                       // Until then, unsent_ holds the request or the reply.
  std::uint32_t full_record_bytes_ = kMaxRecordBytes;  // The size of the last full record that was received.
  std::unique_ptr<Authenticator::Registration> registration_;  // Destroyed before socket_.
  std::uint64_t written_bytes_ = 0;
  std::vector<std::byte> unsent_;
  std::vector<std::byte> partial_record_;
  RecordCodec sender_;
  std::optional<RecordCodec> receiver_;
  std::optional<Secret> reply_secret_;  // Set exactly while receiver_ is not.
  [[maybe_unused, no_unique_address]] SecretMoveGuard move_guard_;
};

}  // namespace seqlink::transport
