#include "bench/run/network.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <net/if.h>
#include <nftables/libnftables.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <memory>

#include "common/file.h"
#include "common/result.h"

namespace seqlink::bench {
namespace {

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

Result<void> enable_loopback_interface() {
  const FileDescriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq request{.ifr_ifrn = {"lo"}};
  request.ifr_flags = IFF_UP | IFF_LOOPBACK | IFF_RUNNING;
  if (!socket || ::ioctl(socket.get(), SIOCSIFFLAGS, &request) != 0)
    return make_system_error("enable interface lo");
  return {};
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

}  // namespace

Result<void> enter_network_namespace() {
  if (::unshare(CLONE_NEWNET) != 0) SEQLINK_RETURN_IF_ERROR(enter_user_and_network_namespace());
  return enable_loopback_interface();
}

Result<void> check_partition_support() {
  const std::string unused_ip = "127.255.255.254";
  SEQLINK_RETURN_IF_ERROR(add_partition(0, std::span(&unused_ip, 1), false));
  return remove_partition(0);
}

Result<void> add_partition(std::uint32_t partition_id, std::span<const std::string> isolated_ips,
                           bool is_one_way) {
  // The input hook drops silently. The output hook would return EPERM to the sender.
  return run_nftables_commands(
      fmt::format("table ip partition_{} {{\n"
                  "  set isolated {{ type ipv4_addr; elements = {{ {} }}; }}\n"
                  "  chain input {{\n"
                  "    type filter hook input priority 0;\n"
                  "    ip saddr @isolated ip daddr != @isolated drop\n"
                  "    {}\n"
                  "  }}\n"
                  "}}\n",
                  partition_id, fmt::join(isolated_ips, ", "),
                  is_one_way ? "" : "ip daddr @isolated ip saddr != @isolated drop"));
}

Result<void> remove_partition(std::uint32_t partition_id) {
  return run_nftables_commands(fmt::format("delete table ip partition_{}\n", partition_id));
}

}  // namespace seqlink::bench
