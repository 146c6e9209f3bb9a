// Copies a peer's store into a staging database. Owned by the node's thread.
//
// Invariant (P5): it never writes to the live store, and hands over only a staging store that is durable, is
// at or above minimum_index, belongs to the requested history, and has the digest of its manifest.
#pragma once

#include <deque>
#include <map>

#include "monitor/peer_protocol.h"
#include "monitor/storage/volume.h"
#include "monitor/sync/record_stream.h"

namespace seqlink::monitor {

struct SyncedStore {
  NumberedDatabase staging;
  StoreState state;
};

struct SyncProgress {
  std::string provider;  // Empty between attempts.
  LoadProgress copied;
  std::optional<StoreState> manifest;
  std::string last_error;
};

class SyncRequester {
 public:
  // Receives nothing if every provider failed.
  using Completion = std::function<void(std::optional<SyncedStore>)>;

  SyncRequester(const SyncConfig& config, std::string cluster_id, Volume& volume, Environment& environment,
                Completion complete)
      : config_(config),
        cluster_id_(std::move(cluster_id)),
        volume_(volume),
        environment_(environment),
        complete_(std::move(complete)) {}

  // Tries each of `providers` once, in order. Precondition: the previous sync has completed.
  void start_sync(std::deque<std::string> providers, consensus::SyncRequest request);

  void handle_manifest(const std::string& provider, const proto::SyncManifest& manifest);
  void handle_chunk(const std::string& provider, SyncChunk chunk);
  void handle_refusal(const std::string& provider, const proto::SyncEnd& end);
  // Call for each announcement of a peer that can provide its store.
  void handle_provider_announcement(const std::string& provider);
  void handle_session_reset(const std::string& provider);
  void handle_tick();

  [[nodiscard]] SyncProgress get_progress() const;

 private:
  struct Staging;  // Owned by Lane::stage.

  struct Attempt {
    std::uint64_t id = 0;
    std::string provider;
    TimePoint start_time;
    TimePoint last_request_time;
    Duration active_time{};  // From start_time to the last chunk.
    Duration silence{};      // Since the last chunk, without the time for which the provider is not to blame.
    TimePoint alternative_contact_time;  // The last announcement of another provider.
    std::optional<StoreState> manifest;
    std::shared_ptr<Staging> staging;
    // written_count <= received_count <= requested_count, in chunks.
    std::uint64_t requested_count = 0;
    std::uint64_t received_count = 0;
    std::uint64_t written_count = 0;
    LoadProgress copied;
    std::map<std::uint64_t, SyncChunk> early_chunks;  // Those that overtook an earlier one.
    bool has_last_chunk = false;
  };

  void start_attempt();
  [[nodiscard]] Duration get_progress_timeout() const;
  void send_request(bool needs_retransmission = false);
  void request_chunks();
  void stage_chunk(const SyncChunk& chunk);
  void verify_staging();
  void handle_staging_error(const Error& error);
  void abandon_attempt(const std::string& reason);
  [[nodiscard]] bool is_current(std::uint64_t id) const { return attempt_ && attempt_->id == id; }
  [[nodiscard]] bool is_receiving(const std::string& provider, std::uint64_t id) const {
    return is_current(id) && attempt_->provider == provider && !attempt_->has_last_chunk;
  }

  SyncConfig config_;
  std::string cluster_id_;
  Volume& volume_;
  Environment& environment_;
  Completion complete_;

  bool is_active_ = false;
  std::deque<std::string> providers_;
  consensus::SyncRequest request_;
  std::optional<Attempt> attempt_;
  TimePoint next_attempt_time_;
  TimePoint last_tick_time_;
  Duration progress_timeout_ = config_.progress_timeout;  // Doubles when a chunk arrives after its timeout.
  std::deque<std::uint64_t> timed_out_ids_;               // Of the latest attempts.
  std::string last_error_;
};

}  // namespace seqlink::monitor
