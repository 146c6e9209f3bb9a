#include "bench/run/packet_relay.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <ifaddrs.h>
#include <linux/if_link.h>
#include <net/ethernet.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <map>

#include "bench/run/network.h"
#include "bench/workload/failure_domain.h"
#include "check/statistics.h"
#include "common/result.h"

namespace seqlink::bench {
namespace {

using namespace std::chrono_literals;

constexpr const char* kClientIp = "127.0.0.1";  // The source address of the orchestrator's connections.
constexpr Duration kStopCheckPeriod = 100ms;
constexpr Duration kLateThreshold = 5ms;
constexpr int kMaxReadBatchSize = 64;
constexpr std::size_t kMaxFrameBytes = sizeof(ether_header) + 65536;

// The packets that the kernel dropped because the device's queue was full.
std::uint64_t count_device_drops(const std::string& device_name) {
  ifaddrs* interfaces = nullptr;
  if (::getifaddrs(&interfaces) != 0) throw std::system_error(errno, std::generic_category(), "getifaddrs");
  std::uint64_t count = 0;
  for (const ifaddrs* entry = interfaces; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_data != nullptr && entry->ifa_name == device_name)
      count = static_cast<const rtnl_link_stats*>(entry->ifa_data)->tx_dropped;
  }
  ::freeifaddrs(interfaces);
  return count;
}

Duration get_cpu_time(std::jthread& thread) {
  clockid_t clock{};
  timespec time{};
  ::pthread_getcpuclockid(thread.native_handle(), &clock);
  ::clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

Result<std::unique_ptr<PacketRelay>> PacketRelay::create(const Workload& workload, const Placement& placement,
                                                         std::uint32_t thread_count) {
  std::unique_ptr<PacketRelay> relay(new PacketRelay());
  for (std::uint32_t index = 0; index < placement.daemons.size(); ++index)
    relay->add_endpoint(placement.daemons[index].address.ip,
                        get_daemon_domain(workload.cluster, FaultTarget::hosts, index));
  std::uint32_t host_count = workload.cluster.get_host_count();
  for (const ProcessPlacement& monitor : placement.monitors)
    relay->add_endpoint(monitor.address.ip, host_count++);
  relay->add_endpoint(kClientIp, host_count++);

  const NetworkSpec spec = workload.network.value_or(NetworkSpec());
  SEQLINK_RETURN_IF_ERROR(set_loopback_mtu(spec.mtu_bytes));
  for (std::uint32_t index = 0; index < std::min(thread_count, host_count); ++index)
    SEQLINK_RETURN_IF_ERROR(relay->add_worker(NetworkModel(spec, workload.seed, index)));
  SEQLINK_RETURN_IF_ERROR(relay->add_forwarding_rules(workload.network.has_value()));
  return relay;
}

PacketRelay::~PacketRelay() {
  std::ignore = run_nftables_commands("delete table netdev relay\n");  // It is missing if create failed.
  for (Worker& worker : workers_) worker.thread.request_stop();
}

void PacketRelay::add_endpoint(const std::string& ip, std::uint32_t host) {
  Endpoint& endpoint = endpoints_[::inet_addr(ip.c_str())];
  endpoint.ip = ip;
  endpoint.host = host;
}

Result<void> PacketRelay::add_worker(NetworkModel model) {
  const std::string name = fmt::format("relay{}", workers_.size());
  Result<FileDescriptor> device = create_tap_device(name);
  SEQLINK_RETURN_IF_ERROR(device);
  ifreq request{};
  if (::ioctl(device->get(), SIOCGIFHWADDR, &request) != 0)
    return make_system_error("get the address of " + name);
  Worker& worker = workers_.emplace_back();
  worker.device_name = name;
  worker.device = std::move(*device);
  std::copy_n(request.ifr_hwaddr.sa_data, worker.mac_address.size(), worker.mac_address.begin());
  worker.thread =
      std::jthread([this, &worker, model = std::move(model)](const std::stop_token& stop_token) mutable {
        run_worker(worker, model, stop_token);
      });
  return {};
}

Result<void> PacketRelay::add_forwarding_rules(bool should_forward_all) const {
  std::string chains;
  for (const Worker& worker : workers_)
    chains += fmt::format("chain {0} {{ fwd to \"{0}\"; }}\n", worker.device_name);
  std::string verdicts;
  for (const auto& [address, endpoint] : endpoints_)
    verdicts +=
        fmt::format("{} : goto {}, ", endpoint.ip, workers_[endpoint.host % workers_.size()].device_name);
  return run_nftables_commands(
      fmt::format("table netdev relay {{\n"
                  "  set slowed {{ type ipv4_addr; }}\n"
                  "  {}"
                  "  chain dispatch {{ ip saddr vmap {{ {} }}; }}\n"
                  "  chain loopback {{ type filter hook ingress device lo priority 0; {} }}\n"
                  "}}\n",
                  chains, verdicts,
                  should_forward_all ? "goto dispatch;"
                                     : "ip saddr @slowed goto dispatch; ip daddr @slowed goto dispatch;"));
}

Result<void> PacketRelay::add_delay(std::span<const std::string> ips, Duration delay) {
  for (const std::string& ip : ips) {
    std::atomic<Duration>& added_delay = endpoints_.at(::inet_addr(ip.c_str())).added_delay;
    added_delay = added_delay.load() + delay;
  }
  std::string elements;
  for (const auto& [address, endpoint] : endpoints_) {
    if (endpoint.added_delay.load() > Duration::zero()) elements += endpoint.ip + ", ";
  }
  return run_nftables_commands(
      "flush set netdev relay slowed\n" +
      (elements.empty() ? "" : fmt::format("add element netdev relay slowed {{ {} }}\n", elements)));
}

std::optional<TimePoint> PacketRelay::schedule_frame(Worker& worker, NetworkModel& model,
                                                     std::string_view frame) const {
  ether_header link_header{};
  iphdr header{};
  if (frame.size() < sizeof(link_header) + sizeof(header)) return std::nullopt;
  std::memcpy(&link_header, frame.data(), sizeof(link_header));
  std::memcpy(&header, frame.data() + sizeof(link_header), sizeof(header));
  if (link_header.ether_type != htons(ETHERTYPE_IP)) return std::nullopt;  // The device's own IPv6 discovery.
  ++worker.packet_count;
  const TimePoint now = Clock::now();
  const auto source = endpoints_.find(header.saddr);
  const auto destination = endpoints_.find(header.daddr);
  if (source == endpoints_.end() || destination == endpoints_.end()) return now;
  const Expected<TimePoint, DropCause> time =
      model.schedule_packet(now, source->second.host, destination->second.host);
  if (time)
    return *time + std::max(source->second.added_delay.load(), destination->second.added_delay.load());
  ++(time.error() == DropCause::loss ? worker.lost_count : worker.rate_limited_count);
  return std::nullopt;
}

void PacketRelay::run_worker(Worker& worker, NetworkModel& model, const std::stop_token& stop_token) const {
  struct HeldFrame {
    std::string bytes;
    bool was_read_late;
  };
  std::multimap<TimePoint, HeldFrame> frames;  // By arrival time. Equal times keep their order.
  std::vector<char> buffer(kMaxFrameBytes);
  // Since when the device's queue has not been empty. A frame has no timestamp, so this bounds its wait
  // there.
  TimePoint backlog_start_time = TimePoint::max();
  while (!stop_token.stop_requested()) {
    model.set_start_time(start_time_);
    backlog_start_time = std::min(backlog_start_time, Clock::now());
    const bool is_behind = Clock::now() - backlog_start_time > kLateThreshold;
    for (int count = 0; count < kMaxReadBatchSize; ++count) {
      const ssize_t size = ::read(worker.device.get(), buffer.data(), buffer.size());
      if (size <= 0) {
        backlog_start_time = TimePoint::max();
        break;
      }
      // The kernel accepts only a frame for the device's own address.
      std::ranges::copy(worker.mac_address, buffer.begin());
      const std::string_view frame(buffer.data(), static_cast<std::size_t>(size));
      if (const std::optional<TimePoint> time = schedule_frame(worker, model, frame))
        frames.emplace(*time, HeldFrame{std::string(frame), is_behind});
    }
    for (const TimePoint now = Clock::now(); !frames.empty() && frames.begin()->first <= now;
         frames.erase(frames.begin())) {
      const auto& [time, frame] = *frames.begin();
      if (frame.was_read_late || Clock::now() - time > kLateThreshold) ++worker.late_count;
      if (::write(worker.device.get(), frame.bytes.data(), frame.bytes.size()) < 0)
        ++worker.failed_write_count;
    }
    const Duration wait_time =
        frames.empty() ? kStopCheckPeriod
                       : std::clamp<Duration>(frames.begin()->first - Clock::now(), 0ms, kStopCheckPeriod);
    const timespec timeout{.tv_nsec = std::chrono::nanoseconds(wait_time).count()};
    pollfd request{.fd = worker.device.get(), .events = POLLIN};
    ::ppoll(&request, 1, &timeout, nullptr);
  }
}

check::Report PacketRelay::get_statistics() {
  const auto sum_counts = [&](std::atomic<std::uint64_t> Worker::* counter) {
    std::uint64_t total = 0;
    for (const Worker& worker : workers_) total += worker.*counter;
    return total;
  };
  std::uint64_t overrun_count = sum_counts(&Worker::failed_write_count);
  Duration cpu_time{};
  for (Worker& worker : workers_) {
    overrun_count += count_device_drops(worker.device_name);
    cpu_time += get_cpu_time(worker.thread);
  }
  const std::uint64_t packet_count = sum_counts(&Worker::packet_count);
  return {{"packets", packet_count},
          {"lost_packets", sum_counts(&Worker::lost_count)},
          {"rate_limited_packets", sum_counts(&Worker::rate_limited_count)},
          {"overrun_packets", overrun_count},
          {"late_packets", sum_counts(&Worker::late_count)},
          {"cpu_us_per_packet", check::round_figure(1e6 * to_seconds(cpu_time) /
                                                    std::max(1.0, static_cast<double>(packet_count)))}};
}

}  // namespace seqlink::bench
