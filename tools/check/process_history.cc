#include "check/process_history.h"

#include <fmt/core.h>
#include <zstd.h>

#include <algorithm>

#include <map>
#include <memory>

#include "common/assert.h"
#include "common/result.h"

namespace seqlink::check {
namespace {

constexpr std::string_view kPackMagic = "SQLPACK3";
// History formats 1 and 2 had these.
constexpr std::string_view kFormat2PackMagic = "SQLPACK2";
constexpr std::string_view kFormat2ProcessFileMagic = "SQLHIST1";
constexpr std::uint64_t kMaxDecompressedBytes = std::uint64_t{8} << 30;
// A time after 2255 or before 1970 is corrupt, and sums of valid times cannot overflow.
constexpr std::int64_t kMaxTimeUs = std::int64_t{1} << 53;

// Calls `visit` with a pointer to each vector member of ProcessHistory.
void visit_tables(const auto& visit) {
  visit(&ProcessHistory::outbound_streams);
  visit(&ProcessHistory::runs);
  visit(&ProcessHistory::events);
  visit(&ProcessHistory::samples);
  visit(&ProcessHistory::latencies);
  visit(&ProcessHistory::requests);
  visit(&ProcessHistory::syncs);
  visit(&ProcessHistory::reply_runs);
  visit(&ProcessHistory::lock_steps);
  visit(&ProcessHistory::call_streams);
  visit(&ProcessHistory::call_groups);
}

tl::unexpected<Error> make_corrupt_error(std::string message) {
  return make_error(ErrorCode::corrupt_data, std::move(message));
}

template <typename T>
std::size_t get_stored_size(bool is_format_2) {
  return is_format_2 && std::is_same_v<T, LatencyRecord> ? offsetof(LatencyRecord, source) : sizeof(T);
}

// Its daemons failed over on `down`, and did not record the end of that state.
void upgrade_from_format_2(ProcessHistory& process, std::uint32_t source) {
  for (LatencyRecord& record : process.latencies) record.source = source;
  for (const EventRecord& event : std::exchange(process.events, {})) {
    process.events.push_back(event);
    if (event.kind != EventKind::peer_down) continue;
    for (const EventKind kind : {EventKind::peer_unresponsive, EventKind::peer_responsive})
      process.events.emplace_back(event).kind = kind;
  }
}

template <typename T>
bool read_value(std::string_view& input, T& value, std::size_t size = sizeof(T)) {
  if (input.size() < size) return false;
  input.remove_prefix(input.copy(reinterpret_cast<char*>(&value), size));
  return true;
}

// A table is its row count, then byte 0 of every row, byte 1 of every row, and so on. Most such columns
// are constant, so a table compresses several times better than its rows would.
template <typename T>
void write_table(std::string& output, const std::vector<T>& rows) {
  const std::uint64_t row_count = rows.size();
  output.append(reinterpret_cast<const char*>(&row_count), sizeof(row_count));
  for (std::size_t column = 0; column < sizeof(T); ++column) {
    for (const T& row : rows) output.push_back(reinterpret_cast<const char*>(&row)[column]);
  }
}

template <typename T>
bool read_table(std::string_view& input, std::vector<T>& rows, std::size_t row_size = sizeof(T)) {
  std::uint64_t row_count = 0;
  if (!read_value(input, row_count) || row_count > input.size() / row_size) return false;
  rows.resize(row_count);
  for (std::size_t column = 0; column < row_size; ++column) {
    for (std::size_t row = 0; row < row_count; ++row)
      reinterpret_cast<char*>(&rows[row])[column] = input[row];
    input.remove_prefix(row_count);
  }
  return true;
}

// Calls `visit(field, base)` for each 64-bit field that is usually close to `base`. A pack holds their
// difference. With `is_reversed`, a field is visited before its base, and otherwise after it.
void visit_correlated_fields(ProcessHistory& process, bool is_reversed, const auto& visit) {
  const auto visit_column = [&](auto& rows, auto member) {
    for (std::size_t step = 1; step < rows.size(); ++step) {
      const std::size_t index = is_reversed ? rows.size() - step : step;
      visit(rows[index].*member, rows[index - 1].*member);
    }
  };
  visit_column(process.events, &EventRecord::time_us);
  visit_column(process.samples, &SampleRecord::time_us);
  visit_column(process.samples, &SampleRecord::message_count);
  visit_column(process.samples, &SampleRecord::payload_bytes);
  visit_column(process.samples, &SampleRecord::cpu_us);
  visit_column(process.requests, &RequestRecord::invoke_us);
  for (OutboundRecord& stream : process.outbound_streams) {
    visit(stream.confirmed, stream.accepted);
    visit(stream.notice_confirmed, stream.accepted);
  }
}

// Zigzag encoding keeps the high bytes of a small negative difference at 0.
void encode_differences(ProcessHistory& process) {
  visit_correlated_fields(process, true, []<typename T>(T& field, T base) {
    const std::uint64_t difference = static_cast<std::uint64_t>(field) - static_cast<std::uint64_t>(base);
    field = static_cast<T>((difference << 1) ^ (0 - (difference >> 63)));
  });
}

void decode_differences(ProcessHistory& process) {
  visit_correlated_fields(process, false, []<typename T>(T& field, T base) {
    const auto code = static_cast<std::uint64_t>(field);
    field = static_cast<T>(static_cast<std::uint64_t>(base) + ((code >> 1) ^ (0 - (code & 1))));
  });
}

bool is_valid_time(std::int64_t time_us) { return time_us >= 0 && time_us < kMaxTimeUs; }

Result<void> validate_process(const ProcessHistory& process) {
  using std::ranges::all_of;
  const bool is_valid =
      process.record.daemon_index <= kClientIndex && is_valid_time(process.record.start_us) &&
      is_valid_time(process.record.final_close_us) &&
      all_of(process.runs, [](const auto& run) { return run.first >= 1 && run.first <= run.last; }) &&
      all_of(process.samples, is_valid_time, &SampleRecord::time_us) &&
      all_of(process.requests, is_valid_time, &RequestRecord::invoke_us) &&
      all_of(process.requests, is_valid_time, &RequestRecord::latency_us) &&
      all_of(process.events,
             [](const auto& event) {
               return is_valid_time(event.time_us) && event.value > -kMaxTimeUs && event.value < kMaxTimeUs &&
                      event.peer < kClientIndex && event.kind <= EventKind::notice_gap;
             }) &&
      all_of(process.latencies, [](const auto& latency) {
        return latency.octave >= LatencyRecord::kMinOctave && latency.octave <= LatencyRecord::kMaxOctave &&
               latency.source <= LatencyRecord::kUnknownSource;
      });
  if (is_valid) return {};
  return make_corrupt_error(fmt::format("daemon {} process {} has a record with an out-of-range value",
                                        process.record.daemon_index, process.record.process));
}

}  // namespace

std::int64_t ProcessHistory::get_end_us() const {
  if (record.final_close_us != 0) return record.final_close_us;
  return samples.empty() ? record.start_us : samples.back().time_us;
}

void merge_latency_record(LatencyRecord& total, const LatencyRecord& record) {
  total.max_ns = std::max(total.max_ns, record.max_ns);
  total.refused_count += record.refused_count;
  total.reset_count += record.reset_count;
  total.retried_count += record.retried_count;
  for (std::size_t index = 0; index < total.counts.size(); ++index)
    total.counts[index] += record.counts[index];
}

Result<std::vector<ProcessHistory>> parse_process_file(std::string_view bytes) {
  std::vector<ProcessHistory> processes;
  if (bytes.find_first_not_of('\0') == std::string_view::npos) return processes;
  const bool is_format_2 = bytes.starts_with(kFormat2ProcessFileMagic);
  if (!is_format_2 && !bytes.starts_with(kProcessFileMagic)) {
    return make_corrupt_error(fmt::format("the file does not start with {}", kProcessFileMagic));
  }
  std::string_view input = bytes.substr(kProcessFileMagic.size());
  for (RecordPrefix prefix{}; read_value(input, prefix) && prefix.type != 0;) {
    const std::size_t offset = bytes.size() - input.size() - sizeof(prefix);
    bool is_parsed = false;
    if (processes.empty()) {
      is_parsed = prefix.type == ProcessRecord::kType && prefix.size == sizeof(ProcessRecord) &&
                  read_value(input, processes.emplace_back().record);
    } else {
      visit_tables([&]<typename T>(std::vector<T> ProcessHistory::* table) {
        if (prefix.type != T::kType || prefix.size != get_stored_size<T>(is_format_2)) return;
        is_parsed = read_value(input, (processes[0].*table).emplace_back(), prefix.size);
      });
    }
    if (!is_parsed) {
      return make_corrupt_error(fmt::format("invalid or truncated record at offset {} (type {}, size {})",
                                            offset, prefix.type, prefix.size));
    }
  }
  for (ProcessHistory& process : processes) {
    if (is_format_2) upgrade_from_format_2(process, process.record.daemon_index);
    SEQLINK_RETURN_IF_ERROR(validate_process(process));
  }
  return processes;
}

std::string encode_pack(std::vector<ProcessHistory> processes) {
  std::map<std::uint64_t, LatencyRecord> latencies;
  std::vector<ProcessRecord> process_records;
  for (ProcessHistory& process : processes) {
    process_records.push_back(process.record);
    // Sorted peer columns compress better. The checks depend only on the order of one sender's runs.
    std::ranges::stable_sort(process.outbound_streams, {}, &OutboundRecord::peer);
    std::ranges::stable_sort(process.runs, {}, &RunRecord::sender);
    encode_differences(process);
    for (const LatencyRecord& record : std::exchange(process.latencies, {})) {
      const auto [entry, is_new] = latencies.try_emplace(record.get_key(), record);
      if (!is_new) merge_latency_record(entry->second, record);
    }
  }
  for (const auto& [key, record] : latencies) processes[0].latencies.push_back(record);

  std::string output(kPackMagic);
  write_table(output, process_records);
  visit_tables([&]<typename T>(std::vector<T> ProcessHistory::* table) {
    std::vector<std::uint64_t> row_counts;
    std::vector<T> rows;
    for (const ProcessHistory& process : processes) {
      row_counts.push_back((process.*table).size());
      rows.insert(rows.end(), (process.*table).begin(), (process.*table).end());
    }
    write_table(output, row_counts);
    write_table(output, rows);
  });
  return compress_bytes(output);
}

Result<std::vector<ProcessHistory>> decode_pack(std::string_view bytes) {
  const auto contents = decompress_bytes(bytes);
  SEQLINK_RETURN_IF_ERROR(contents);
  std::string_view input = *contents;
  const bool is_format_2 = input.starts_with(kFormat2PackMagic);
  if (!is_format_2 && !input.starts_with(kPackMagic)) {
    return make_corrupt_error(fmt::format("the contents do not start with {}", kPackMagic));
  }
  input.remove_prefix(kPackMagic.size());
  std::vector<ProcessRecord> process_records;
  bool is_valid = read_table(input, process_records);
  std::vector<ProcessHistory> processes(process_records.size());
  visit_tables([&]<typename T>(std::vector<T> ProcessHistory::* table) {
    if (is_format_2 && std::is_same_v<T, ReplyRunRecord>) return;
    if (T::kType >= LockRecord::kType && input.empty()) return;  // The packs of earlier releases end here.
    std::vector<std::uint64_t> row_counts;
    std::vector<T> rows;
    is_valid = is_valid && read_table(input, row_counts) &&
               read_table(input, rows, get_stored_size<T>(is_format_2)) &&
               row_counts.size() == processes.size();
    std::span<const T> remaining_rows = rows;
    for (std::size_t index = 0; is_valid && index < processes.size(); ++index) {
      is_valid = row_counts[index] <= remaining_rows.size();
      if (!is_valid) break;
      const auto process_rows = remaining_rows.first(row_counts[index]);
      (processes[index].*table).assign(process_rows.begin(), process_rows.end());
      remaining_rows = remaining_rows.subspan(row_counts[index]);
    }
  });
  if (!is_valid) return make_corrupt_error("a table is truncated");
  for (std::size_t index = 0; index < processes.size(); ++index) {
    processes[index].record = process_records[index];
    decode_differences(processes[index]);
    if (is_format_2) upgrade_from_format_2(processes[index], LatencyRecord::kUnknownSource);
    SEQLINK_RETURN_IF_ERROR(validate_process(processes[index]));
  }
  return processes;
}

std::string compress_bytes(std::string_view bytes) {
  // The strong level takes about 0.3 s for each MiB, so it is used only for one fleet machine's share.
  const int level = bytes.size() < (std::size_t{4} << 20) ? 16 : 3;
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), &ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, level);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  std::string output(ZSTD_compressBound(bytes.size()), '\0');
  const std::size_t size =
      ZSTD_compress2(context.get(), output.data(), output.size(), bytes.data(), bytes.size());
  SEQLINK_ASSERT(!ZSTD_isError(size), "{}", ZSTD_getErrorName(size));
  output.resize(size);
  return output;
}

Result<std::string> decompress_bytes(std::string_view bytes) {
  const std::uint64_t content_size = ZSTD_getFrameContentSize(bytes.data(), bytes.size());
  if (content_size > kMaxDecompressedBytes) return make_corrupt_error("not a zstd frame of at most 8 GiB");
  std::string output(content_size, '\0');
  const std::size_t size = ZSTD_decompress(output.data(), output.size(), bytes.data(), bytes.size());
  if (ZSTD_isError(size)) return make_corrupt_error(fmt::format("zstd: {}", ZSTD_getErrorName(size)));
  return output;
}

}  // namespace seqlink::check
