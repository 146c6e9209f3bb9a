// The limits on watches. Owned by the node's thread.
//
// The watches themselves are spread over all monitors, so each client reports its own count to the leader.
// After a failover, the heartbeats of the streams ask for those counts again. What a client that reports
// nothing can hold is bounded on each monitor by its WatchQuota.
#pragma once

#include <map>
#include <string>
#include <unordered_map>

#include "client/quota_table.h"

namespace seqlink::monitor {

[[nodiscard]] inline std::uint64_t get_max_watch_count(const client::QuotaTable& quotas,
                                                       std::string_view certificate_name) {
  if (get_peer_role(certificate_name) == PeerRole::admin) return UINT64_MAX;
  return quotas.get_limits(certificate_name).max_watches.value_or(UINT64_MAX);
}

class WatchCounts {
 public:
  using Totals = std::map<std::string, std::uint64_t, std::less<>>;  // By certificate name. None is 0.

  // A client can report through several sessions. Its count ends with the one that has reported last.
  void set_count(const std::string& session_name, const std::string& client_id, std::uint32_t count) {
    std::string key = make_client_key(session_name, client_id);
    remove_session(session_name);
    if (const auto previous = sessions_by_client_.find(key); previous != sessions_by_client_.end())
      remove_session(std::string(previous->second));
    if (count == 0) return;
    totals_[std::string(get_certificate_name(session_name))] += count;
    sessions_by_client_[key] = session_name;
    reports_[session_name] = {std::move(key), count};
  }

  void remove_session(const std::string& session_name) {
    const auto report = reports_.extract(session_name);
    if (!report) return;
    sessions_by_client_.erase(report.mapped().client_key);
    const auto total = totals_.find(get_certificate_name(session_name));
    total->second -= report.mapped().count;
    if (total->second == 0) totals_.erase(total);
  }

  void remove_sessions_with_suffix(std::string_view suffix) {
    std::vector<std::string> names;
    for (const auto& [name, report] : reports_) {
      if (name.ends_with(suffix)) names.push_back(name);
    }
    for (const std::string& name : names) remove_session(name);
  }

  // The total of the client's tenant, if the client had `count`.
  [[nodiscard]] std::uint64_t get_total_with(const std::string& session_name, const std::string& client_id,
                                             std::uint32_t count) const {
    const auto session = sessions_by_client_.find(make_client_key(session_name, client_id));
    const std::uint32_t own_count =
        session == sessions_by_client_.end() ? 0 : reports_.at(session->second).count;
    return get_total(get_certificate_name(session_name)) - own_count + count;
  }

  [[nodiscard]] std::uint64_t get_total(std::string_view tenant_name) const {
    const auto found = totals_.find(tenant_name);
    return found == totals_.end() ? 0 : found->second;
  }
  [[nodiscard]] const Totals& get_totals() const { return totals_; }

 private:
  struct Report {
    std::string client_key;
    std::uint32_t count = 0;  // Not 0.
  };

  // Some reports of a client of release 0.5.0 lack the ID.
  [[nodiscard]] std::string make_client_key(const std::string& session_name,
                                            const std::string& client_id) const {
    if (!client_id.empty()) return std::string(get_certificate_name(session_name)) + "/" + client_id;
    const auto report = reports_.find(session_name);
    return report == reports_.end() ? session_name : report->second.client_key;
  }

  std::unordered_map<std::string, Report> reports_;  // By session name.
  std::unordered_map<std::string, std::string> sessions_by_client_;
  Totals totals_;
};

// The subscriptions or the requests that one monitor holds for watches. A tenant with few of them can exceed
// the limits for all, up to twice, so that others cannot lock it out.
class WatchQuota {
 public:
  static constexpr std::size_t kReservedCountPerTenant = 16;
  // The requests of a closed watch can remain for some seconds, so a tenant can exceed its quota by this.
  static constexpr std::size_t kClosedWatchCount = 1024;

  WatchQuota(const client::QuotaTable& quotas, std::size_t max_count, std::size_t max_bytes)
      : quotas_(quotas), max_count_(max_count), max_bytes_(max_bytes) {}

  [[nodiscard]] bool try_admit_watch(std::string_view client_name, std::size_t size_bytes) {
    const auto tenant = counts_by_tenant_.try_emplace(std::string(get_certificate_name(client_name))).first;
    const std::size_t factor = tenant->second < kReservedCountPerTenant ? 2 : 1;
    const bool is_above_quota =
        tenant->second >= kClosedWatchCount &&
        tenant->second - kClosedWatchCount >= get_max_watch_count(quotas_, tenant->first);
    if (is_above_quota || watch_count_ >= factor * max_count_ || byte_count_ >= factor * max_bytes_) {
      if (tenant->second == 0) counts_by_tenant_.erase(tenant);
      return false;
    }
    ++tenant->second;
    ++watch_count_;
    byte_count_ += size_bytes;
    return true;
  }

  // Precondition: the watch was admitted.
  void release_watch(std::string_view client_name, std::size_t size_bytes) {
    const auto tenant = counts_by_tenant_.find(std::string(get_certificate_name(client_name)));
    if (--tenant->second == 0) counts_by_tenant_.erase(tenant);
    --watch_count_;
    byte_count_ -= size_bytes;
  }

  [[nodiscard]] std::size_t get_watch_count() const { return watch_count_; }

 private:
  const client::QuotaTable& quotas_;
  std::size_t max_count_;
  std::size_t max_bytes_;
  std::size_t watch_count_ = 0;
  std::size_t byte_count_ = 0;
  std::unordered_map<std::string, std::size_t> counts_by_tenant_;
};

}  // namespace seqlink::monitor
