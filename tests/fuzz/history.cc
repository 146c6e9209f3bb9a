// History files, raw and packed, and stamps: any bytes decode or give an error.
#include "check/process_history.h"
#include "check/stamp.h"
#include "common/assert.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  namespace check = seqlink::check;
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  std::ignore = check::parse_stamp(std::as_bytes(std::span(data, size)));
  std::ignore = check::decode_pack(bytes);
  // Random bytes never pass the checksum of a compressed frame.
  std::ignore = check::decode_pack(check::compress_bytes(bytes));
  if (const auto processes = check::parse_process_file(bytes)) {
    const auto decoded = check::decode_pack(check::encode_pack(*processes));
    SEQLINK_ASSERT(decoded && decoded->size() == processes->size());
  }
  return 0;
}
