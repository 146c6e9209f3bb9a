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

constexpr std::array<PathList, 11> kPathLists{{
    {kSilent, &DaemonStatus::silent_peers, &DaemonStatus::mutable_silent_peers},
    {kNoProgress, &DaemonStatus::no_progress_peers, &DaemonStatus::mutable_no_progress_peers},
    {kSlow, &DaemonStatus::slow_peers, &DaemonStatus::mutable_slow_peers},
    {kUnreachable, &DaemonStatus::unreachable_peers, &DaemonStatus::mutable_unreachable_peers},
    {kClientUnreachable, &DaemonStatus::client_unreachable_peers,
     &DaemonStatus::mutable_client_unreachable_peers},
    {kRefusing, &DaemonStatus::refusing_peers, &DaemonStatus::mutable_refusing_peers},
    {kOverdue, &DaemonStatus::overdue_peers, &DaemonStatus::mutable_overdue_peers},
    {kHeard, &DaemonStatus::heard_peers, &DaemonStatus::mutable_heard_peers},
    {kConfirming, &DaemonStatus::confirming_peers, &DaemonStatus::mutable_confirming_peers},
    {kReachable, &DaemonStatus::reachable_peers, &DaemonStatus::mutable_reachable_peers},
    {kClientReachable, &DaemonStatus::client_reachable_peers, &DaemonStatus::mutable_client_reachable_peers},
}};

}  // namespace

void add_path_report(DaemonStatus& status, const std::string& peer_name, PathFlags flags) {
  for (const PathList& list : kPathLists) {
    if ((flags & list.flag) != 0) *(status.*list.get_mutable_names)()->Add() = peer_name;
  }
}

void clear_path_reports(DaemonStatus& status, PathFlags flags) {
  for (const PathList& list : kPathLists) {
    if ((flags & list.flag) != 0) (status.*list.get_mutable_names)()->Clear();
  }
}

bool has_path_report(const DaemonStatus& status, PathFlags flags) {
  return std::ranges::any_of(kPathLists, [&](const PathList& list) {
    return (flags & list.flag) != 0 && !(status.*list.get_names)().empty();
  });
}

void visit_path_reports(const DaemonStatus& status,
                        const std::function<void(const std::string&, PathFlags)>& visit) {
  for (const PathList& list : kPathLists) {
    for (const std::string& name : (status.*list.get_names)()) visit(name, list.flag);
  }
}

}  // namespace seqlink::map
