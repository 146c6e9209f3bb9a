#include "messenger/peer_resolver.h"

#include <algorithm>
#include <condition_variable>
#include <map>

#include "common/log.h"
#include "common/mutex.h"
#include "common/thread.h"

namespace seqlink::detail {

class PeerResolver::State : public std::enable_shared_from_this<State> {
 public:
  State(AddressHandler on_address, PeerResolverOptions options)
      : on_address_(std::move(on_address)), options_(std::move(options)) {}

  bool set_peer_address(const std::string& peer_name, const Address& address) {
    const MutexLock lock(mutex_);
    if (const auto peer = peers_.find(peer_name); peer != peers_.end()) {
      if (peer->second.address == address) return true;
      --hosts_.at(peer->second.address.ip).peer_count;
      peers_.erase(peer);
      changed_.notify_all();
    }
    if (!is_host_name(address.ip)) return false;
    if (is_stopped_ || (!hosts_.contains(address.ip) && !start_host_thread(address.ip))) return true;
    Host& host = hosts_[address.ip];
    ++host.peer_count;
    Peer& peer = peers_[peer_name] = {.address = address};
    update_peer_ip(peer_name, peer, host);
    return true;
  }

  void handle_dial_failure(const std::string& peer_name) {
    const MutexLock lock(mutex_);
    const auto found = peers_.find(peer_name);
    if (found == peers_.end()) return;
    Peer& peer = found->second;
    Host& host = hosts_.at(peer.address.ip);
    if (!std::exchange(host.needs_retry, true)) changed_.notify_all();
    if (peer.remaining_rotation_count == 0) return;
    --peer.remaining_rotation_count;
    const auto next_ip = std::ranges::find(host.ips, peer.ip) + 1;
    select_ip(peer_name, peer, next_ip == host.ips.end() ? host.ips.front() : *next_ip);
  }

  void stop_resolving() {
    const MutexLock lock(mutex_);
    is_stopped_ = true;
    peers_.clear();
    for (auto& [name, host] : hosts_) host.peer_count = 0;
    changed_.notify_all();
  }

 private:
  // Exists for as long as its thread runs, which ends once peer_count is 0.
  struct Host {
    std::vector<std::string> ips;  // From the last successful lookup.
    std::size_t peer_count = 0;
    bool needs_retry = false;
    std::string last_error;
  };

  struct Peer {
    Address address;
    std::string ip;  // One of its host's `ips`, or empty if there is none.
    // Until the next lookup. A new address is dialed at once, so unlimited rotation would bypass the backoff.
    std::size_t remaining_rotation_count = 0;
  };

  bool start_host_thread(const std::string& host_name) {
    auto thread = create_library_thread(
        "seqlink-resolve", [self = shared_from_this(), host_name] { self->follow_host(host_name); });
    if (!thread) {
      SEQLINK_LOG(error, "cannot resolve {}: {}", host_name, thread.error().message);
      return false;
    }
    thread->detach();
    return true;
  }

  void follow_host(const std::string& host_name) {
    const MutexLock lock(mutex_);
    Host& host = hosts_.at(host_name);
    const auto is_unused = [&] { return host.peer_count == 0; };
    while (!is_unused()) {
      mutex_.unlock();
      auto ips = options_.resolve(host_name);
      mutex_.lock();
      if (is_unused()) break;
      apply_lookup(host_name, host, std::move(ips));
      const TimePoint refresh_time = Clock::now() + options_.refresh_interval;
      const TimePoint retry_time = Clock::now() + options_.retry_interval;
      while (
          !is_unused() &&
          mutex_.wait_until(changed_, host.needs_retry ? retry_time : std::max(retry_time, refresh_time)) !=
              std::cv_status::timeout) {
      }
    }
    hosts_.erase(host_name);
  }

  void apply_lookup(const std::string& host_name, Host& host, Result<std::vector<std::string>> ips)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    host.needs_retry = !ips;
    const std::string error = ips ? "" : ips.error().message;
    if (std::exchange(host.last_error, error) != error && !ips) {
      SEQLINK_LOG(warning, "cannot resolve {}, retrying: {}", host_name, error);
    }
    if (ips) host.ips = std::move(*ips);
    for (auto& [peer_name, peer] : peers_) {
      if (peer.address.ip == host_name) update_peer_ip(peer_name, peer, host);
    }
  }

  void update_peer_ip(const std::string& peer_name, Peer& peer, const Host& host) {
    if (host.ips.empty()) return;
    peer.remaining_rotation_count = host.ips.size() - 1;
    if (std::ranges::find(host.ips, peer.ip) == host.ips.end()) select_ip(peer_name, peer, host.ips.front());
  }

  void select_ip(const std::string& peer_name, Peer& peer, const std::string& ip) {
    peer.ip = ip;
    on_address_(peer_name, {ip, peer.address.port});
  }

  const AddressHandler on_address_;
  const PeerResolverOptions options_;
  Mutex mutex_;  // Held during on_address_, so its calls keep their order.
  std::condition_variable changed_;
  std::map<std::string, Host> hosts_ ABSL_GUARDED_BY(mutex_);
  std::map<std::string, Peer> peers_ ABSL_GUARDED_BY(mutex_);
  bool is_stopped_ ABSL_GUARDED_BY(mutex_) = false;
};

PeerResolver::PeerResolver(AddressHandler on_address, PeerResolverOptions options)
    : state_(std::make_shared<State>(std::move(on_address), std::move(options))) {}

bool PeerResolver::set_peer_address(const std::string& peer_name, const Address& address) {
  return state_->set_peer_address(peer_name, address);
}

void PeerResolver::handle_dial_failure(const std::string& peer_name) {
  state_->handle_dial_failure(peer_name);
}

void PeerResolver::stop_resolving() { state_->stop_resolving(); }

}  // namespace seqlink::detail
