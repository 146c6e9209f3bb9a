// Serves copies of the live store to other monitors. Owned by the node's thread.
//
// Invariant (P5): every request is checked against SyncProviderHost::get_refusal_reason, and every chunk of a
// transfer comes from the one snapshot that its manifest describes.
#pragma once

#include <deque>
#include <map>

#include "monitor/peer_protocol.h"
#include "monitor/storage/volume.h"
#include "monitor/sync/record_stream.h"

namespace seqlink::monitor {

class SyncProviderHost {
 public:
  virtual ~SyncProviderHost() = default;

  // Returns nothing only if the store is complete and this monitor is not copying or syncing.
  [[nodiscard]] virtual std::optional<std::string> get_refusal_reason() const = 0;
  virtual void handle_transfer_read_error(const Error& error) = 0;
};

class SyncProvider {
 public:
  SyncProvider(const SyncConfig& config, std::string cluster_id, Volume& volume, Environment& environment,
               SyncProviderHost& host)
      : config_(config),
        cluster_id_(std::move(cluster_id)),
        volume_(volume),
        environment_(environment),
        host_(host) {}

  void handle_request(const std::string& requester, const proto::SyncRequest& request);
  void handle_release(const std::string& requester, const proto::SyncEnd& end);
  // Voids the transfers that are idle, and all of them if this monitor may no longer provide.
  void review_transfers();

  // The monitors that are copying the store.
  [[nodiscard]] std::vector<std::string> list_requesters() const;
  [[nodiscard]] std::uint64_t get_sent_bytes() const { return sent_bytes_; }

 private:
  struct Transfer {
    std::uint64_t id = 0;
    std::shared_ptr<ChunkReader> reader;  // Owned by Lane::provide.
    std::uint64_t started_count = 0;      // Chunks whose read has been submitted.
    std::uint64_t acknowledged_count = 0;
    std::deque<Message> sent_chunks;  // From acknowledged_count on, kept for a retransmission.
    TimePoint last_request_time;
  };

  void start_transfer(const std::string& requester, const proto::SyncRequest& request);
  void send_next_chunk(const std::string& requester, Transfer& transfer);
  void release_transfer(const std::string& requester);
  void refuse_transfer(const std::string& requester, std::uint64_t transfer_id, const std::string& reason);
  [[nodiscard]] Transfer* find_transfer(const std::string& requester, std::uint64_t transfer_id);

  SyncConfig config_;
  std::string cluster_id_;
  Volume& volume_;
  Environment& environment_;
  SyncProviderHost& host_;
  std::map<std::string, Transfer> transfers_;  // By requester.
  std::uint64_t sent_bytes_ = 0;
};

}  // namespace seqlink::monitor
