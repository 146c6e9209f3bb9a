// The wrappers for libstdc++ and fmt.
#include "common/allocation_wrappers.h"

#include <fmt/format.h>

#include <filesystem>

#include "common/fallback_memory.h"

namespace seqlink::detail {

using std::filesystem::path;

namespace {

template <typename Function>
void* allocate_with_fallback(std::size_t size, const Function& call_operator_new) {
  int failure_count = 0;
  return retry_allocation([&] {
    try {
      return call_operator_new();
    } catch (const std::bad_alloc&) {
      // Another thread may restore each part of the reserve.
      const bool is_reserve_used =
          ++failure_count > kReservePartCount || missing_reserve_part_count >= kReservePartCount;
      void* block = is_reserve_used ? FallbackScope::allocate_block(size) : nullptr;
      if (block == nullptr) throw;
      return block;
    }
  });
}

}  // namespace

// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are lists.
#define SEQLINK_WRAP_NEW(name, parameters, arguments, symbol)            \
  void* name parameters asm(symbol ".original");                         \
  void* name##_with_fallback parameters asm(symbol ".seqlink");          \
  void* name##_with_fallback parameters {                                \
    return allocate_with_fallback(size, [&] { return name arguments; }); \
  }
#define SEQLINK_WRAP_DELETE(name, parameters, arguments, symbol)        \
  void name parameters noexcept asm(symbol ".original");                \
  void name##_with_fallback parameters noexcept asm(symbol ".seqlink"); \
  void name##_with_fallback parameters noexcept {                       \
    if (!try_free_fallback_block(block)) name arguments;                \
  }
// NOLINTEND(bugprone-macro-parentheses)

// clang-format off
SEQLINK_WRAP_NEW(allocate_object, (std::size_t size), (size), "_Znwm")
SEQLINK_WRAP_NEW(allocate_array, (std::size_t size), (size), "_Znam")
SEQLINK_WRAP_NEW(allocate_aligned_object, (std::size_t size, std::align_val_t alignment), (size, alignment),
                 "_ZnwmSt11align_val_t")
SEQLINK_WRAP_DELETE(free_object, (void* block), (block), "_ZdlPv")
SEQLINK_WRAP_DELETE(free_sized_object, (void* block, std::size_t size), (block, size), "_ZdlPvm")
SEQLINK_WRAP_DELETE(free_array, (void* block), (block), "_ZdaPv")
SEQLINK_WRAP_DELETE(free_sized_array, (void* block, std::size_t size), (block, size), "_ZdaPvm")
SEQLINK_WRAP_DELETE(free_aligned_object, (void* block, std::align_val_t alignment), (block, alignment),
                    "_ZdlPvSt11align_val_t")
SEQLINK_WRAP_DELETE(free_sized_aligned_object, (void* block, std::size_t size, std::align_val_t alignment),
                    (block, size, alignment), "_ZdlPvmSt11align_val_t")

SEQLINK_WRAP_FUNCTION(void, split_path, (path* self), (self), "_ZNSt10filesystem7__cxx114path14_M_split_cmptsEv")
SEQLINK_WRAP_FUNCTION(void, copy_path_components, (void* self, const void* other), (self, other),
                      "_ZNSt10filesystem7__cxx114path5_ListC1ERKS2_")
SEQLINK_WRAP_FUNCTION(path&, assign_path, (path* self, const path& other), (self, other),
                      "_ZNSt10filesystem7__cxx114pathaSERKS1_")
SEQLINK_WRAP_FUNCTION(path, get_parent_path, (const path* self), (self),
                      "_ZNKSt10filesystem7__cxx114path11parent_pathEv")
SEQLINK_WRAP_FUNCTION(path, get_relative_path, (const path* self), (self),
                      "_ZNKSt10filesystem7__cxx114path13relative_pathEv")
SEQLINK_WRAP_FUNCTION(bool, make_directories, (const path& directory, std::error_code& error), (directory, error),
                      "_ZNSt10filesystem18create_directoriesERKNS_7__cxx114pathERSt10error_code")

#if FMT_VERSION / 10000 == 9
#define SEQLINK_FORMAT_SYMBOL \
  "_ZN3fmt2v97vformatB5cxx11ENS0_17basic_string_viewIcEENS0_17basic_format_argsINS0_20basic_format_contextINS0_8appenderEcEEEE"
std::string format_text(fmt::string_view format, fmt::format_args values) asm(SEQLINK_FORMAT_SYMBOL ".original");
std::string format_text_with_retry(fmt::string_view format, fmt::format_args values) asm(SEQLINK_FORMAT_SYMBOL ".seqlink");
// After a failure, the library allocates the string, because fmt cannot use a fallback block.
std::string format_text_with_retry(fmt::string_view format, fmt::format_args values) {
  bool is_first_attempt = true;
  return retry_allocation([&] {
    if (std::exchange(is_first_attempt, false)) return format_text(format, values);
    std::string text;
    text.resize(fmt::vformat_to_n(text.data(), 0, format, values).size);
    fmt::vformat_to_n(text.data(), text.size(), format, values);
    return text;
  });
}
#endif
// clang-format on

// The operator/= of libstdc++ 12 frees a component twice if an allocation fails, so it is replaced. The
// library also calls no function that uses it, such as absolute or lexically_normal.
path& append_path(path* self, const path& other) asm(
    "_ZNSt10filesystem7__cxx114pathdVERKS1_"
    ".seqlink");
path& append_path(path* self, const path& other) {
  if (other.is_absolute()) return *self = other;
  const bool needs_separator = !self->empty() && !self->native().ends_with('/');
  return *self = path(self->native() + (needs_separator ? "/" : "") + other.native());
}

}  // namespace seqlink::detail
