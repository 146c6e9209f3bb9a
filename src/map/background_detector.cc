#include "map/background_detector.h"

#include "common/assert.h"

namespace seqlink::map {
namespace {

// An urgent evaluation waits for at most so many statuses, which take about 1 ms.
constexpr std::size_t kMaxQueuedInputCount = 256;

}  // namespace

struct BackgroundDetector::Detectors {
  Detectors(DaemonMap initial_map, TimePoint now) : map(std::move(initial_map)), failure_detector(map, now) {}

  void record_inputs(const Inputs& inputs) {
    for (const auto& input : inputs) {
      if (const auto* timed = std::get_if<TimedStatus>(&input)) {
        failure_detector.record_status(*timed->status, timed->arrival_time);
        slow_detector.record_status(*timed->status, timed->arrival_time);
      } else if (const auto* query = std::get_if<proto::CrashQuery>(&input)) {
        failure_detector.record_refused_connect(*query);
      } else {
        const Result<MapChanges> changes = map.apply_update(std::get<proto::MapUpdate>(input));
        SEQLINK_ASSERT(changes, "{}", changes.error().message);
      }
    }
  }

  DetectorResult evaluate_daemons(TimePoint now) {
    std::vector<SlowVerdict> slow_verdicts = slow_detector.evaluate_daemons(now);
    failure_detector.set_stalled_slow_daemons(slow_detector.list_stalled_daemons());
    std::vector<Verdict> verdicts = failure_detector.evaluate_daemons(now);
    return {.start_time = now,
            .map_epoch = map.get_epoch(),
            .verdicts = std::move(verdicts),
            .slow_verdicts = std::move(slow_verdicts),
            .queries = failure_detector.get_queries(),
            .crash_queries = failure_detector.take_crash_queries(),
            .is_awaiting_refusal = failure_detector.is_awaiting_refusal(),
            .crash_step_time = failure_detector.get_crash_step_time(),
            .verification = failure_detector.verify_addresses(),
            .heard_flagged_names = failure_detector.list_heard_flagged_daemons(),
            .suspected_links = failure_detector.get_suspected_links()};
  }

  DaemonMap map;
  FailureDetector failure_detector;
  SlowDetector slow_detector{map};
};

struct BackgroundDetector::Evaluation {
  DetectorResult result;  // The task's until is_done.
  bool is_done = false;
};

BackgroundDetector::BackgroundDetector(const DaemonMap& map, MapHost& host, TimePoint now)
    : map_(map),
      host_(host),
      queued_epoch_(map.get_epoch()),
      detectors_(std::make_shared<Detectors>(map, now)) {}

void BackgroundDetector::queue_map_update() {
  if (queued_epoch_ != map_.get_epoch())
    inputs_.emplace_back(map_.make_update(std::exchange(queued_epoch_, map_.get_epoch())));
}

void BackgroundDetector::record_status(std::shared_ptr<const proto::DaemonStatus> status, TimePoint now) {
  queue_map_update();
  inputs_.emplace_back(TimedStatus{std::move(status), now});
  if (inputs_.size() < kMaxQueuedInputCount) return;
  host_.run_detector_task(
      [detectors = detectors_, inputs = std::exchange(inputs_, {})] { detectors->record_inputs(inputs); },
      [] {});
}

void BackgroundDetector::start_evaluation(TimePoint now) {
  queue_map_update();
  if (auto query = std::exchange(*refused_query_, std::nullopt)) inputs_.emplace_back(std::move(*query));
  evaluation_ = std::make_shared<Evaluation>();
  host_.run_detector_task(
      [detectors = detectors_, inputs = std::exchange(inputs_, {}), evaluation = evaluation_,
       probed_links = probed_links_, now] {
        detectors->record_inputs(inputs);
        detectors->failure_detector.set_probed_links(probed_links);
        evaluation->result = detectors->evaluate_daemons(now);
      },
      [evaluation = evaluation_] { evaluation->is_done = true; });
}

// With several daemons, one firewall in front of the monitors could get all of them marked down like this.
void BackgroundDetector::check_port_of_only_daemon(const proto::CrashQueries& queries) {
  if (queries.queries_size() != 1 || !queries.queries(0).witnesses().empty() ||
      std::ranges::count(map_.get_table().get_rows(), DaemonState::up, &DaemonRow::get_state) != 1)
    return;
  const proto::CrashQuery& query = queries.queries(0);
  host_.check_daemon_port(map_.find_entry(query.name())->address,
                          [refused_query = refused_query_, query](const Result<void>& result) {
                            if (!result && result.error().code == ErrorCode::connection_refused)
                              *refused_query = query;
                          });
}

std::optional<DetectorResult> BackgroundDetector::poll_result() {
  if (!evaluation_ || !evaluation_->is_done) return std::nullopt;
  check_port_of_only_daemon(evaluation_->result.crash_queries);
  return std::move(std::exchange(evaluation_, nullptr)->result);
}

}  // namespace seqlink::map
