// Lets the cipher write a large fragment straight into its payload. See journal/bulk-transfer.md.
//
// Most records of a large message are one Continuation. So the receiver predicts that, and decrypts the bytes
// where the fragment would be into the unfilled part of the payload. It checks the prediction only after the
// record is authenticated, so no decision depends on unauthenticated plaintext.
#pragma once

#include <algorithm>

#include "wire/frames.h"

namespace seqlink::wire {

struct FragmentPlacement {
  static constexpr std::size_t kOffset = 1 + sizeof(Channel) + sizeof(std::uint32_t);  // In the frames.

  // Where the frames' bytes from kOffset go. Empty if they stay in the record.
  [[nodiscard]] MutableBytes get_destination(std::size_t frame_size) const {
    if (frame_size < kOffset + kMinUncopiedFragmentBytes) return {};
    return unfilled_bytes.first(std::min(unfilled_bytes.size(), frame_size - kOffset));
  }

  // Precondition: get_destination is filled. Returns it if it is the fragment of the first frame, whose bytes
  // in `frames` are then undefined. Otherwise copies it back to `frames`, and returns nothing.
  [[nodiscard]] Bytes confirm_or_undo(MutableBytes frames) const {
    const Bytes placed = get_destination(frames.size());
    if (placed.empty()) return {};
    if (Bytes input = frames; frames[0] == std::byte{kFrameType<Continuation>}) {
      const Result<Frame> frame = decode_frame(input);
      const auto* first = frame ? std::get_if<Continuation>(&*frame) : nullptr;
      if (first != nullptr && first->channel == channel && first->fragment.size() == placed.size())
        return placed;
    }
    std::copy(placed.begin(), placed.end(), &frames[kOffset]);
    return {};
  }

  Channel channel = 0;
  MutableBytes unfilled_bytes;  // Of that channel's partial message. Empty without one.
};

}  // namespace seqlink::wire
