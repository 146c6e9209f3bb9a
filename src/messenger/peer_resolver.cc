#include "messenger/peer_resolver.h"

#include <algorithm>
#include <condition_variable>
#include <map>
#include <set>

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
      const auto host = hosts_.find(peer->second.address.ip);
      host->second.peer_names.erase(peer_name);
      if (host->second.peer_names.empty() && unschedule_lookup(*host)) hosts_.erase(host);
      peers_.erase(peer);
      changed_.notify_all();
    }
    if (!is_host_name(address.ip)) return false;
    if (is_stopped_) return true;
    const auto [host, is_new] = hosts_.try_emplace(address.ip);
    if (is_new) schedule_lookup(*host, Clock::now());
    host->second.peer_names.insert(peer_name);
    Peer& peer = peers_[peer_name] = {.address = address};
    update_peer_ip(peer_name, peer, host->second);
    keep_one_thread_idle();
    return true;
  }

  void handle_dial_failure(const std::string& peer_name) {
    const MutexLock lock(mutex_);
    const auto found = peers_.find(peer_name);
    if (found == peers_.end()) return;
    Peer& peer = found->second;
    HostEntry& entry = *hosts_.find(peer.address.ip);
    const Host& host = entry.second;
    if (host.retry_at < host.lookup_at && unschedule_lookup(entry)) schedule_lookup(entry, host.retry_at);
    if (peer.remaining_rotation_count == 0) return;
    --peer.remaining_rotation_count;
    const auto next_ip = std::ranges::find(host.ips, peer.ip) + 1;
    select_ip(peer_name, peer, next_ip == host.ips.end() ? host.ips.front() : *next_ip);
  }

  void resume_lookups() {
    const MutexLock lock(mutex_);
    if (!is_stopped_) keep_one_thread_idle();
  }

  void stop_resolving() {
    const MutexLock lock(mutex_);
    is_stopped_ = true;
    peers_.clear();
    changed_.notify_all();
  }

 private:
  // It is either in a schedule or being looked up.
  struct Host {
    std::vector<std::string> ips;  // From the last successful lookup.
    std::set<std::string> peer_names;
    TimePoint lookup_at;
    TimePoint retry_at;
    std::string last_error;  // Empty if the last lookup succeeded.
  };
  using HostEntry = std::pair<const std::string, Host>;
  using Schedule = std::set<std::pair<TimePoint, std::string>>;

  struct Peer {
    Address address;
    std::string ip;  // One of its host's `ips`, or empty if there is none.
    // Until the next lookup. A new address is dialed at once, so unlimited rotation would bypass the backoff.
    std::size_t remaining_rotation_count = 0;
  };

  Schedule& get_schedule(const Host& host) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    return host.last_error.empty() ? schedule_ : failed_schedule_;
  }

  void schedule_lookup(HostEntry& entry, TimePoint time) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    entry.second.lookup_at = time;
    get_schedule(entry.second).emplace(time, entry.first);
    changed_.notify_all();
  }

  // Returns false if the host is being looked up.
  bool unschedule_lookup(const HostEntry& entry) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    return get_schedule(entry.second).erase({entry.second.lookup_at, entry.first}) != 0;
  }

  // Any lookup can hang, so another thread must be ready for the other hosts.
  void keep_one_thread_idle() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    if (thread_count_ > lookup_count_ || thread_count_ >= std::min(kMaxThreadCount, hosts_.size())) return;
    auto thread =
        create_library_thread("seqlink-resolve", [self = shared_from_this()] { self->run_lookups(); });
    if (!thread) {
      SEQLINK_LOG(error, "cannot resolve host names: {}", thread.error().message);
      return;
    }
    thread->detach();
    ++thread_count_;
  }

  void run_lookups() {
    constexpr std::size_t kMaxIdleThreadCount = 2;
    const MutexLock lock(mutex_);
    while (!is_stopped_ && !hosts_.empty() && thread_count_ - lookup_count_ <= kMaxIdleThreadCount) {
      const Schedule::value_type* next = schedule_.empty() ? nullptr : &*schedule_.begin();
      if (!failed_schedule_.empty() && failed_lookup_count_ < kMaxThreadCount / 2 &&
          (next == nullptr || *failed_schedule_.begin() < *next))
        next = &*failed_schedule_.begin();
      if (const TimePoint time = next != nullptr ? next->first : TimePoint::max(); time > Clock::now()) {
        std::ignore = mutex_.wait_until(changed_, time);
      } else {
        look_up_host(*hosts_.find(next->second));
      }
    }
    --thread_count_;
  }

  void look_up_host(HostEntry& entry) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    auto& [host_name, host] = entry;
    unschedule_lookup(entry);
    const std::size_t failed_count = host.last_error.empty() ? 0 : 1;
    ++lookup_count_;
    failed_lookup_count_ += failed_count;
    keep_one_thread_idle();
    mutex_.unlock();
    auto ips = options_.resolve(host_name);
    mutex_.lock();
    --lookup_count_;
    failed_lookup_count_ -= failed_count;
    if (is_stopped_ || host.peer_names.empty()) {
      hosts_.erase(hosts_.find(host_name));
      changed_.notify_all();
      return;
    }
    const std::string error = ips ? "" : ips.error().message;
    if (std::exchange(host.last_error, error) != error && !ips) {
      SEQLINK_LOG(warning, "cannot resolve {}, retrying: {}", host_name, error);
    }
    host.retry_at = Clock::now() + options_.retry_interval;
    schedule_lookup(entry,
                    ips ? std::max(host.retry_at, Clock::now() + options_.refresh_interval) : host.retry_at);
    if (ips) host.ips = std::move(*ips);
    for (const std::string& peer_name : host.peer_names)
      update_peer_ip(peer_name, peers_.at(peer_name), host);
  }

  void update_peer_ip(const std::string& peer_name, Peer& peer, const Host& host) {
    if (host.ips.empty()) return;
    // If all fail, the peer is back at the address that worked last, so an outage does not change that.
    peer.remaining_rotation_count = host.ips.size() > 1 ? host.ips.size() : 0;
    if (std::ranges::find(host.ips, peer.ip) == host.ips.end()) select_ip(peer_name, peer, host.ips.front());
  }

  void select_ip(const std::string& peer_name, Peer& peer, const std::string& ip) {
    peer.ip = ip;
    on_address_(peer_name, {ip, peer.address.port});
  }

  const AddressHandler on_address_;
  const PeerResolverOptions options_;
  Mutex mutex_;  // Held during on_address_, so its calls keep their order.
  std::condition_variable_any changed_;
  std::map<std::string, Host> hosts_ ABSL_GUARDED_BY(mutex_);
  std::map<std::string, Peer> peers_ ABSL_GUARDED_BY(mutex_);
  Schedule schedule_ ABSL_GUARDED_BY(mutex_);
  Schedule failed_schedule_ ABSL_GUARDED_BY(mutex_);  // The hosts whose last lookup failed.
  std::size_t thread_count_ ABSL_GUARDED_BY(mutex_) = 0;
  std::size_t lookup_count_ ABSL_GUARDED_BY(mutex_) = 0;         // Running.
  std::size_t failed_lookup_count_ ABSL_GUARDED_BY(mutex_) = 0;  // Running, from failed_schedule_.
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

void PeerResolver::resume_lookups() { state_->resume_lookups(); }

void PeerResolver::stop_resolving() { state_->stop_resolving(); }

}  // namespace seqlink::detail
