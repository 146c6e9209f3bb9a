// Messenger configuration.
#pragma once

#include <array>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <limits>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "seqlink/buffer_pool.h"
#include "seqlink/credentials.h"
#include "seqlink/types.h"

namespace seqlink {

enum class Security {
  encrypted,
  crc,  // Authenticates by TLS, then sends plain frames with CRC32C. Applies only if both sides choose it.
};

// When a process counts as joined. Until then, being superseded makes it continue with a higher incarnation.
enum class JoinPolicy {
  first_session,  // When its first session with a server opens. A session with a client does not count.
  manual,         // At Messenger::mark_joined.
};

// Which peers can supersede a process, by reporting a higher incarnation of its name.
enum class SupersedePolicy {
  // Daemons and monitors that listen. A client can only make the process continue with a higher
  // incarnation. See docs/concepts/guarantees.md.
  servers,
  // Monitors only. It always applies to a monitor and to a ClusterMember, which the map can also supersede.
  monitors,
};

inline constexpr std::uint32_t kMaxChannelWeight = 1000;

namespace detail {
// Replaces both queue limits and the message maxima of the MessengerConfig for one peer group.
struct GroupLimits {
  std::size_t queue_limit_bytes = 0;
  std::vector<std::size_t> channel_max_message_bytes;
};
}  // namespace detail

// Peers that cannot take resources from any others. A group has dispatch_threads, send_queue_limit_bytes and
// inbox_limit_bytes of its own.
struct PeerGroup {
  // Must depend only on the name, and must not call the messenger. Empty: every peer.
  std::function<bool(std::string_view peer_name)> contains_peer;
  // A client counts until its session ends, any other peer permanently. A further client evicts the newest
  // one of the certificate name with the most, if that has at least two more than its own. The counts are
  // relative to TenantLimits::weight. Others are refused.
  std::size_t max_peer_count = std::numeric_limits<std::size_t>::max();
  std::optional<Duration> session_timeout;  // Replaces that of the MessengerConfig.
  // Messenger::create adds this group's queue limits to those that must fit in the process's memory limit.
  // Set it to false only if the group's peers cannot fill them.
  bool reserves_memory = true;
  std::optional<detail::GroupLimits> fitted_limits{};  // Only the library sets it, for its own groups.
  // Gets a description of each refusal or eviction at max_peer_count. Must not block or call the messenger.
  std::function<void(std::string description)> on_peer_limit{};
};

struct MessengerConfig {
  std::string name;  // Must equal the common name of credentials.certificate_pem.
  Credentials credentials;
  // Created if missing, and locked. Holds the file `incarnation`. A client needs none.
  std::filesystem::path data_directory;
  // Port 0 picks a free port. Outgoing connections use the same IP address as their source, unless it is
  // 0.0.0.0 or ::. A client with a daemon's name can also dial a monitor from its route's source address.
  Address listen_address{"0.0.0.0", 0};
  std::map<std::string, Address> peer_addresses;  // See also Messenger::update_peer.

  // A client only dials. Any number of clients may share a name: peers see NAME#INSTANCE, with a new
  // random instance for each session, and forget it when the session ends.
  bool is_client = false;
  // The clients of one process that have the same name and client_index have the same ClientId, so one
  // blocklist entry fences them together. With another index, a fenced process can start over.
  std::uint64_t client_index = 0;
  Security security = Security::encrypted;
  JoinPolicy join_policy = JoinPolicy::first_session;
  // Until it has joined, the process connects only to names with this prefix.
  std::string peer_prefix_before_join;
  SupersedePolicy supersede_policy = SupersedePolicy::servers;

  std::size_t dispatch_threads = 1;  // The peers are divided into this many shards, each with an event loop.
  // Returns the shard of a new peer, modulo dispatch_threads. Must not block or call the messenger. If it is
  // empty, the shards take turns.
  std::function<std::size_t(std::string_view peer_name)> choose_shard{};
  // The application's threads run the shards, each through an ApplicationLoop. Those of peer_groups keep
  // threads of their own.
  bool application_loops = false;
  // After an event, a dispatch thread of the library polls for this long before it sleeps. That saves a
  // wake-up, which is most of the latency of a quiet daemon. Off, because polling takes the CPU from other
  // threads. Turn it on if each dispatch thread has a core of its own. See journal/shards.md.
  Duration busy_poll_time{};
  // While an event loop is behind, up to this many threads encrypt and send for it, if the dispatch threads
  // leave CPUs for them. They start on demand, and exit when idle.
  std::size_t max_io_threads = 4;
  // While its threads wait for a CPU, an event loop with 32 or more peers polls at an interval of up to 6 ms
  // instead of waking for each message. That saves CPU time on a saturated machine. Off, because beside
  // CPU-bound processes it only adds latency. Turn it on if dozens of daemons share each core. See
  // journal/real-host-defaults.md.
  bool limit_wakeups = false;
  // Runs the dispatch threads as SCHED_BATCH, so that a message does not preempt its sender. That saves 4 to
  // 12% of the CPU time when many daemons share the cores. Off, because threads that a handler starts inherit
  // the policy, and a woken loop waits for a CPU-bound thread's time slice. Turn it on if the machine has no
  // such threads. See journal/storm.md.
  bool batch_scheduling = false;
  // Runs handlers on a thread that does no I/O, so acks and handshakes never wait for one (by default they
  // wait up to 80 ms). Off, because the handoff costs CPU time for each message. Turn it on if handlers often
  // run for milliseconds. See journal/handler-thread.md.
  bool separate_handler_thread = false;
  // Totals over all peers. Under a memory limit of the process, the defaults shrink to fit.
  std::size_t send_queue_limit_bytes = std::size_t{1} << 30;
  std::size_t inbox_limit_bytes = std::size_t{1} << 30;
  // A payload is also at most 1/16 of the smaller queue limit on channels 0 to 3, and 1/256 on the others.
  std::size_t max_message_bytes = std::size_t{64} << 20;
  // If not empty, the largest payloads of channels 0, 1 and so on, in place of that rule. Later channels get
  // the 1/256. Each queue limit must be a little over twice the sum; Messenger::create names the exact value.
  std::vector<std::size_t> channel_max_message_bytes;
  // The requests that one channel of a session may have dispatched and unconfirmed, at least 1. Later ones
  // wait in the inbox, so that one peer cannot fill a worker's queue. A request is a call, or any message of
  // a channel on which the application uses reply. One that a worker has passed over does not count, and the
  // limit doubles for each 500 ms in which none is confirmed, so it cannot cause a deadlock.
  std::uint32_t max_requests_in_progress = 64;
  // Under overload, a channel refuses new messages so that each one and its answer wait about this long for
  // their dispatch, beyond the network's round trips. Bursts, replies and what message handlers send are not
  // refused. 0 turns that off for both directions of each session, and also the fair sharing of workers among
  // tenants.
  Duration target_queueing_delay = std::chrono::milliseconds(150);
  // For Messenger::list_slow_calls. The stages of an incoming call are exact to the kernel's tick of 1 to 10
  // ms.
  Duration slow_call_threshold = std::chrono::milliseconds(100);
  // Busy channels share a connection and a dispatch thread in these proportions, from 1 to kMaxChannelWeight.
  std::array<std::uint32_t, kChannelCount> channel_weights{1, 1, 1, 1, 1, 1, 1, 1};
  // Each received payload of at least this size starts at a multiple of it: 512 or 4096 for O_DIRECT. A power
  // of two of at most kMaxPayloadAlignmentBytes. The padding counts against inbox_limit_bytes.
  std::size_t payload_alignment_bytes = 1;

  // At least 10 ms each. A timeout above one year counts as one year.
  Duration handshake_timeout = std::chrono::seconds(5);
  // Keepalives are sent at a third of this while the peer waits for an answer, and at this interval
  // otherwise.
  Duration connection_timeout = std::chrono::seconds(6);
  Duration session_timeout = std::chrono::seconds(300);

  // A peer belongs to the first group that contains it. The remaining peers have the first dispatch thread.
  std::vector<PeerGroup> peer_groups;

  // Payloads are received into these buffers, which must be aligned to payload_alignment_bytes. If none is
  // free or fits, the payload gets the library's memory. Either way, its size counts against
  // inbox_limit_bytes.
  BufferPool receive_buffers{};
};

}  // namespace seqlink
