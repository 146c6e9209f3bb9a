// The one stream of a client, on which a monitor pushes the changes under all prefixes that it watches.
//
// The stream only saves requests. A watch takes from a message what continues its own version, and polls the
// leader whenever the stream does not cover it. So a stream may end at any time, and every error of a watch
// comes from a request.
//
// One mutex guards this object and all watches of the client.
#pragma once

#include <set>

#include "client/request_router.h"

namespace seqlink::client {

class WatchStream final : public StreamListener, public std::enable_shared_from_this<WatchStream> {
 public:
  using Entries = google::protobuf::RepeatedPtrField<proto::Entry>;

  // Both functions run with the mutex held.
  class Subscriber {
   public:
    // `entries` are all changes above `after_version` and through `index`.
    virtual void add_streamed_changes(std::uint64_t after_version, const Entries& entries,
                                      std::uint64_t index) = 0;
    // Its coverage may have changed. It may remove itself.
    virtual void poll_if_needed() = 0;

   protected:
    ~Subscriber() = default;
  };

  enum class Coverage {
    none,      // No stream is open.
    behind,    // The stream continues from a later version.
    complete,  // The stream will bring the next change, or poll_if_needed will run.
  };

  explicit WatchStream(std::shared_ptr<RequestRouter> router) : router_(std::move(router)) {}

  [[nodiscard]] RequestRouter& get_router() const { return *router_; }
  [[nodiscard]] std::unique_lock<std::mutex> acquire_mutex() { return std::unique_lock(mutex_); }
  // Also runs the deferred actions.
  void release_mutex(std::unique_lock<std::mutex> lock);

  void handle_events(const Session& session, const proto::WatchEvents& events,
                     std::size_t size_bytes) override;
  void handle_disconnect(const Session& session) override;
  void handle_close() override;

  // The rest needs the mutex.
  void defer_action(std::function<void()> action) { deferred_actions_.push_back(std::move(action)); }
  void add_subscriber(const std::string& prefix, Subscriber& subscriber);
  void remove_subscriber(const std::string& prefix, Subscriber& subscriber);
  // Call when the leader has answered a watch. It has then verified what this client has seen.
  void open_if_due();
  // Precondition: `prefix` has a subscriber.
  [[nodiscard]] Coverage get_coverage(const std::string& prefix, std::uint64_t version) const;

 private:
  struct Topic {
    std::set<Subscriber*> subscribers;
    std::uint64_t subscription_id = 0;
    // Set once the monitor has answered. The stream has brought no change above it, and will bring every one.
    std::optional<std::uint64_t> resume_version;
  };
  using Topics = std::map<std::string, Topic>;

  struct OpenStream {
    Session session;
    std::uint64_t id = 0;
    TimePoint open_time;
    TimePoint heartbeat_deadline;
    TaskHandle timeout_task;
    bool is_confirmed = false;           // Until then, the session's messages belong to an earlier stream.
    bool has_failed = false;             // A request was not sent.
    std::uint64_t count_generation = 0;  // Of the last heartbeat.
    std::uint64_t received_bytes = 0;
    std::uint64_t acknowledged_bytes = 0;
    std::map<std::uint64_t, Topics::iterator> unanswered_topics;  // By subscription ID.
    std::uint64_t last_sent_subscription_id = 0;
    std::size_t outstanding_subscription_count = 0;
  };

  // These require an open stream.
  void send_request(proto::StreamControl::Kind kind, proto::StreamControl control = {});
  void queue_subscription(Topics::iterator topic);
  void send_subscriptions();
  void apply_events(const proto::WatchEvents& events, std::size_t size_bytes);
  void confirm_subscription(const proto::WatchEvents& events);
  void deliver_changes(const proto::WatchEvents& events, std::size_t size_bytes);
  void schedule_timeout(TimePoint time);
  void close_stream();
  void abandon_stream();

  void handle_timeout(std::uint64_t stream_id);

  const std::shared_ptr<RequestRouter> router_;
  std::mutex mutex_;
  std::vector<std::function<void()>> deferred_actions_;
  Topics topics_;  // By prefix. None is empty.
  std::optional<OpenStream> stream_;
  std::uint64_t last_id_ = 0;  // Streams and subscriptions share one sequence.
  TimePoint next_open_time_;
  Duration reopen_delay_{};
};

}  // namespace seqlink::client
