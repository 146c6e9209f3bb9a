// The two names of a client: its ClientId, NAME@NUMBER, and the peer name of one of its sessions,
// NAME#NUMBER.INSTANCE. A client of release 0.4.0 has no number, and its peer name is NAME#INSTANCE.
// Nothing links the sessions of one such process, so all those of a certificate name share the number 0.
#pragma once

#include "seqlink/message.h"
#include "seqlink/types.h"

namespace seqlink {

[[nodiscard]] ClientId make_client_id(std::string_view certificate_name, std::uint64_t client_number);
// With a `client_number` of 0, it has the form of release 0.4.0.
[[nodiscard]] std::string make_client_peer_name(std::string_view certificate_name,
                                                std::uint64_t client_number, std::uint64_t instance);
[[nodiscard]] bool is_shared_client_id(std::string_view client_id);
// How the peer name of each session of that client starts. The prefix of a shared ID also matches other
// clients. Precondition: `client_id` is valid.
[[nodiscard]] std::string get_peer_name_prefix(std::string_view client_id);

[[nodiscard]] detail::ClientKey make_client_key(std::string_view client_id);

// The number of this process for MessengerConfig::client_index. It is random, the same in each copy of the
// library, different in a forked child, and never 0. Thread-safe.
[[nodiscard]] std::uint64_t get_client_number(std::uint64_t client_index);

}  // namespace seqlink
