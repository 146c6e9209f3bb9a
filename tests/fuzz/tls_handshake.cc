// A peer with the handshake's keys sends valid, altered and arbitrary messages, records and bytes. The
// handshake finishes only after that peer has signed the transcript and sent its Finished.
#include "fuzz/input_reader.h"
#include "unit/transport/scripted_tls_peer.h"

namespace seqlink::transport {
namespace {

const std::array<std::shared_ptr<const TlsContext>, 2>& get_contexts() {
  static const auto contexts = [] {
    const CertificateAuthority authority = create_certificate_authority("fuzz").value();
    const auto create_context = [&](std::string_view name) {
      return TlsContext::create(name, issue_credentials(authority, name).value(), Security::encrypted)
          .value();
    };
    return std::array{create_context("daemon.1"), create_context("daemon.2")};
  }();
  return contexts;
}

void replace_bytes(test::InputReader& reader, ScriptedTlsPeer::Body& body) {
  const std::size_t offset = reader.read_integer<std::uint16_t>() % (body.size() + 1);
  const std::size_t removed_count = std::min(reader.read_index(256), body.size() - offset);
  const wire::Bytes inserted = reader.read_bytes(reader.read_bool() ? removed_count : reader.read_index(256));
  const auto position = body.begin() + static_cast<std::ptrdiff_t>(offset);
  body.insert(body.erase(position, position + static_cast<std::ptrdiff_t>(removed_count)), inserted.begin(),
              inserted.end());
}

void run_script(test::InputReader& reader) {
  const TlsRole role = reader.read_bool() ? TlsRole::dialer : TlsRole::acceptor;
  ScriptedTlsPeer peer(*get_contexts()[1], role, get_contexts()[0]);
  const std::vector<TlsMessageType> sequence = ScriptedTlsPeer::list_valid_sequence(role);
  std::vector<TlsMessageType> sent_types;
  // An input that has ended reads as 0, which continues the valid sequence.
  while (peer.is_running() && sent_types.size() < sequence.size()) {
    const std::size_t action = reader.read_index(5);
    if (action == 3) {
      const auto type = static_cast<TlsContentType>(20 + reader.read_index(4));
      peer.send_record(type, reader.read_bytes(reader.read_index(256)));
    } else if (action == 4) {
      peer.send_bytes(reader.read_bytes(reader.read_index(256)));
    } else {
      const TlsMessageType type =
          sequence[action == 2 ? reader.read_index(sequence.size()) : sent_types.size()];
      const ScriptedTlsPeer::Body valid_body = peer.make_body(type);
      ScriptedTlsPeer::Body body = valid_body;
      if (action == 1) replace_bytes(reader, body);
      const std::size_t retry_request_count = peer.retry_request_count;
      peer.send_message(type, body);
      if (peer.retry_request_count == retry_request_count) sent_types.push_back(type);
      SEQLINK_ASSERT(!peer.is_accepted() || body == valid_body);
    }
  }
  if (!peer.is_accepted()) return;
  SEQLINK_ASSERT(sent_types == sequence);
  SEQLINK_ASSERT((*peer.result)->peer_chain == get_contexts()[1]->get_verified_chain());
}

}  // namespace
}  // namespace seqlink::transport

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  seqlink::test::InputReader reader(data, size);
  seqlink::transport::run_script(reader);
  return 0;
}
