// Completes an intact store that is behind its log, from the logs of peers whose own stores are damaged.
// Owned by the node's thread.
//
// Each batch continues the previous position in its provider's log, and the last one must end at this log's
// base. So the entries are those that this log has lost, whatever the providers know to be committed.
#pragma once

#include <set>

#include "consensus/replica.h"
#include "monitor/sync/sync_requester.h"

namespace seqlink::monitor {

class StoreCompleter {
 public:
  // Receives the durable staging store, or nothing after a failure.
  using Completion = std::function<void(std::optional<SyncedStore>)>;

  StoreCompleter(Volume& volume, Environment& environment, Completion complete)
      : volume_(volume), environment_(environment), complete_(std::move(complete)) {}

  // Asks the next of `providers` for the entries after `store` if that is due. Precondition: it is not
  // running.
  void search_provider(consensus::Replica& replica, const std::set<consensus::MonitorId>& providers,
                       consensus::Position store);
  // Starts to run with the answer to that search. `target` is the log's base.
  void start_completion(std::vector<consensus::Entry> entries, consensus::Position target);
  // These two have no effect unless it is running.
  void handle_tick(consensus::Replica& replica, const std::set<consensus::MonitorId>& providers);
  void handle_entries(std::vector<consensus::Entry> entries);

  [[nodiscard]] bool is_running() const { return staging_ != nullptr; }

 private:
  struct Staging;

  void request_entries(consensus::Replica& replica, const std::set<consensus::MonitorId>& providers,
                       consensus::Position previous);
  void abandon_completion(const std::string& reason);

  Volume& volume_;
  Environment& environment_;
  Completion complete_;

  std::shared_ptr<Staging> staging_;  // Its contents are used only on Lane::stage.
  consensus::Position position_;      // Of the staging store.
  consensus::Position target_;
  bool is_applying_ = false;
  std::size_t provider_index_ = 0;
  std::size_t unanswered_count_ = 0;
  TimePoint next_request_time_;
};

}  // namespace seqlink::monitor
