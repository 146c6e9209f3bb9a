// Streams a backup of the live store to administrators. Owned by the node's thread.
//
// The client first obtains a read index from the leader, and then names it to any monitor. A store is a
// prefix of one history's committed log. So a snapshot that has reached that version, and that contains the
// last write before it, holds every write that was confirmed before the read index. The transfer needs no
// leader after that.
//
// Invariants: all chunks of a transfer come from one snapshot, and none follows an error. The last one is
// sent only if the records match the snapshot's digest. Every request gets one response.
#pragma once

#include <map>

#include "monitor/state/access_policy.h"
#include "monitor/sync/sync_provider.h"

namespace seqlink::monitor {

class BackupService {
 public:
  static constexpr std::size_t kMaxTransferCount = 4;

  BackupService(const SyncConfig& config, Volume& volume, Environment& environment, SyncProviderHost& host)
      : config_(config), volume_(volume), environment_(environment), host_(host) {}

  // Precondition: the client is an administrator. A monitor without a leader may have missed that client's
  // revocation, so it starts no transfer.
  void handle_request(const std::string& client_name, const ClientKeys& client_keys,
                      const client::proto::Request& request, bool has_leader);
  // Ends the transfers whose client is idle or gone, and all of them if this monitor may no longer provide.
  void expire_transfers();

 private:
  class Source;

  struct Transfer {
    std::shared_ptr<Source> source;   // Owned by Lane::provide.
    std::uint64_t started_count = 0;  // Chunks whose read has been submitted.
    std::uint64_t sent_count = 0;
    TimePoint last_request_time;
  };
  using TransferKey = std::pair<std::string, std::uint64_t>;  // The client's session, and its transfer_id.

  [[nodiscard]] Result<void> start_transfer(const TransferKey& key, const ClientKeys& client_keys,
                                            bool has_leader);
  [[nodiscard]] Result<void> start_chunk(const TransferKey& key, const client::proto::Request& request);
  void finish_chunk(const TransferKey& key, const client::proto::Request& request,
                    Result<client::proto::BackupChunk> chunk);
  void end_transfer(const TransferKey& key, std::string_view reason);
  void send_error(const std::string& client_name, const client::proto::Request& request, const Error& error);

  SyncConfig config_;
  Volume& volume_;
  Environment& environment_;
  SyncProviderHost& host_;
  std::map<TransferKey, Transfer> transfers_;
};

}  // namespace seqlink::monitor
