#include "check/stream_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <unordered_map>

namespace seqlink::check {
namespace {

struct StreamId {
  std::uint32_t sender;
  std::uint32_t process;
  std::uint32_t receiver;
  std::uint32_t handle;
  std::uint32_t channel;

  friend auto operator<=>(const StreamId&, const StreamId&) = default;
};

}  // namespace
}  // namespace seqlink::check

template <>
struct fmt::formatter<seqlink::check::StreamId> : fmt::formatter<std::string_view> {
  auto format(const seqlink::check::StreamId& id, fmt::format_context& context) const {
    return fmt::format_to(context.out(), "daemon {} process {} to daemon {}, handle {} channel {}", id.sender,
                          id.process, id.receiver, id.handle, id.channel);
  }
};

namespace seqlink::check {
namespace {

// One side of a stream: exactly one of `outbound` and `run` is set.
struct StreamPart {
  StreamId id;
  const ProcessRecord* process;
  const OutboundRecord* outbound;
  const RunRecord* run;
};

std::uint64_t subtract_or_zero(std::uint64_t left, std::uint64_t right) {
  return left - std::min(left, right);
}

// Counters of one stream, as disjoint ranges.
class CounterSet {
 public:
  // Calls `visit(first, last)` for each range of the set, cut to the counters from `first` to `last`.
  void visit_ranges(std::uint64_t first, std::uint64_t last, const auto& visit) const {
    auto range = ranges_.upper_bound(first);
    if (range != ranges_.begin()) --range;
    for (; first <= last && range != ranges_.end() && range->first <= last; ++range) {
      if (range->second >= first) visit(std::max(range->first, first), std::min(range->second, last));
    }
  }

  // Returns how many counters from `first` to `last` are in the set.
  [[nodiscard]] std::uint64_t count_range(std::uint64_t first, std::uint64_t last) const {
    std::uint64_t count = 0;
    visit_ranges(first, last, [&](std::uint64_t low, std::uint64_t high) { count += high - low + 1; });
    return count;
  }

  void insert_range(std::uint64_t first, std::uint64_t last) {
    auto range = ranges_.upper_bound(first);
    if (range != ranges_.begin() && std::prev(range)->second >= first) --range;
    for (; range != ranges_.end() && range->first <= last; range = ranges_.erase(range)) {
      first = std::min(first, range->first);
      last = std::max(last, range->second);
    }
    ranges_.emplace(first, last);
  }

  [[nodiscard]] std::uint64_t get_highest() const { return ranges_.empty() ? 0 : ranges_.rbegin()->second; }

 private:
  std::map<std::uint64_t, std::uint64_t> ranges_;
};

bool is_alive_at_end(const History& history, std::uint32_t daemon) {
  return daemon < history.daemons.size() && !history.daemons[daemon].empty() &&
         history.daemons[daemon].back().record.has_clean_exit != 0;
}

// P2. A handle's messages must also all precede those of the same process's next handle.
void check_sender_order(const std::vector<ProcessHistory>& receiver_processes, Findings& findings) {
  std::unordered_map<std::uint32_t, std::pair<std::uint32_t, std::uint32_t>> newest_by_sender;
  for (const ProcessHistory& process : receiver_processes) {
    findings.add_violation(Violation::corrupted, process.record.invalid_stamp_count,
                           "daemon {} was delivered a message with a damaged or misrouted stamp",
                           process.record.daemon_index);
    for (const RunRecord& run : process.runs) {
      auto& newest = newest_by_sender[run.sender];
      const std::pair<std::uint32_t, std::uint32_t> current(run.process, run.handle);
      if (current >= newest) {
        newest = current;
        continue;
      }
      findings.add_violation(
          Violation::stale_incarnation, run.last - run.first + 1,
          "{}: delivered after a message of process {} handle {}",
          StreamId{run.sender, run.process, process.record.daemon_index, run.handle, run.channel},
          newest.first, newest.second);
    }
  }
}

CounterSet check_runs(std::span<const StreamPart> parts, Findings& findings) {
  CounterSet delivered;
  for (const StreamPart& part : parts) {
    const RunRecord& run = *part.run;
    const std::uint64_t highest = delivered.get_highest();
    const std::uint64_t duplicate_count = delivered.count_range(run.first, run.last);
    const std::uint64_t late_count =
        subtract_or_zero(std::min(run.last, highest) + 1, run.first) - duplicate_count;
    findings.add_violation(Violation::duplicated, duplicate_count,
                           "{}: {} of counters {} to {} delivered again", part.id, duplicate_count, run.first,
                           run.last);
    findings.add_violation(Violation::reordered, late_count, "{}: counter {} delivered after counter {}",
                           part.id, run.first, highest);
    findings.add_violation(Violation::corrupted, run.corrupted_count, "{}: payload checksum mismatch",
                           part.id);
    delivered.insert_range(run.first, run.last);
  }
  return delivered;
}

// Returns the number of accepted messages above `required_count` that the sender was not properly told about.
std::uint64_t check_notice(const StreamPart& sender, const CounterSet& delivered, const CounterSet& withdrawn,
                           std::uint64_t required_count, bool is_receiver_alive, Findings& findings) {
  const OutboundRecord& stream = *sender.outbound;
  const auto count_accepted_after = [&](std::uint64_t counter) {
    return counter < stream.accepted
               ? stream.accepted - counter - withdrawn.count_range(counter + 1, stream.accepted)
               : 0;
  };
  const std::uint64_t undelivered_count = count_accepted_after(required_count);
  // A killed sender cannot be told. One that exited cleanly has seen every notice.
  if (stream.has_notice == 0) return sender.process->has_clean_exit != 0 ? undelivered_count : 0;

  findings.add_violation(Violation::corrupted, stream.invalid_returned_count,
                         "{}: the reset notice returned a damaged or out-of-order message", sender.id);
  if (stream.first_never_sent != 0) {
    findings.add_violation(Violation::duplicated,
                           delivered.count_range(stream.first_never_sent, delivered.get_highest()),
                           "{}: counter {} was reported never_sent, but counter {} was delivered", sender.id,
                           stream.first_never_sent, delivered.get_highest());
  }
  const std::uint64_t unconfirmed_count = count_accepted_after(stream.notice_confirmed);
  const std::uint64_t returned_count =
      std::min<std::uint64_t>(unconfirmed_count, stream.returned_count + stream.invalid_returned_count);
  if (stream.is_final_close != 0 && is_receiver_alive) {
    findings.add_violation(Violation::undrained, returned_count,
                           "{}: the final close returned {} of {} accepted messages", sender.id,
                           returned_count, stream.accepted);
  }
  return unconfirmed_count - returned_count;
}

// Only `omitted` messages may separate two runs.
bool has_diverged_run(std::span<const StreamPart> parts, const CounterSet& omitted) {
  for (std::size_t index = 0; index < parts.size(); ++index) {
    const RunRecord& run = *parts[index].run;
    if (run.has_diverged != 0) return true;
    if (index == 0) continue;
    const std::uint64_t gap_start = parts[index - 1].run->last + 1;
    if (parts[index].process != parts[index - 1].process || run.first <= gap_start ||
        omitted.count_range(gap_start, run.first - 1) != run.first - gap_start)
      return true;
  }
  return false;
}

// `parts` holds the sender's record, if there is one, and then the runs in delivery order. `omitted` has the
// messages that must not be delivered: `withdrawn` calls, and the replies to abandoned ones.
std::uint64_t check_stream(const History& history, std::span<const StreamPart> parts,
                           const CounterSet& withdrawn, const CounterSet& omitted,
                           const CounterSet& notice_gaps, Findings& findings) {
  const StreamPart& first_part = parts.front();
  const StreamId& id = first_part.id;
  const OutboundRecord* stream = first_part.outbound;
  const auto run_parts = parts.subspan(stream != nullptr ? 1 : 0);
  const CounterSet delivered = check_runs(run_parts, findings);
  const std::uint64_t highest = delivered.get_highest();
  // A daemon without records is reported by check_completeness.
  const auto has_records = [&](std::uint32_t daemon) {
    return daemon >= history.daemons.size() || !history.daemons[daemon].empty();
  };
  if (!has_records(id.receiver)) return 0;

  const std::uint64_t confirmed =
      stream != nullptr ? std::max(stream->confirmed, stream->notice_confirmed) : 0;
  const std::uint64_t required_count = std::max(highest, confirmed);
  std::uint64_t delivered_omitted_count = 0;
  for (const StreamPart& part : run_parts)
    delivered_omitted_count += omitted.count_range(part.run->first, part.run->last);
  findings.add_violation(Violation::duplicated, delivered_omitted_count,
                         "{}: a withdrawn call, or the reply to an abandoned one, was delivered", id);
  const std::uint64_t missing_count =
      subtract_or_zero(required_count - delivered.count_range(1, required_count) + delivered_omitted_count,
                       omitted.count_range(1, required_count));
  findings.add_violation(Violation::lost, missing_count,
                         "{}: {} messages not delivered (confirmed {}, highest delivered {})", id,
                         missing_count, confirmed, highest);
  bool has_diverged = missing_count > 0 || has_diverged_run(run_parts, omitted);

  if (has_records(id.sender)) {
    // A sender killed between send and record_accepted has one more message than its record shows.
    const bool is_record_final = stream != nullptr && first_part.process->has_clean_exit != 0;
    const std::uint64_t accepted_limit = stream != nullptr ? stream->accepted + (is_record_final ? 0 : 1) : 0;
    findings.add_violation(Violation::corrupted, subtract_or_zero(highest, accepted_limit),
                           "{}: counter {} was delivered, but at most {} were accepted", id, highest,
                           accepted_limit);
    has_diverged |= highest > accepted_limit;
    if (is_record_final && !run_parts.empty() && highest == stream->accepted &&
        run_parts.back().process->has_clean_exit != 0) {
      has_diverged |= run_parts.back().run->chain != stream->chain;
    }
  }
  if (stream != nullptr) {
    // A notice leaves out the calls and replies that the receiver has confirmed.
    std::uint64_t received_gap_count = 0;
    notice_gaps.visit_ranges(1, stream->accepted, [&](std::uint64_t first, std::uint64_t last) {
      received_gap_count += delivered.count_range(first, last) + omitted.count_range(first, last) -
                            withdrawn.count_range(first, last);
    });
    const std::uint64_t unreported_count =
        subtract_or_zero(check_notice(first_part, delivered, withdrawn, required_count,
                                      is_alive_at_end(history, id.receiver), findings),
                         received_gap_count);
    findings.add_violation(Violation::lost, unreported_count,
                           "{}: {} of {} accepted messages are neither confirmed nor in a reset notice", id,
                           unreported_count, stream->accepted);
  }
  findings.add_violation(
      Violation::replica_diverged, has_diverged ? 1 : 0,
      "{}: the replica's hash chain is not a prefix of the primary's that covers counter {}", id, confirmed);
  return stream != nullptr ? delivered.count_range(1, highest) : 0;
}

std::map<StreamId, CounterSet> collect_calls(const History& history, EventKind kind) {
  std::map<StreamId, CounterSet> calls;
  for (const auto& processes : history.daemons) {
    for (const ProcessHistory& process : processes) {
      for (const EventRecord& event : process.events) {
        if (event.kind != kind) continue;
        const auto counter = static_cast<std::uint32_t>(event.value);
        calls[{process.record.daemon_index, process.record.process, event.peer,
               static_cast<std::uint32_t>(event.value >> 32), event.channel}]
            .insert_range(counter, counter);
      }
    }
  }
  return calls;
}

void add_dropped_replies(const History& history, std::map<StreamId, CounterSet>& omissions) {
  const std::map<StreamId, CounterSet> abandonments = collect_calls(history, EventKind::abandonment);
  for (const auto& processes : history.daemons) {
    for (const ProcessHistory& process : processes) {
      const std::uint32_t daemon = process.record.daemon_index;
      for (const ReplyRunRecord& run : process.reply_runs) {
        const auto calls =
            abandonments.find({run.peer, run.call_process, daemon, run.call_handle, run.call_channel});
        if (calls == abandonments.end()) continue;
        CounterSet& replies =
            omissions[{daemon, process.record.process, run.peer, run.reply_handle, run.reply_channel}];
        const std::uint64_t offset = run.first_reply - run.first_call;
        calls->second.visit_ranges(run.first_call, run.first_call + run.count - 1,
                                   [&](std::uint64_t first, std::uint64_t last) {
                                     replies.insert_range(first + offset, last + offset);
                                   });
      }
    }
  }
}

std::vector<StreamPart> collect_stream_parts(const History& history) {
  std::vector<StreamPart> parts;
  for (const auto& processes : history.daemons) {
    for (const ProcessHistory& process : processes) {
      const ProcessRecord& record = process.record;
      for (const OutboundRecord& stream : process.outbound_streams) {
        parts.push_back({{record.daemon_index, record.process, stream.peer, stream.handle, stream.channel},
                         &record,
                         &stream});
      }
      for (const RunRecord& run : process.runs) {
        parts.push_back({{run.sender, run.process, record.daemon_index, run.handle, run.channel},
                         &record,
                         nullptr,
                         &run});
      }
    }
  }
  // The runs of one process lie in one vector, so their addresses give their order.
  std::ranges::sort(parts, {}, [](const StreamPart& part) {
    return std::tuple(part.id, part.run != nullptr, part.process->process, part.run);
  });
  return parts;
}

}  // namespace

std::uint64_t check_streams(const History& history, Findings& findings) {
  for (const auto& processes : history.daemons) check_sender_order(processes, findings);
  const std::vector<StreamPart> parts = collect_stream_parts(history);
  const std::map<StreamId, CounterSet> withdrawals = collect_calls(history, EventKind::withdrawal);
  std::map<StreamId, CounterSet> omissions = withdrawals;
  add_dropped_replies(history, omissions);
  const std::map<StreamId, CounterSet> notice_gaps = collect_calls(history, EventKind::notice_gap);
  const CounterSet empty_set;
  std::uint64_t checked_count = 0;
  for (auto first = parts.begin(); first != parts.end();) {
    const auto last = std::find_if(first + 1, parts.end(), [&](const StreamPart& part) {
      return part.id != first->id || part.run == nullptr;
    });
    const auto find_counters = [&](const std::map<StreamId, CounterSet>& sets) -> const CounterSet& {
      return sets.contains(first->id) ? sets.at(first->id) : empty_set;
    };
    checked_count += check_stream(history, {first, last}, find_counters(withdrawals),
                                  find_counters(omissions), find_counters(notice_gaps), findings);
    first = last;
  }
  return checked_count;
}

}  // namespace seqlink::check
