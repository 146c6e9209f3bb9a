// Ranks the peers of a whole cluster by how long they delay the daemons that send to them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "cli/output.h"
#include "map/session_query.pb.h"

namespace seqlink::cli {

// The age of the session's oldest unconfirmed message or unanswered probe, and at least its round-trip time.
[[nodiscard]] std::uint64_t get_delay_us(const map::proto::SessionRow& row);

class PeerRanking {
 public:
  // `report` is the answer of the daemon `name`.
  void add_report(const std::string& name, const Result<map::proto::SessionReport>& report);
  // Lists the `row_limit` slowest peers, and the daemons that did not answer.
  [[nodiscard]] Report make_report(std::size_t row_limit) const;

 private:
  // Over the sessions that other daemons have with one peer.
  struct PeerTotals {
    std::uint64_t session_count = 0;
    std::uint64_t disconnected_count = 0;
    std::uint64_t delay_us = 0;
    std::uint64_t max_delay_us = 0;
    std::string slowest_sender;
    std::uint64_t queued_bytes = 0;
  };

  std::map<std::string, PeerTotals> peers_;
  std::map<std::string, std::uint64_t>
      delivery_stalls_us_;  // The longest that each daemon reports of itself.
  std::map<std::string, std::string> errors_;
};

}  // namespace seqlink::cli
