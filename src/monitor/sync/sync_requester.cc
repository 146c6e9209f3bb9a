#include "monitor/sync/sync_requester.h"

#include <fmt/core.h>

#include "common/assert.h"
#include "common/result.h"

namespace seqlink::monitor {
namespace {

// A request also keeps the provider's snapshot pinned, so one is sent at least this often.
constexpr Duration kRequestInterval = std::chrono::seconds(1);
constexpr Duration kMaxAnnouncementAge = std::chrono::seconds(1);
constexpr std::size_t kMaxTimedOutIdCount = 64;
constexpr std::uint64_t kRequestsPerWindow = 16;

}  // namespace

struct SyncRequester::Staging {
  std::uint64_t required_bytes = 0;  // Of free space. Set before the first chunk.
  std::optional<DatabaseId> id;
  // After an error, every later step returns that error.
  Result<std::optional<StoreLoader>> loader;

  Result<LoadProgress> add_chunk(Volume& volume, std::string_view records) {
    SEQLINK_RETURN_IF_ERROR(loader);
    Result<LoadProgress> result =
        create_loader(volume).and_then([&] { return (*loader)->add_chunk(records); });
    if (!result) loader = tl::make_unexpected(result.error());
    return result;
  }

  Result<void> create_loader(Volume& volume) {
    if (id) return {};
    // A full disk would also fail the next write of the log.
    if (const auto available_bytes = volume.get_available_bytes();
        available_bytes.value_or(UINT64_MAX) < required_bytes) {
      return make_error(
          ErrorCode::io_error,
          fmt::format("the copy needs {} MiB, and the disk has {} MiB free; enlarge it, or start "
                      "this monitor on an empty data directory",
                      required_bytes >> 20, *available_bytes >> 20));
    }
    return volume.create_staging_store().map([&](const NumberedDatabase& staging) {
      id = staging.id;
      loader->emplace(staging.database);
    });
  }

  Result<NumberedDatabase> finish_loading(const StoreState& expected) {
    SEQLINK_RETURN_IF_ERROR(loader);
    auto database = (*loader)->finish_loading(expected);
    loader->reset();
    SEQLINK_RETURN_IF_ERROR(database);
    return NumberedDatabase{*id, std::move(*database)};
  }

  Result<void> discard(Volume& volume) {
    if (loader) loader->reset();
    return id ? volume.remove_staging_store(*id) : Result<void>{};
  }
};

void SyncRequester::start_sync(std::deque<std::string> providers, consensus::SyncRequest request) {
  SEQLINK_ASSERT(!is_active_);
  is_active_ = true;
  providers_ = std::move(providers);
  request_ = std::move(request);
}

void SyncRequester::handle_tick() {
  const TimePoint now = environment_.get_time();
  const Duration gap = now - std::exchange(last_tick_time_, now);
  if (!is_active_) return;
  if (!attempt_) return start_attempt();
  if (attempt_->has_last_chunk) return;
  // Neither a pause of this process nor its own slow disk is the provider's silence.
  const bool is_waiting = !attempt_->manifest || attempt_->received_count < attempt_->requested_count;
  const bool is_paused = gap > config_.progress_timeout / 2;
  // While no other provider is heard either, the fault is probably this monitor's link, and the transfer can
  // resume.
  const Duration isolation_time = now - attempt_->alternative_contact_time;
  const bool may_resume = attempt_->received_count > 0 && isolation_time > kMaxAnnouncementAge &&
                          now - attempt_->start_time - attempt_->active_time < config_.idle_timeout;
  if (is_waiting && !is_paused && !may_resume) attempt_->silence += gap;
  if (attempt_->silence >= get_progress_timeout()) {
    timed_out_ids_.push_back(attempt_->id);
    if (timed_out_ids_.size() > kMaxTimedOutIdCount) timed_out_ids_.pop_front();
    return abandon_attempt("no progress within progress_timeout");
  }
  if (!attempt_->manifest) return;
  request_chunks();
  if (now - attempt_->last_request_time >= kRequestInterval) send_request();
}

// Another provider must repeat the whole copy, so a silent one gets as long as the copy has taken so far.
Duration SyncRequester::get_progress_timeout() const {
  return std::max(progress_timeout_, std::min(attempt_->active_time, config_.idle_timeout));
}

void SyncRequester::start_attempt() {
  const TimePoint now = environment_.get_time();
  if (providers_.empty()) {
    is_active_ = false;
    return complete_(std::nullopt);
  }
  if (now < next_attempt_time_) return;
  attempt_ = Attempt{.id = environment_.draw_random(),
                     .provider = providers_.front(),
                     .start_time = now,
                     .alternative_contact_time = now,
                     .staging = std::make_shared<Staging>()};
  providers_.pop_front();
  send_request();
}

void SyncRequester::send_request(bool needs_retransmission) {
  attempt_->last_request_time = environment_.get_time();
  proto::SyncRequest request;
  request.set_transfer_id(attempt_->id);
  request.set_minimum_index(request_.minimum_index.value);
  request.set_chunk_limit(attempt_->requested_count);
  request.set_received_count(attempt_->received_count);
  request.set_needs_retransmission(needs_retransmission);
  environment_.send_to_monitor(attempt_->provider,
                               make_peer_message(cluster_id_, PeerMessageKind::sync_request, request));
}

void SyncRequester::request_chunks() {
  std::uint64_t limit = attempt_->written_count + config_.window_chunks;
  if (config_.max_bytes_per_second > 0) {
    const std::chrono::duration<double> elapsed = environment_.get_time() - attempt_->start_time;
    const double allowed_bytes = elapsed.count() * static_cast<double>(config_.max_bytes_per_second);
    limit = std::min(limit, 1 + static_cast<std::uint64_t>(allowed_bytes) / config_.chunk_bytes);
  }
  if (limit <= attempt_->requested_count || attempt_->has_last_chunk) return;
  // While enough chunks are on their way, one request covers several.
  const std::uint64_t step = config_.window_chunks / kRequestsPerWindow;
  if (limit < attempt_->requested_count + step && attempt_->written_count + step < attempt_->requested_count)
    return;
  attempt_->requested_count = limit;
  send_request();
}

void SyncRequester::handle_manifest(const std::string& provider, const proto::SyncManifest& manifest) {
  if (!is_receiving(provider, manifest.transfer_id()) || attempt_->manifest) return;
  const StoreState state = decode_store_state(manifest.state());
  if (manifest.cluster_id() != cluster_id_) {
    return abandon_attempt(
        fmt::format("its cluster_id is {}, expected {}", manifest.cluster_id(), cluster_id_));
  }
  if (state.applied.index < request_.minimum_index) {
    return abandon_attempt(fmt::format("its applied_index {} is below minimum_index {}",
                                       state.applied.index.value, request_.minimum_index.value));
  }
  if (!request_.accepts_store(consensus::get_monitor_id(provider), state.applied, state.log_id)) {
    return abandon_attempt(
        fmt::format("its store, at term {} index {}, may be outside the history of term {}",
                    state.applied.term.value, state.applied.index.value, request_.term.value));
  }
  attempt_->manifest = state;
  attempt_->staging->required_bytes = state.estimate_file_bytes() + config_.reserved_bytes;
  attempt_->silence = {};
  environment_.write_log(LogLevel::info, fmt::format("sync: copying {} keys ({} bytes) at index {} from {}",
                                                     state.digest.key_count, state.digest.byte_count,
                                                     state.applied.index.value, provider));
  request_chunks();
}

void SyncRequester::handle_chunk(const std::string& provider, SyncChunk chunk) {
  if (std::erase(timed_out_ids_, chunk.transfer_id) > 0) {
    progress_timeout_ = std::min(2 * progress_timeout_, config_.idle_timeout);
  }
  // The chunks of an earlier transfer delay this one, and show as well that the link carries data.
  if (attempt_) attempt_->silence = {};
  if (!is_receiving(provider, chunk.transfer_id)) return;
  if (chunk.number < attempt_->received_count || chunk.number >= attempt_->requested_count) return;
  attempt_->active_time = environment_.get_time() - attempt_->start_time;
  const std::uint64_t number = chunk.number;
  attempt_->early_chunks.emplace(number, std::move(chunk));
  while (auto next = attempt_->early_chunks.extract(attempt_->received_count)) {
    ++attempt_->received_count;
    stage_chunk(next.mapped());
    if (next.mapped().is_last) return verify_staging();
  }
}

void SyncRequester::stage_chunk(const SyncChunk& chunk) {
  environment_.run_task(
      Lane::stage,
      [staging = attempt_->staging, &volume = volume_, records = chunk.records] {
        return staging->add_chunk(volume, records.get_text());
      },
      [this, id = attempt_->id](const Result<LoadProgress>& result) {
        if (!is_current(id)) return;
        if (!result) return handle_staging_error(result.error());
        ++attempt_->written_count;
        attempt_->copied = *result;
        request_chunks();
      });
}

void SyncRequester::verify_staging() {
  attempt_->has_last_chunk = true;
  environment_.write_log(LogLevel::info, "sync: received the last chunk; verifying the staging store");
  environment_.run_task(
      Lane::stage,
      [staging = attempt_->staging, expected = *attempt_->manifest] {
        return staging->finish_loading(expected);
      },
      [this, id = attempt_->id](Result<NumberedDatabase> staging) {
        if (!is_current(id)) return;
        if (!staging) return handle_staging_error(staging.error());
        const Attempt attempt = *std::exchange(attempt_, std::nullopt);
        environment_.send_to_monitor(
            attempt.provider, make_sync_end(cluster_id_, PeerMessageKind::sync_release, id, "complete"));
        const std::chrono::duration<double> elapsed = environment_.get_time() - attempt.start_time;
        environment_.write_log(LogLevel::info,
                               fmt::format("sync: verified {} bytes from {} after {:.3f} s; switching stores",
                                           attempt.copied.byte_count, attempt.provider, elapsed.count()));
        is_active_ = false;
        last_error_.clear();
        progress_timeout_ = config_.progress_timeout;
        complete_(SyncedStore{std::move(*staging), *attempt.manifest});
      });
}

void SyncRequester::handle_refusal(const std::string& provider, const proto::SyncEnd& end) {
  if (is_receiving(provider, end.transfer_id())) abandon_attempt("refused: " + end.reason());
}

void SyncRequester::handle_session_reset(const std::string& provider) {
  if (!attempt_ || !is_receiving(provider, attempt_->id)) return;
  if (!attempt_->manifest) return abandon_attempt("the session was reset");
  // A provider that has restarted refuses this.
  send_request(/*needs_retransmission=*/true);
}

void SyncRequester::handle_provider_announcement(const std::string& provider) {
  if (attempt_ && provider != attempt_->provider)
    attempt_->alternative_contact_time = environment_.get_time();
}

void SyncRequester::handle_staging_error(const Error& error) {
  // The live store is intact, so the monitor continues. The delay keeps a full disk from loading every peer.
  if (error.code != ErrorCode::protocol_error) {
    next_attempt_time_ = environment_.get_time() + config_.progress_timeout / 2;
  }
  abandon_attempt(error.message);
}

void SyncRequester::abandon_attempt(const std::string& reason) {
  Attempt attempt = std::exchange(attempt_, std::nullopt).value();
  last_error_ = fmt::format("the sync from {} failed: {}", attempt.provider, reason);
  environment_.write_log(LogLevel::warning, last_error_);
  environment_.send_to_monitor(attempt.provider,
                               make_sync_end(cluster_id_, PeerMessageKind::sync_release, attempt.id, reason));
  environment_.run_task(
      Lane::stage,
      [staging = std::move(attempt.staging), &volume = volume_] { return staging->discard(volume); },
      [this](const Result<void>& result) {
        if (!result) environment_.write_log(LogLevel::warning, result.error().message);
      });
}

SyncProgress SyncRequester::get_progress() const {
  if (!attempt_) return {.last_error = last_error_};
  return {attempt_->provider, attempt_->copied, attempt_->manifest, last_error_};
}

}  // namespace seqlink::monitor
