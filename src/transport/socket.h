// Non-blocking TCP sockets.
#pragma once

#include "common/file.h"
#include "seqlink/types.h"

namespace seqlink::transport {

[[nodiscard]] inline bool is_wildcard_ip(std::string_view ip) { return ip == "0.0.0.0" || ip == "::"; }
[[nodiscard]] bool is_ipv6_supported();

// A listener on "::" also accepts IPv4.
[[nodiscard]] Result<FileDescriptor> open_listener(const Address& address);
// Starts to connect. The socket becomes writable when the attempt has ended; see get_connect_result.
// Both fail with connection_refused if nothing listens at `address`.
[[nodiscard]] Result<FileDescriptor> start_connect(const std::string& source_ip, const Address& address);
[[nodiscard]] Result<void> get_connect_result(int socket);
[[nodiscard]] bool has_connect_ended(int socket);
[[nodiscard]] Result<Address> get_local_address(int socket);
[[nodiscard]] Result<Address> get_remote_address(int socket);
// Written to the socket, and not acknowledged by the peer's kernel.
[[nodiscard]] std::size_t count_unacked_bytes(int socket);
// Since the last bytes arrived, or since the connection was made. Includes time in the listener's backlog.
[[nodiscard]] Duration get_receive_idle_time(int socket);
// For how long this kernel may delay an ACK on a short path. Precondition: the connect has ended.
[[nodiscard]] Duration get_max_ack_delay(int socket);
// False during the connect, and after the peer's close, even while bytes from before it are unread.
[[nodiscard]] bool is_connected(int socket);
// The listener then reports a connection when its first bytes arrive, or after a second without any.
void set_deferred_accept(const FileDescriptor& listener);
// The socket counts as readable only with at least `byte_count` bytes, or at its end. Reads ignore this.
void set_readable_threshold(int socket, std::size_t byte_count);
// Call before the close of a socket whose remaining bytes are not needed. After packet loss, the kernel would
// keep it for minutes: in its retransmission backoff, or waiting for the peer's close.
void limit_orphan_lifetime(int socket);
// Makes the socket's close send a reset and discard unsent bytes.
void set_abortive_close(int socket);

}  // namespace seqlink::transport
