// A TCP connection after its TLS handshake, as a stream of records. Not thread-safe.
//
// Records are built and opened in per-thread buffers. A connection holds memory of its own only while a
// record is partly sent or partly received.
//
// A record with only a wire::Idle does not make the socket readable, so the owner also reads on a timer.
#pragma once

#include <vector>

#include "common/file.h"
#include "common/result.h"
#include "transport/record_codec.h"

namespace seqlink::transport {

struct ConnectionKeys {
  Security security = Security::encrypted;
  TrafficSecret send_secret{};
  TrafficSecret receive_secret{};
};

class Connection {
 public:
  Connection(FileDescriptor socket, const ConnectionKeys& keys);

  // Calls write_frames(wire::FrameWriter&), which must write a frame, and sends the result as one record.
  // What the socket does not take stays here. A write error is left for receive_records to report, so that
  // the frames that the peer sent before it closed are still read. Returns the record's size.
  template <typename WriteFrames>
  std::size_t send_record(WriteFrames&& write_frames) {
    const wire::MutableBytes buffer = get_send_buffer();
    wire::FrameWriter writer(buffer.subspan(kRecordHeaderBytes, wire::kMaxRecordFrameBytes));
    write_frames(writer);
    const wire::Bytes record = sender_.seal_record(buffer, writer.get_written_bytes().size());
    const std::size_t sent_size = has_unsent_bytes() ? 0 : send_bytes(record);
    unsent_.insert(unsent_.end(), record.begin() + static_cast<std::ptrdiff_t>(sent_size), record.end());
    return record.size();
  }

  [[nodiscard]] bool has_unsent_bytes() const { return !unsent_.empty(); }
  void send_unsent_bytes();

  // Reads the socket once, and calls handle_frames(wire::Bytes) for each whole record until it returns false.
  // After an error or a false, the connection must be closed.
  template <typename HandleFrames>
  [[nodiscard]] Result<void> receive_records(std::size_t max_frame_size, HandleFrames&& handle_frames) {
    auto input = receive_bytes();
    SEQLINK_RETURN_IF_ERROR(input);
    while (!input->empty()) {
      const auto record_size = receiver_.get_record_size(*input, max_frame_size);
      SEQLINK_RETURN_IF_ERROR(record_size);
      if (*record_size == 0 || *record_size > input->size()) break;
      const auto frames = receiver_.open_record(input->first(*record_size));
      SEQLINK_RETURN_IF_ERROR(frames);
      if (!handle_frames(*frames)) return {};
      *input = input->subspan(*record_size);
    }
    partial_record_ = std::vector<std::byte>(input->begin(), input->end());
    update_readable_threshold(max_frame_size);
    return {};
  }

  [[nodiscard]] bool has_partial_record() const { return !partial_record_.empty(); }
  [[nodiscard]] int get_socket() const { return socket_.get(); }
  void close_socket();

 private:
  [[nodiscard]] static wire::MutableBytes get_send_buffer();
  [[nodiscard]] std::size_t send_bytes(wire::Bytes bytes);
  // Returns the partial record followed by the new bytes.
  [[nodiscard]] Result<wire::MutableBytes> receive_bytes();
  void update_readable_threshold(std::size_t max_frame_size);

  FileDescriptor socket_;
  bool is_idle_record_ignored_ = false;
  std::vector<std::byte> unsent_;
  std::vector<std::byte> partial_record_;
  RecordCodec sender_;
  RecordCodec receiver_;
};

}  // namespace seqlink::transport
