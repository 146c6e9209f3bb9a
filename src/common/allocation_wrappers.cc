// The wrappers for libstdc++ and fmt.
#include "common/allocation_wrappers.h"

#include <fmt/core.h>

#include <filesystem>

namespace seqlink::detail {

using std::filesystem::path;

// clang-format off
SEQLINK_WRAP_FUNCTION(void*, allocate_object, (std::size_t size), (size), "_Znwm")
SEQLINK_WRAP_FUNCTION(void*, allocate_array, (std::size_t size), (size), "_Znam")
SEQLINK_WRAP_FUNCTION(void*, allocate_aligned_object, (std::size_t size, std::align_val_t alignment),
                      (size, alignment), "_ZnwmSt11align_val_t")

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
SEQLINK_WRAP_FUNCTION(std::string, format_text, (fmt::string_view format, fmt::format_args values), (format, values),
    "_ZN3fmt2v97vformatB5cxx11ENS0_17basic_string_viewIcEENS0_17basic_format_argsINS0_20basic_format_contextINS0_8appenderEcEEEE")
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
