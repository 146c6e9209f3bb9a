// The records of one process in memory, and their two file formats: raw and packed. Pure functions.
// The readers also accept the files of earlier releases.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "check/records.h"
#include "seqlink/error.h"

namespace seqlink::check {

inline constexpr std::string_view kPackExtension = ".pack";

struct ProcessHistory {
  ProcessRecord record{};
  std::vector<OutboundRecord> outbound_streams;
  std::vector<RunRecord> runs;
  std::vector<EventRecord> events;
  std::vector<SampleRecord> samples;
  std::vector<LatencyRecord> latencies;
  std::vector<RequestRecord> requests;
  std::vector<SyncRecord> syncs;
  std::vector<ReplyRunRecord> reply_runs;
  std::vector<LockRecord> lock_steps;
  std::vector<CallStreamRecord> call_streams;
  std::vector<CallGroupRecord> call_groups;

  // The last time at which the process is known to have taken part in the run.
  [[nodiscard]] std::int64_t get_end_us() const;
};

// Returns no element if the process was killed before it wrote its first record, and otherwise one.
[[nodiscard]] Result<std::vector<ProcessHistory>> parse_process_file(std::string_view bytes);

// Moves the latency records of all `processes` to the first, and merges those with equal keys.
[[nodiscard]] std::string encode_pack(std::vector<ProcessHistory> processes);
[[nodiscard]] Result<std::vector<ProcessHistory>> decode_pack(std::string_view bytes);

// One zstd frame, with its content size and a checksum.
[[nodiscard]] std::string compress_bytes(std::string_view bytes);
[[nodiscard]] Result<std::string> decompress_bytes(std::string_view bytes);

// Precondition: both have the same octave.
void merge_latency_record(LatencyRecord& total, const LatencyRecord& record);

}  // namespace seqlink::check
