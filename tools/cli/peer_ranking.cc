#include "cli/peer_ranking.h"

#include <fmt/core.h>

#include <algorithm>
#include <tuple>

namespace seqlink::cli {
namespace {

// A healthy peer reports its progress with the next keepalive at the latest.
constexpr std::uint64_t kMinStallUs = 3'000'000;

double to_milliseconds(std::uint64_t microseconds) { return static_cast<double>(microseconds) / 1000; }

}  // namespace

std::uint64_t get_delay_us(const map::proto::SessionRow& row) {
  const std::uint64_t message_age_us = std::max(row.unconfirmed_age_us(), row.transmit_stall_us());
  return std::max({row.round_trip_us(), row.peer_dispatch_stall_us(),
                   message_age_us >= kMinStallUs ? message_age_us : 0, row.unanswered_probe_age_us()});
}

void PeerRanking::add_report(const std::string& name, const Result<map::proto::SessionReport>& report) {
  if (!report) {
    errors_[name] = report.error().message;
    return;
  }
  std::uint64_t& delivery_stall_us = delivery_stalls_us_[name];
  for (const map::proto::SessionRow& row : report->sessions()) {
    delivery_stall_us = std::max(delivery_stall_us, row.delivery_stall_us());
    PeerTotals& totals = peers_[row.peer_name()];
    ++totals.session_count;
    if (row.connection_state() == "disconnected") ++totals.disconnected_count;
    totals.queued_bytes += row.queued_bytes();
    const std::uint64_t delay_us = get_delay_us(row);
    totals.delay_us += delay_us;
    if (delay_us >= totals.max_delay_us)
      std::tie(totals.max_delay_us, totals.slowest_sender) = std::tie(delay_us, name);
  }
}

Report PeerRanking::make_report(std::size_t row_limit) const {
  struct RankedPeer {
    std::string name;
    const PeerTotals* totals;
    std::uint64_t delay_us;
  };
  std::vector<RankedPeer> ranking;
  ranking.reserve(peers_.size());
  for (const auto& [name, totals] : peers_) {
    const auto own_stall = delivery_stalls_us_.find(name);
    ranking.push_back({name, &totals,
                       std::max(totals.delay_us / totals.session_count,
                                own_stall == delivery_stalls_us_.end() ? 0 : own_stall->second)});
  }
  // A daemon that did not answer has delayed this command by its whole timeout.
  const auto get_rank = [&](const RankedPeer& peer) {
    return std::tuple(errors_.contains(peer.name), peer.delay_us / 1000, peer.totals->queued_bytes);
  };
  std::ranges::sort(ranking, [&](const RankedPeer& left, const RankedPeer& right) {
    return get_rank(left) != get_rank(right) ? get_rank(left) > get_rank(right) : left.name < right.name;
  });
  ranking.resize(std::min(ranking.size(), row_limit));

  Report report{
      .json = {{"answer_count", delivery_stalls_us_.size()}, {"peers", Json::array()}, {"errors", errors_}}};
  std::vector<std::vector<std::string>> rows{
      {"PEER", "DELAY_MS", "SESSIONS", "DISCONNECTED", "QUEUED_BYTES", "SLOWEST_SENDER", "ITS_DELAY_MS"}};
  for (const auto& [name, totals, delay_us] : ranking) {
    report.json["peers"].push_back({{"peer", name},
                                    {"delay_ms", to_milliseconds(delay_us)},
                                    {"session_count", totals->session_count},
                                    {"disconnected_count", totals->disconnected_count},
                                    {"queued_bytes", totals->queued_bytes},
                                    {"slowest_sender", totals->slowest_sender},
                                    {"slowest_sender_delay_ms", to_milliseconds(totals->max_delay_us)}});
    rows.push_back({name, fmt::format("{:.2f}", to_milliseconds(delay_us)),
                    std::to_string(totals->session_count), std::to_string(totals->disconnected_count),
                    std::to_string(totals->queued_bytes), totals->slowest_sender,
                    fmt::format("{:.2f}", to_milliseconds(totals->max_delay_us))});
  }
  report.text = fmt::format("{} of {} daemons answered\n", delivery_stalls_us_.size(),
                            delivery_stalls_us_.size() + errors_.size()) +
                format_table(std::move(rows));
  for (const auto& [name, message] : errors_) report.text += escape_text(message) + "\n";
  return report;
}

}  // namespace seqlink::cli
