// Runs the FailureDetector and the SlowDetector in tasks of MapHost::run_detector_task. Their evaluations
// take time linear in the cluster's size, and would otherwise stop consensus and the fast failover for as
// long.
//
// The tasks have their own copy of the map. They get its updates and the statuses in the order of their
// arrival, so an evaluation sees what it would have seen on the owner's thread when it was started.
//
// Sans-I/O, and owned by the map service's thread. See journal/detector-thread.md.
#pragma once

#include <memory>
#include <optional>
#include <set>
#include <variant>

#include "map/failure_detector.h"
#include "map/map_host.h"
#include "map/slow_detector.h"

namespace seqlink::map {

// The result of one evaluation.
struct DetectorResult {
  TimePoint start_time;
  MapEpoch map_epoch;
  std::vector<Verdict> verdicts;
  std::vector<SlowVerdict> slow_verdicts;
  // FailureDetector describes these.
  Queries queries;
  proto::CrashQueries crash_queries;
  bool is_awaiting_refusal = false;
  TimePoint crash_step_time = TimePoint::max();
  AddressVerification verification;
  std::set<std::string> heard_flagged_names;
  SuspectedLinks suspected_links;
};

class BackgroundDetector {
 public:
  // `map` and `host` must outlive it. A task can outlive all three.
  BackgroundDetector(const DaemonMap& map, MapHost& host, TimePoint now);

  void record_status(std::shared_ptr<const proto::DaemonStatus> status, TimePoint now);
  // For the evaluations that start later. See FailureDetector.
  void set_probed_links(ProbedLinks links) { probed_links_ = std::move(links); }
  // Precondition: !is_evaluating().
  void start_evaluation(TimePoint now);
  // From start_evaluation until poll_result has returned its result.
  [[nodiscard]] bool is_evaluating() const { return evaluation_ != nullptr; }
  [[nodiscard]] std::optional<DetectorResult> poll_result();

 private:
  struct Detectors;
  struct Evaluation;
  struct TimedStatus {
    std::shared_ptr<const proto::DaemonStatus> status;
    TimePoint arrival_time;
  };
  using Inputs = std::vector<std::variant<TimedStatus, proto::MapUpdate, proto::CrashQuery>>;

  void queue_map_update();
  void check_port_of_only_daemon(const proto::CrashQueries& queries);

  const DaemonMap& map_;
  MapHost& host_;
  MapEpoch queued_epoch_;
  ProbedLinks probed_links_;
  Inputs inputs_;                         // For the next task.
  std::shared_ptr<Detectors> detectors_;  // Only the tasks use it.
  std::shared_ptr<Evaluation> evaluation_;
  // The query whose connect has been refused. That result can also outlive this object.
  std::shared_ptr<std::optional<proto::CrashQuery>> refused_query_ =
      std::make_shared<std::optional<proto::CrashQuery>>();
};

}  // namespace seqlink::map
