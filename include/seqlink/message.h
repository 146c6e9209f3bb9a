// Messages: a small header that is copied, and an immutable payload and metadata that are shared.
#pragma once

#include <array>
#include <compare>
#include <cstddef>
#include <cstring>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>

#include "seqlink/types.h"

namespace seqlink {

inline constexpr std::size_t kMaxMetadataBytes = std::size_t{64} << 10;
inline constexpr std::size_t kMaxPayloadAlignmentBytes = 4096;

// Tells the application that the library no longer uses its memory. It must not throw.
using ReleaseCallback = std::function<void()>;

// Immutable, reference-counted bytes. Copying a Payload copies no bytes. Safe to share between threads.
class Payload {
 public:
  Payload() = default;

  [[nodiscard]] static Payload copy_from(std::span<const std::byte> bytes);
  [[nodiscard]] static Payload copy_from(std::string_view text);
  // Takes over the string's buffer.
  [[nodiscard]] static Payload adopt_string(std::string text);

  // Uses the caller's memory, which must stay valid and unchanged until `on_release` runs. That happens
  // exactly once, after the last copy or slice of the result is destroyed. A session keeps its copy until the
  // message is confirmed or withdrawn, or else passes it to on_reset. It may replace a small payload by a
  // copy earlier.
  //
  // `on_release` runs with no library lock held: as a handler on the dispatch thread that has read the
  // confirmation, or else on the thread `seqlink-release`. So the thread that sends or destroys a payload may
  // hold a lock that `on_release` takes. Messenger::shutdown waits for the callbacks that are due, except for
  // those of payloads that only another running messenger has sent.
  [[nodiscard]] static Payload wrap_buffer(std::span<const std::byte> bytes, ReleaseCallback on_release);

  // The concatenation of `segments`, which is sent without joining them. The receiver gets contiguous bytes.
  [[nodiscard]] static Payload gather_segments(std::span<const Payload> segments);

  // Shares `size` bytes from `offset`, which must lie inside this payload. The slice keeps the whole
  // buffer alive, while a queue limit counts only `size`.
  [[nodiscard]] Payload make_slice(std::size_t offset, std::size_t size) const;

  // Fills `destination` with the bytes from `offset`, which must lie inside this payload.
  void copy_to(std::size_t offset, std::span<std::byte> destination) const;

  [[nodiscard]] std::size_t size() const { return data_ ? size_ & ~kGatheredFlag : 0; }
  [[nodiscard]] bool empty() const { return size() == 0; }
  // Whether it has several segments.
  [[nodiscard]] bool is_gathered() const { return (size_ & kGatheredFlag) != 0 && data_; }
  // If so, the first call of one of these three makes a contiguous copy. That can
  // throw std::bad_alloc.
  [[nodiscard]] const std::byte* data() const { return is_gathered() ? join_segments() : data_.get(); }
  [[nodiscard]] std::span<const std::byte> get_bytes() const { return {data(), size()}; }
  [[nodiscard]] std::string_view get_text() const { return {reinterpret_cast<const char*>(data()), size()}; }

 private:
  friend class PayloadBuffer;
  friend class ReleaseOwner;
  struct SegmentList;

  static constexpr std::size_t kGatheredFlag =
      ~(~std::size_t{0} >> 1);  // In size_, if data_ is a SegmentList.

  Payload(std::shared_ptr<const std::byte> data, std::size_t size) : data_(std::move(data)), size_(size) {}

  // These five need is_gathered().
  [[nodiscard]] const SegmentList& get_segment_list() const;
  [[nodiscard]] Payload slice_segments(std::size_t offset, std::size_t size) const;
  void copy_segments_to(std::size_t offset, std::span<std::byte> destination) const;
  [[nodiscard]] const std::byte* join_segments() const;
  void visit_segments(const std::function<void(const Payload&)>& visit) const;

  std::shared_ptr<const std::byte> data_;
  std::size_t size_ = 0;
};

// Uninitialized bytes with one owner, to be filled and then turned into a Payload without a copy.
class PayloadBuffer {
 public:
  PayloadBuffer() = default;
  // The address is a multiple of alignment_bytes, which must be a power of two of at most
  // kMaxPayloadAlignmentBytes. Throws std::bad_alloc, as a standard container does.
  explicit PayloadBuffer(std::size_t size, std::size_t alignment_bytes = 1);
  PayloadBuffer(PayloadBuffer&&) noexcept = default;
  PayloadBuffer& operator=(PayloadBuffer&&) noexcept = default;

  [[nodiscard]] std::span<std::byte> get_bytes() { return {data_.get(), data_ ? size_ : 0}; }
  [[nodiscard]] Payload to_payload() &&;

 private:
  friend class BufferPool;

  std::shared_ptr<std::byte[]> data_;
  std::size_t size_ = 0;
};

// Up to 64 application-defined bytes, so that each recipient of a shared payload can get its own metadata.
class MessageHeader {
 public:
  static constexpr std::size_t kMaxBytes = 64;

  MessageHeader() = default;
  // Precondition: bytes.size() <= kMaxBytes.
  explicit MessageHeader(std::span<const std::byte> bytes);

  // Copies the object representation of `value`, in host byte order.
  template <typename T>
    requires(std::is_trivially_copyable_v<T> && sizeof(T) <= kMaxBytes)
  [[nodiscard]] static MessageHeader copy_from(const T& value) {
    return MessageHeader(std::as_bytes(std::span(&value, 1)));
  }

  // Returns false, and leaves `value` unchanged, unless the header has exactly sizeof(T) bytes.
  template <typename T>
    requires(std::is_trivially_copyable_v<T> && sizeof(T) <= kMaxBytes)
  [[nodiscard]] bool copy_to(T& value) const {
    if (size_ != sizeof(T)) return false;
    std::memcpy(&value, bytes_.data(), sizeof(T));
    return true;
  }

  [[nodiscard]] std::span<const std::byte> get_bytes() const { return {bytes_.data(), size_}; }

 private:
  std::array<std::byte, kMaxBytes> bytes_{};
  std::uint8_t size_ = 0;
};

namespace detail {
// Links a reply to its call. Empty in every message that the application sees or sends.
struct CallTag {
  std::uint64_t value = 0;
  TimePoint deadline = TimePoint::max();    // Of a request, on this process's clock.
  TimePoint start_time = TimePoint::max();  // When this process made the call, or received the message.
};

// A ClientId in a fixed size. A client chooses only the number, so it cannot imitate another name's key.
struct ClientKey {
  std::uint64_t name_hash = 0;
  std::uint64_t number = 0;

  friend auto operator<=>(const ClientKey&, const ClientKey&) = default;
};
}  // namespace detail

// The client's request on whose behalf a daemon sends a message, for the receiver's is_fenced. Only copy it.
struct MessageOrigin {
  detail::ClientKey client;
  MapEpoch map_epoch;      // Of the daemon that has dispatched the request, at that time.
  MapEpoch min_map_epoch;  // Of the request. A daemon that gets a forward waits for it too.

  explicit operator bool() const { return map_epoch != MapEpoch{}; }
  friend bool operator==(const MessageOrigin&, const MessageOrigin&) = default;
};

// How long a received message waits for its min_map_epoch. The wait for on_map_change has no timeout.
inline constexpr std::chrono::seconds kMapEpochTimeout{4};

struct Message {
  Payload payload;
  MessageHeader header;
  Channel channel = 0;
  // Up to kMaxMetadataBytes in a separate buffer, so that the payload is not copied and stays aligned.
  Payload metadata{};
  // The receiver dispatches the message only once its map has this epoch, and on_map_change has seen it.
  // Only the later messages of this channel and session wait too. After kMapEpochTimeout, a call is rejected
  // with unavailable, and any other message resets the session. Unless the receiver is a ClusterMember or a
  // ClusterClient, the send or the call fails with protocol_error. If the session has not connected yet, it
  // is reset then.
  MapEpoch min_map_epoch{};
  detail::CallTag call_tag{};
  // A daemon's library sets it in a client's message, and in what the daemon sends in that message's handler
  // or through its DeliveryContext. Only another daemon gets it. See docs/guides/fencing.md.
  MessageOrigin origin{};
};

// What a message counts against a queue limit, in addition to its payload and metadata.
inline constexpr std::size_t kMessageOverheadBytes = 256;

}  // namespace seqlink
