#include "bench/run/network.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/if_tun.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <nftables/libnftables.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cmath>
#include <memory>

#include "common/result.h"

namespace seqlink::bench {
namespace {

constexpr std::string_view kAcceptOtherPackets = "ip saddr != @isolated ip daddr != @isolated accept;";
constexpr std::string_view kFlowKey = "ip saddr . ip daddr . tcp sport . tcp dport";

Result<void> write_proc_file(const char* path, std::string_view text) {
  const FileDescriptor file(::open(path, O_WRONLY | O_CLOEXEC));
  if (!file || ::write(file.get(), text.data(), text.size()) < 0) {
    return make_system_error(fmt::format("write {}", path));
  }
  return {};
}

Result<void> enter_user_and_network_namespace() {
  const uid_t user = ::geteuid();
  const gid_t group = ::getegid();
  if (::unshare(CLONE_NEWUSER | CLONE_NEWNET) != 0) {
    return make_system_error(
        "create a network namespace (needs root, or user.max_user_namespaces above 0 and "
        "kernel.unprivileged_userns_clone = 1)");
  }
  SEQLINK_RETURN_IF_ERROR(write_proc_file("/proc/self/setgroups", "deny"));
  SEQLINK_RETURN_IF_ERROR(write_proc_file("/proc/self/uid_map", fmt::format("{0} {0} 1", user)));
  return write_proc_file("/proc/self/gid_map", fmt::format("{0} {0} 1", group));
}

// Sets the interface up, with one 32-bit IFLA attribute. In a user namespace, the kernel permits IFLA_TXQLEN,
// but not the equivalent ioctl.
Result<void> enable_interface(const std::string& name, std::uint16_t attribute_type, std::uint32_t value) {
  struct {
    nlmsghdr header;
    ifinfomsg link;
    rtattr attribute;
    std::uint32_t value;
  } request{
      {.nlmsg_len = sizeof(request), .nlmsg_type = RTM_SETLINK, .nlmsg_flags = NLM_F_REQUEST | NLM_F_ACK},
      {.ifi_index = static_cast<int>(::if_nametoindex(name.c_str())),
       .ifi_flags = IFF_UP,
       .ifi_change = IFF_UP},
      {.rta_len = RTA_LENGTH(sizeof(value)), .rta_type = attribute_type},
      value};
  struct {
    nlmsghdr header;
    nlmsgerr result;
  } response{};
  const std::string operation = "enable interface " + name;
  const FileDescriptor socket(::socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE));
  if (!socket || ::send(socket.get(), &request, sizeof(request), 0) < 0 ||
      ::recv(socket.get(), &response, sizeof(response), 0) < 0)
    return make_system_error(operation);
  if (response.result.error != 0) return make_system_error(operation, -response.result.error);
  return {};
}

// The input hook drops silently. The output hook returns EPERM to the sender.
Result<void> add_filter_table(std::uint32_t partition_id, std::span<const std::string> isolated_ips,
                              std::string_view input_rules, std::string_view output_rules = "",
                              std::string_view further_sets = "") {
  std::string commands = fmt::format(
      "table ip partition_{} {{\n"
      "  set isolated {{ type ipv4_addr; elements = {{ {} }}; }}\n"
      "  {}\n"
      "  chain input {{ type filter hook input priority 0; {} }}\n",
      partition_id, fmt::join(isolated_ips, ", "), further_sets, input_rules);
  if (!output_rules.empty())
    commands += fmt::format("  chain output {{ type filter hook output priority 0; {} }}\n", output_rules);
  return run_nftables_commands(commands + "}\n");
}

}  // namespace

Result<void> enter_network_namespace() {
  if (::unshare(CLONE_NEWNET) != 0) SEQLINK_RETURN_IF_ERROR(enter_user_and_network_namespace());
  return set_loopback_mtu(NetworkSpec().mtu_bytes);
}

Result<void> check_partition_support() {
  const std::string unused_ip = "127.255.255.254";
  SEQLINK_RETURN_IF_ERROR(add_partition(0, std::span(&unused_ip, 1), false));
  return remove_partition(0);
}

Result<void> add_partition(std::uint32_t partition_id, std::span<const std::string> isolated_ips,
                           bool is_one_way) {
  std::string rules = "ip saddr @isolated ip daddr != @isolated drop;";
  if (!is_one_way) rules += "ip daddr @isolated ip saddr != @isolated drop;";
  return add_filter_table(partition_id, isolated_ips, rules);
}

Result<void> add_link_partition(std::uint32_t partition_id, std::span<const std::string> first_ips,
                                std::span<const std::string> second_ips) {
  const std::string second_set = fmt::format("{{ {} }}", fmt::join(second_ips, ", "));
  return add_filter_table(
      partition_id, first_ips,
      fmt::format("ip saddr @isolated ip daddr {0} drop; ip daddr @isolated ip saddr {0} drop;", second_set));
}

Result<void> add_total_partition(std::uint32_t partition_id, std::span<const std::string> ips) {
  // At the input hook, a packet that the relay delays could arrive after the partition has ended.
  return add_filter_table(partition_id, ips, "ip daddr @isolated drop;", "ip saddr @isolated drop;");
}

Result<void> add_bad_path(std::uint32_t partition_id, std::span<const std::string> ips,
                          const BadPathSpec& spec) {
  constexpr double kLossSteps = 1e6;
  std::string conditions = "meta l4proto tcp";
  if (spec.path_count > 1) {
    conditions += spec.is_symmetric
                      ? fmt::format(" symhash mod {} == 0", spec.path_count)
                      : fmt::format(" jhash {} mod {} seed {} == 0", kFlowKey, spec.path_count, partition_id);
  }
  if (spec.loss_percent < 100) {
    conditions += fmt::format(" numgen random mod {:.0f} < {:.0f}", kLossSteps,
                              std::floor(kLossSteps * spec.loss_percent / 100));
  }
  return add_filter_table(partition_id, ips, fmt::format("{} {} drop;", kAcceptOtherPackets, conditions));
}

Result<void> add_flushed_firewall(std::uint32_t partition_id, std::span<const std::string> ips) {
  // A SYN and its answer each register their own direction.
  return add_filter_table(partition_id, ips,
                          fmt::format("{0} tcp flags & syn != 0 add @flows {{ {1} }}; {1} != @flows drop;",
                                      kAcceptOtherPackets, kFlowKey),
                          "",
                          fmt::format("set flows {{ typeof {}; flags dynamic; size 16777216; }}", kFlowKey));
}

Result<void> remove_partition(std::uint32_t partition_id) {
  return run_nftables_commands(fmt::format("delete table ip partition_{}\n", partition_id));
}

Result<void> run_nftables_commands(const std::string& commands) {
  const std::unique_ptr<nft_ctx, decltype(&nft_ctx_free)> context(nft_ctx_new(NFT_CTX_DEFAULT), nft_ctx_free);
  nft_ctx_buffer_error(context.get());
  if (nft_run_cmd_from_buffer(context.get(), commands.c_str()) != 0) {
    return make_error(ErrorCode::io_error,
                      fmt::format("nftables: {}", nft_ctx_get_error_buffer(context.get())));
  }
  return {};
}

Result<void> set_loopback_mtu(std::uint32_t mtu_bytes) { return enable_interface("lo", IFLA_MTU, mtu_bytes); }

Result<FileDescriptor> create_tap_device(const std::string& name) {
  constexpr std::uint32_t kQueuePacketCount = 16384;
  FileDescriptor device(::open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  if (!device) return make_system_error("open /dev/net/tun");
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TAP | IFF_NO_PI;
  if (::ioctl(device.get(), TUNSETIFF, &request) != 0) return make_system_error("create TAP device " + name);
  // A new namespace inherits rp_filter, and the kernel uses the higher of the device's value and that of
  // `all`.
  SEQLINK_RETURN_IF_ERROR(write_proc_file("/proc/sys/net/ipv4/conf/all/rp_filter", "0"));
  for (const auto& [key, value] :
       {std::pair("rp_filter", "0"), {"route_localnet", "1"}, {"accept_local", "1"}})
    SEQLINK_RETURN_IF_ERROR(
        write_proc_file(fmt::format("/proc/sys/net/ipv4/conf/{}/{}", name, key).c_str(), value));
  SEQLINK_RETURN_IF_ERROR(enable_interface(name, IFLA_TXQLEN, kQueuePacketCount));
  return device;
}

}  // namespace seqlink::bench
