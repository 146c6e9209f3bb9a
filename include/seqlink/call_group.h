// Call groups: one request for each of several peers, which completes with enough replies. A group can
// replace a failed or late call by a call to a spare. See docs/guides/call-groups.md.
//
// Each target, and each spare that choose_spare returns, is one call. Calls are numbered from 0 in that
// order. Each one's result is reported exactly once: as one of CallGroupResult::replies, or to
// on_other_result.
//
// A group's functions run on dispatch threads with no library lock held, and never inside call_group or
// cancel. A call's result is reported as a handler of its session. So with several dispatch threads, the
// functions of one group can overlap, except that choose_spare never overlaps itself. They must not throw.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <span>

#include "seqlink/messenger.h"

namespace seqlink {

struct CallTarget {
  Session session;
  Message request;
};

// Why a call needs a spare.
enum class SpareCause : std::uint8_t {
  late,         // It is outstanding, and Session::is_late. The spare is a hedge, and needs budget.
  failed,       // It was rejected, or has ended without an accepted reply. The spare needs budget.
  peer_failed,  // Its session was reset, or is not Session::is_available. The spare needs no budget.
};

struct SpareRequest {
  std::size_t call_index = 0;  // Of the call that needs a spare.
  SpareCause cause = SpareCause::late;
  // The session of each call so far, by call index. The spare's call index is its size.
  std::span<const Session> used_sessions;
};

struct CallGroupOptions {
  // The replies, each of another peer, that complete the group. 0 means the number of targets.
  std::size_t required_count = 0;

  // Of the group and all its calls, from the start of the group. It must be positive. Duration::max() means
  // none.
  Duration timeout{};

  // Returns a spare, or nothing. Without it, the targets are fixed. It runs only while fewer than
  // required_count calls have replied or are on time. The replaced call continues, and its reply still
  // counts. While such a call is outstanding without a spare, the group asks again as its age doubles.
  //
  // Return a session that is available, and neither late nor overloaded. The budget for spares is a tenth of
  // the calls, saved for up to 10 s, as in RetryBudget. A spare ends as never sent with:
  // - would_block, if it is overloaded, unless the cause is peer_failed;
  // - invalid_argument, if it would be invalid as a target, is among used_sessions, or its peer has an
  //   outstanding call or a counted reply in this group;
  // - cancelled, if the group has ended meanwhile.
  std::function<std::optional<CallTarget>(const SpareRequest&)> choose_spare{};

  // Optional. Follows each choose_spare that has returned a spare, as the next function on that thread, once
  // the spare has its position in its channel. An application that numbers its messages unlocks them here.
  std::function<void(std::size_t call_index)> on_spare_started{};

  // Whether a late call gets a spare. A hedged write is safe only if each replica compares a version that
  // the client has assigned, because the late copy can arrive after a later write.
  bool hedges_late_calls = true;

  // Optional. Sees each reply first, when it arrives, also after the group has ended. If it returns false,
  // as for a wrong checksum, the call counts as failed.
  std::function<bool(std::size_t call_index, const Delivery& reply)> accept_reply{};

  // Gets each call that fails, or ends after the group, so that the application can repair its replica. A
  // call that is never sent is reported at once, and before its channel continues (see
  // CallResult::is_never_sent). A failure that ends the group is reported before the group's callback runs.
  // Required unless the targets are fixed and all are needed. Without it, each replica that is missing from
  // the replies of a failed group may or may not get its request.
  std::function<void(std::size_t call_index, const Session&, CallResult&)> on_other_result{};
};

// The reply was confirmed when it arrived, and no longer counts against the inbox limit.
struct CallGroupReply {
  std::size_t call_index = 0;
  Session session;
  Message message;
};

// A success has required_count replies. An error is `cancelled`, or that of the last call that failed, which
// is corrupt_data if accept_reply refused its reply. It exists only during the callback, which may move from
// the replies.
struct CallGroupResult : Expected<void, ErrorCode> {
  std::span<CallGroupReply> replies;  // In the order of their arrival. A failed group has fewer.
  std::size_t spare_count = 0;
  std::size_t hedge_count = 0;  // The spares for late calls.
};

// After a success, it runs as the handler of the last reply.
using CallGroupCallback = std::function<void(CallGroupResult&)>;

// A copyable handle to a group. Destroying it does not cancel the group. It may outlive its Messenger.
class CallGroupHandle {
 public:
  CallGroupHandle() = default;
  explicit CallGroupHandle(std::weak_ptr<detail::CallGroup> group) : group_(std::move(group)) {}

  // Cancels each outstanding call, as CallHandle::cancel does, also after the group has ended. Returns true
  // if the group was pending. Its callback then gets `cancelled`. Does not wait.
  bool cancel() const;

 private:
  std::weak_ptr<detail::CallGroup> group_;
};

// Calls each of `targets`, which are distinct peers of one messenger. Safe from any thread, and never blocks.
// If it succeeds, `callback` runs exactly once. Otherwise nothing is sent, and no function runs.
//
// A call for which its session has no room is deferred, in order. Once required_count calls are accepted,
// the others stay deferred only while their channel has deferred less than 1/32 of send_queue_limit_bytes.
// Beyond that, they end as never sent, with unavailable. Calls continue after the group has ended.
//
// In on_message or a callback for a message on a channel below those of all requests, this is the overload
// below, with that delivery as the source.
//
// Errors: invalid_argument, message_too_large, shutting_down, resource_exhausted, used_after_fork, and
// would_block: fewer than required_count targets have room, and on_writable follows for one of the others. A
// target whose peer has failed causes no error. Its call fails, or gets a spare.
[[nodiscard]] Result<CallGroupHandle> call_group(std::span<const CallTarget> targets,
                                                 CallGroupOptions options, CallGroupCallback callback);

// The same on behalf of a received message. The calls and spares are forwards, as in
// DeliveryContext::call_or_defer, so their channels must be above that of `source`, and would_block does not
// occur. Deferred calls pause the source's channel and delay its confirmation, but only until required_count
// calls are accepted. Only for those can a thread that is not a dispatch thread wait for memory.
[[nodiscard]] Result<CallGroupHandle> call_group(const DeliveryContext& source,
                                                 std::span<const CallTarget> targets,
                                                 CallGroupOptions options, CallGroupCallback callback);

}  // namespace seqlink
