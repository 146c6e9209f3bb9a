// Limits the pending requests of all clients together. The owner serializes all calls.
//
// Past the limits, only a small request of a client with nothing pending is admitted, up to twice the limits.
// So busy or stuck clients cannot lock out the others.
#pragma once

#include <cstddef>
#include <string>
#include <unordered_map>

namespace seqlink::monitor {

class RequestQuota {
 public:
  static constexpr std::size_t kMaxRequestsPerClient = 4096;
  static constexpr std::size_t kMaxSmallRequestBytes = std::size_t{64} << 10;

  // max_bytes can be exceeded by one request, so that small requests cannot starve a large one.
  RequestQuota(std::size_t max_count, std::size_t max_bytes,
               std::size_t max_count_per_client = kMaxRequestsPerClient)
      : max_count_(max_count), max_bytes_(max_bytes), max_count_per_client_(max_count_per_client) {}

  [[nodiscard]] bool try_admit_request(const std::string& client_name, std::size_t size_bytes) {
    const auto client = counts_by_client_.find(client_name);
    const std::size_t client_count = client == counts_by_client_.end() ? 0 : client->second;
    const std::size_t factor = client_count == 0 && size_bytes <= kMaxSmallRequestBytes ? 2 : 1;
    if (client_count >= max_count_per_client_ || request_count_ >= factor * max_count_ ||
        byte_count_ >= factor * max_bytes_) {
      return false;
    }
    ++(client_count == 0 ? counts_by_client_[client_name] : client->second);
    ++request_count_;
    byte_count_ += size_bytes;
    return true;
  }

  // Admits a request that another limit bounds.
  void add_request(const std::string& client_name, std::size_t size_bytes) {
    ++counts_by_client_[client_name];
    ++request_count_;
    byte_count_ += size_bytes;
  }

  // Precondition: the request was admitted.
  void release_request(const std::string& client_name, std::size_t size_bytes) {
    const auto client = counts_by_client_.find(client_name);
    if (--client->second == 0) counts_by_client_.erase(client);
    --request_count_;
    byte_count_ -= size_bytes;
  }

  [[nodiscard]] std::size_t get_request_count() const { return request_count_; }
  [[nodiscard]] std::size_t get_request_count(const std::string& client_name) const {
    const auto client = counts_by_client_.find(client_name);
    return client == counts_by_client_.end() ? 0 : client->second;
  }
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }

 private:
  std::size_t max_count_;
  std::size_t max_bytes_;
  std::size_t max_count_per_client_;
  std::size_t request_count_ = 0;
  std::size_t byte_count_ = 0;
  std::unordered_map<std::string, std::size_t> counts_by_client_;
};

}  // namespace seqlink::monitor
