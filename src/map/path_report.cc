#include "map/path_report.h"

#include <algorithm>
#include <array>

namespace seqlink::map {
namespace {

using proto::DaemonStatus;
using NameList = google::protobuf::RepeatedPtrField<std::string>;

struct PathList {
  PathFlags flag;
  const NameList& (DaemonStatus::*get_names)() const;
  NameList* (DaemonStatus::*get_mutable_names)();
};

constexpr std::array<PathList, 9> kPathLists{{
    {kSilent, &DaemonStatus::silent_peers, &DaemonStatus::mutable_silent_peers},
    {kNoProgress, &DaemonStatus::no_progress_peers, &DaemonStatus::mutable_no_progress_peers},
    {kSlow, &DaemonStatus::slow_peers, &DaemonStatus::mutable_slow_peers},
    {kUnreachable, &DaemonStatus::unreachable_peers, &DaemonStatus::mutable_unreachable_peers},
    {kClientUnreachable, &DaemonStatus::client_unreachable_peers,
     &DaemonStatus::mutable_client_unreachable_peers},
    {kRefusing, &DaemonStatus::refusing_peers, &DaemonStatus::mutable_refusing_peers},
    {kOverdue, &DaemonStatus::overdue_peers, &DaemonStatus::mutable_overdue_peers},
    {kMisaddressed, &DaemonStatus::misaddressed_peers, &DaemonStatus::mutable_misaddressed_peers},
    {kClientMisaddressed, &DaemonStatus::client_misaddressed_peers,
     &DaemonStatus::mutable_client_misaddressed_peers},
}};

}  // namespace

void add_path_report(DaemonStatus& status, const std::string& peer_name, PathFlags flags) {
  if ((flags & kGoodFlags) != 0) status.add_good_paths(get_peer_key(peer_name) | (flags & kGoodFlags));
  for (const PathList& list : kPathLists) {
    if ((flags & list.flag) != 0) *(status.*list.get_mutable_names)()->Add() = peer_name;
  }
}

void clear_path_reports(DaemonStatus& status) {
  for (const PathList& list : kPathLists) (status.*list.get_mutable_names)()->Clear();
  for (std::uint64_t& path : *status.mutable_good_paths()) path &= ~std::uint64_t{kGoodFlags} | kHeard;
}

bool has_impaired_path(const DaemonStatus& status) {
  return std::ranges::any_of(kPathLists,
                             [&](const PathList& list) { return !(status.*list.get_names)().empty(); });
}

void visit_path_reports(const DaemonStatus& status,
                        const std::function<void(std::uint64_t, PathFlags)>& visit) {
  for (const PathList& list : kPathLists) {
    for (const std::string& name : (status.*list.get_names)()) visit(get_peer_key(name), list.flag);
  }
  for (const std::uint64_t path : status.good_paths())
    visit(path & ~std::uint64_t{kGoodFlags}, static_cast<PathFlags>(path & kGoodFlags));
}

}  // namespace seqlink::map
