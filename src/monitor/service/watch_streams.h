// Pushes the changes that this monitor applies, in any role, to the clients that have subscribed to their
// prefixes. Sans-I/O, and owned by the node's thread. See docs/reference/client-protocol.md.
//
// A stream reads no disk and keeps no history. Each message states a fact about the committed log and the
// versions that it covers, so it is encoded once for all subscribers, and a client detects what it lacks.
// Whatever does not fit is left to that client's Watch requests: large changes become a gap, and the stream
// of a slow or unauthorized client ends.
//
// Invariant: the messages of a stream leave in the order of output_, and none follows one that was dropped.
#pragma once

#include <deque>
#include <set>

#include "client/protocol.h"
#include "monitor/service/read_index_source.h"
#include "monitor/service/watch_quota.h"
#include "monitor/state/access_policy.h"
#include "monitor/state/state_machine.h"
#include "monitor/state/write_history.h"

namespace seqlink::monitor {

class WatchStreams {
 public:
  static constexpr std::size_t kMaxSubscriptionCount = 65536;
  static constexpr std::size_t kMaxPrefixBytes = std::size_t{16} << 20;
  // Changes collect while the previous ones are being sent. Beyond this size, they become gaps.
  static constexpr std::size_t kMaxCollectedBytes = std::size_t{8} << 20;
  // These bound one call of send_messages to about a millisecond.
  static constexpr std::size_t kMaxBatchMessageCount = 128;
  static constexpr std::size_t kMaxBatchBytes = std::size_t{1} << 20;

  // `grants` and `quotas` are always those of the applied policy. After `progress_bytes` of log, clients
  // learn the version.
  WatchStreams(std::uint64_t progress_bytes, const GrantTable& grants, const client::QuotaTable& quotas,
               ReadIndexSource& read_indexes, Environment& environment)
      : progress_bytes_(progress_bytes),
        grants_(grants),
        read_indexes_(read_indexes),
        environment_(environment),
        quota_(quotas, kMaxSubscriptionCount, kMaxPrefixBytes) {}

  // Call at the start, and after a sync has replaced the store. Ends every stream.
  void set_store_state(const StoreState& state, WritePosition position);
  void handle_request(const std::string& client_name, const ClientKeys& client_keys,
                      const client::proto::StreamControl& request);
  void remove_stream(const std::string& client_name);
  // `position` is that of the last write through `entry`.
  void handle_applied_entry(const AppliedEntry& entry, WritePosition position);
  void handle_policy_change() { ++policy_number_; }
  void handle_confirmed_reads(const consensus::ConfirmedReads& confirmed);
  // Call when the role, the term or the leader's session changes. The next heartbeat is due at once, and asks
  // the clients for their watch counts.
  void handle_leader_change();
  // Call after each batch of inputs.
  void send_messages();
  // Sends everything through the applied version now. Returns the names of the recipients.
  [[nodiscard]] std::vector<std::string> flush_streams();

  [[nodiscard]] std::size_t get_subscription_count() const { return quota_.get_watch_count(); }

 private:
  struct Stream {
    std::string client_name;
    ClientKeys client_keys;
    std::uint64_t id = 0;
    std::set<std::string_view> prefixes;  // They point into topics_.
    std::uint64_t sent_bytes = 0;         // These two count the payloads of CHANGES.
    std::uint64_t acknowledged_bytes = 0;
    std::uint64_t checked_policy_number = 0;
    bool has_ended = false;
  };

  // The subscribers of one prefix.
  struct Topic {
    std::map<std::string_view, std::shared_ptr<Stream>> streams;  // By client name.
    std::uint64_t resume_version = 0;                             // Of the last message in output_.
  };

  // The changes of one topic after its resume_version.
  struct CollectedChanges {
    client::proto::WatchEvents events;
    std::size_t byte_count = 0;
    std::optional<std::uint64_t> first_omitted_version;
  };

  struct Output {
    std::shared_ptr<Stream> stream;
    Message message;
    bool needs_acknowledgement = false;
  };

  struct Heartbeat {
    consensus::ReadId read_id;
    std::optional<consensus::LogIndex> read_index;
  };

  void add_subscription(const std::shared_ptr<Stream>& stream, const client::proto::StreamControl& request);
  void remove_subscription(Stream& stream, std::string_view prefix);
  void end_stream(const std::shared_ptr<Stream>& stream);
  [[nodiscard]] bool may_read_prefix(const Stream& stream, std::string_view prefix) const;
  void collect_change(CollectedChanges& changes, const std::string& key, const std::string* value);
  [[nodiscard]] Message encode_events(client::proto::WatchEvents::Kind kind,
                                      client::proto::WatchEvents events) const;
  void queue_collected_changes();
  void queue_progress(client::proto::WatchEvents::Kind kind);
  [[nodiscard]] bool poll_heartbeat();
  void send_next_output();

  const std::uint64_t progress_bytes_;
  const GrantTable& grants_;
  ReadIndexSource& read_indexes_;
  Environment& environment_;

  // These four describe the store after the same entry.
  consensus::LogIndex applied_index_;
  std::uint64_t version_ = 0;
  std::uint64_t first_version_ = 0;
  WritePosition position_;

  std::uint64_t policy_number_ = 0;
  WatchQuota quota_;
  std::map<std::string, std::shared_ptr<Stream>> streams_;  // By client name.
  std::map<std::string, Topic, std::less<>> topics_;        // By prefix. None is empty.
  std::map<std::string_view, CollectedChanges> collected_;  // The keys point into topics_.
  std::size_t collected_bytes_ = 0;
  ClientCommand command_;  // A buffer of handle_applied_entry.
  std::deque<Output> output_;
  bool is_continuation_scheduled_ = false;
  std::uint64_t log_bytes_since_progress_ = 0;
  std::optional<Heartbeat> heartbeat_;
  TimePoint next_heartbeat_time_;
  std::uint64_t count_generation_ = 1;
};

}  // namespace seqlink::monitor
