// The application's handlers: they record each delivery and reset, reply, forward under the channel rule,
// and pass deferred confirmations to a worker thread.
#pragma once

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <set>
#include <shared_mutex>
#include <thread>

#include "traffic.h"

namespace audit {

class Receiver {
 public:
  Receiver(const Json& options, Traffic& traffic);

  [[nodiscard]] seqlink::Handlers make_handlers();

  // Blocks every on_message for as long as the caller holds the lock.
  [[nodiscard]] std::unique_lock<std::shared_mutex> block_handlers();
  // For `duration`, keeps the tokens of that peer's messages, or pauses each channel on which one arrives.
  // Affects only the first `channel_count` channels.
  void withhold_peer(std::uint32_t peer_index, seqlink::Channel channel_count, seqlink::Duration duration,
                     bool pauses_delivery);
  // Drops the confirmation of that peer's next message, in the handler or on the worker thread.
  void abandon_next_delivery(std::uint32_t peer_index);

 private:
  struct HeldDelivery {
    seqlink::Session session;
    seqlink::Payload payload;
    seqlink::DeferredConfirmation confirmation;
    TrafficRecord* record = nullptr;
    MessageSpec spec;
    bool is_paused = false;
  };
  struct Withholding {
    seqlink::TimePoint end_time;
    bool pauses_delivery = false;
  };

  void handle_message(seqlink::Delivery& delivery);
  void handle_writable(const seqlink::Session& session);
  void handle_connection_change(const seqlink::Session& session, const seqlink::ConnectionChange& change);
  void handle_reset(const seqlink::Session& session, const seqlink::ResetNotice& notice);

  // These need mutex_.
  void forward_delivery(const seqlink::Delivery& delivery, const TrafficHeader& header, HeldDelivery held);
  void schedule_release(HeldDelivery held, std::uint32_t peer_index);
  void pause_channel(HeldDelivery& held);
  void release_delivery(HeldDelivery& held);

  void run_worker(const std::stop_token& stop_token);

  Traffic& traffic_;
  const std::vector<std::string> forward_names_;
  const std::uint32_t token_percent_;
  // Otherwise it forwards on the same channel, as every link of a ring but one does.
  const bool increments_channel_;
  const seqlink::Channel last_ring_channel_;
  const std::chrono::microseconds handler_delay_;
  std::shared_mutex handler_mutex_;

  std::mutex mutex_;
  std::condition_variable_any release_condition_;
  std::multimap<seqlink::TimePoint, HeldDelivery> deliveries_by_release_time_;
  std::map<std::uint64_t, std::deque<HeldDelivery>> blocked_forwards_;  // By the next hop's session ID.
  std::map<std::pair<std::uint32_t, seqlink::Channel>, Withholding> withholdings_;  // By peer index.
  std::set<std::pair<std::uint64_t, seqlink::Channel>> paused_channels_;
  std::set<std::uint32_t> peers_to_abandon_;

  std::jthread worker_;
};

}  // namespace audit
