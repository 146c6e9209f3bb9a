#include "consensus/lost_writes.h"

#include "common/result.h"
#include "consensus/state.h"

namespace seqlink::consensus {

Result<LogWrite> plan_loss_acceptance(MonitorId id, const LogMetadata& metadata, const AppliedState& store,
                                      LogReader& reader, WallTime now, std::uint64_t random,
                                      const RecordedLists& recorded_lists) {
  const Config config{.id = id, .recorded_lists = recorded_lists};
  Result<Log> log = Log::load_entries(metadata, store.position, reader, config);
  SEQLINK_RETURN_IF_ERROR(log);
  State state(config, metadata, std::move(*log), [random] { return random; });
  state.load_store(store);
  const bool is_only_member =
      state.get_membership().members.size() == 1 && state.get_membership().has_voter(id);
  if (is_only_member) {
    state.raise_term(get_next_history_term(state.get_term(), now));
    state.append_fork(state.draw_history_id());
  }
  state.set_initialized();
  if (!is_only_member) state.set_abstaining();
  state.start_write();
  LogWrite write = std::move(state.ready.write).value();
  write.metadata.committed_state.clear();
  return write;
}

}  // namespace seqlink::consensus
