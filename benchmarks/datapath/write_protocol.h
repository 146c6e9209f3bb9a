// The writes, forwards and replies of one event loop, for the back ends that have only plain messages. A loop
// of the daemon uses only its own peers, so its threads share nothing. Not thread-safe.
#pragma once

#include "payloads.h"

namespace seqlink::datapath {

class WriteProtocol {
 public:
  WriteProtocol(const TrialContext& context, std::size_t connection_count)
      : context_(context), connection_count_(connection_count) {}
  virtual ~WriteProtocol() = default;

  // For the daemon's loop `thread_index`, once it has all its connections.
  void start_writes(std::uint32_t thread_index);
  void handle_payload(std::size_t connection_index, const Header& header, Bytes payload);

 protected:
  // `payload` stays valid until the process ends.
  virtual void send_payload(std::size_t connection_index, const Header& header, const Payload& payload) = 0;
  // Sends the payload of the running handle_payload.
  virtual void forward_payload(std::size_t connection_index, const Header& header) = 0;

 private:
  struct PendingWrite {
    std::size_t connection_index = 0;
    std::uint64_t client_tag = 0;
    int missing_reply_count = 2;
  };

  void send_write();
  void send_reply(std::size_t connection_index, MessageKind kind, std::uint64_t tag);
  void replicate_write(std::size_t connection_index, const Header& header);

  const TrialContext& context_;
  const std::size_t connection_count_;
  std::vector<PendingWrite> pending_writes_;  // The tag of a replica_write is an index.
  std::vector<std::size_t> free_indexes_;
};

// The peers of the daemon's loop `thread_index`, in the order of its connections.
[[nodiscard]] std::vector<std::uint32_t> list_thread_peers(const Options& options,
                                                           std::uint32_t thread_index);

}  // namespace seqlink::datapath
