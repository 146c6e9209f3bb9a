// Any bytes decode to frames or to an error, and a decoded frame encodes to the bytes that it came from.
// Decoded handshake parameters survive another encoding.
#include "wire/frames.h"

#include <algorithm>
#include <vector>

#include "wire/parameters.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  namespace wire = seqlink::wire;
  const wire::Bytes input = std::as_bytes(std::span(data, size));
  std::vector<std::byte> buffer(size);
  wire::FrameWriter writer(buffer);
  wire::Bytes rest = input;
  while (const auto frame = wire::decode_frame(rest)) {
    std::visit([&](const auto& typed_frame) { writer.write_frame(typed_frame); }, *frame);
    SEQLINK_ASSERT(writer.get_written_bytes().size() == size - rest.size());
  }
  const wire::Bytes written = writer.get_written_bytes();
  SEQLINK_ASSERT(std::ranges::equal(written, input.first(written.size())));
  if (const auto parameters = wire::decode_parameters(input))
    SEQLINK_ASSERT(wire::decode_parameters(wire::encode_parameters(*parameters)).value() == *parameters);
  return 0;
}
