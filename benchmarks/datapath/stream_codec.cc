#include "stream_codec.h"

#include "common/assert.h"

namespace seqlink::datapath {
namespace {

const IMB_MGR& get_cipher_functions() {
  static const IMB_MGR* const manager = [] {
    IMB_MGR* created = alloc_mb_mgr(0);
    init_mb_mgr_auto(created, nullptr);
    return created;
  }();
  return *manager;
}

// Moves bytes from `input` to `object`, of which `offset` bytes are filled. Returns true once it is complete.
template <typename T>
bool fill_object(T& object, std::size_t& offset, std::span<std::byte>& input) {
  const std::size_t count = std::min(sizeof(T) - offset, input.size());
  std::memcpy(reinterpret_cast<std::byte*>(&object) + offset, input.data(), count);
  input = input.subspan(count);
  offset += count;
  return offset == sizeof(T);
}

template <typename T>
void append_object(const T& object, ByteBuffer& output) {
  std::memcpy(output.extend_by(sizeof(T)), &object, sizeof(T));
}

}  // namespace

StreamCipher::StreamCipher(Mode mode) : mode_(mode) {
  get_cipher_functions().gcm128_pre("0123456789abcdef", &key_);
}

AuthenticationTag StreamCipher::transform_message(const MessagePrefix& prefix, Bytes input,
                                                  std::byte* output) {
  AuthenticationTag tag{};
  if (mode_ == Mode::copy) {
    if (output != input.data()) std::copy(input.begin(), input.end(), output);
    return tag;
  }
  const IMB_MGR& functions = get_cipher_functions();
  const auto transform = mode_ == Mode::encrypt ? functions.gcm128_enc : functions.gcm128_dec;
  const auto* bytes = reinterpret_cast<const std::uint8_t*>(&prefix);  // The nonce and the associated data.
  gcm_context_data context;
  transform(&key_, &context, reinterpret_cast<std::uint8_t*>(output),
            reinterpret_cast<const std::uint8_t*>(input.data()), input.size(), bytes, bytes, sizeof(prefix),
            tag.data(), tag.size());
  return tag;
}

void StreamCipher::begin_message(const MessagePrefix& prefix) {
  const auto* bytes = reinterpret_cast<const std::uint8_t*>(&prefix);  // The nonce and the associated data.
  if (mode_ != Mode::copy) get_cipher_functions().gcm128_init(&key_, &context_, bytes, bytes, sizeof(prefix));
}

void StreamCipher::transform_bytes(Bytes input, std::byte* output) {
  if (mode_ == Mode::copy) {
    std::copy(input.begin(), input.end(), output);
    return;
  }
  const IMB_MGR& functions = get_cipher_functions();
  const auto update = mode_ == Mode::encrypt ? functions.gcm128_enc_update : functions.gcm128_dec_update;
  update(&key_, &context_, reinterpret_cast<std::uint8_t*>(output),
         reinterpret_cast<const std::uint8_t*>(input.data()), input.size());
}

AuthenticationTag StreamCipher::finish_message() {
  AuthenticationTag tag{};
  if (mode_ == Mode::copy) return tag;
  const IMB_MGR& functions = get_cipher_functions();
  const auto finalize =
      mode_ == Mode::encrypt ? functions.gcm128_enc_finalize : functions.gcm128_dec_finalize;
  finalize(&key_, &context_, tag.data(), tag.size());
  return tag;
}

bool StreamEncoder::encode_part(const Header& header, Bytes payload, std::size_t max_bytes,
                                ByteBuffer& output) {
  if (offset_ == 0) {
    const MessagePrefix prefix{header, payload.size()};
    append_object(prefix, output);
    if (payload.size() <= max_bytes) {
      append_object(cipher_.transform_message(prefix, payload, output.extend_by(payload.size())), output);
      return true;
    }
    cipher_.begin_message(prefix);
  }
  const std::size_t count = std::min(max_bytes, payload.size() - offset_);
  cipher_.transform_bytes(payload.subspan(offset_, count), output.extend_by(count));
  offset_ += count;
  if (offset_ < payload.size()) return false;
  append_object(cipher_.finish_message(), output);
  offset_ = 0;
  return true;
}

const Header* StreamDecoder::decode_in_place(std::span<std::byte>& input, Bytes& payload) {
  constexpr std::size_t kOverheadBytes = sizeof(prefix_) + sizeof(tag_);
  if (prefix_offset_ > 0 || input.size() < kOverheadBytes) return nullptr;
  std::memcpy(&prefix_, input.data(), sizeof(prefix_));
  if (input.size() - kOverheadBytes < prefix_.payload_size) return nullptr;
  const std::span<std::byte> body = input.subspan(sizeof(prefix_), prefix_.payload_size);
  std::memcpy(&tag_, body.data() + body.size(), sizeof(tag_));
  SEQLINK_ASSERT(cipher_.transform_message(prefix_, body, body.data()) == tag_);
  payload = body;
  input = input.subspan(kOverheadBytes + body.size());
  return &prefix_.header;
}

const Header* StreamDecoder::decode_part(std::span<std::byte>& input, ByteBuffer& payload) {
  if (prefix_offset_ < sizeof(prefix_)) {
    if (!fill_object(prefix_, prefix_offset_, input)) return nullptr;
    cipher_.begin_message(prefix_);
  }
  const std::size_t count = std::min(prefix_.payload_size - payload.get_bytes().size(), input.size());
  if (count > 0) cipher_.transform_bytes(input.first(count), payload.extend_by(count));
  input = input.subspan(count);
  if (!fill_object(tag_, tag_offset_, input)) return nullptr;
  SEQLINK_ASSERT(cipher_.finish_message() == tag_);
  prefix_offset_ = tag_offset_ = 0;
  return &prefix_.header;
}

}  // namespace seqlink::datapath
