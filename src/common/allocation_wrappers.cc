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
SEQLINK_WRAP_FUNCTION(path&, append_path, (path* self, const path& other), (self, other),
                      "_ZNSt10filesystem7__cxx114pathdVERKS1_")
SEQLINK_WRAP_FUNCTION(path, get_parent_path, (const path* self), (self),
                      "_ZNKSt10filesystem7__cxx114path11parent_pathEv")
SEQLINK_WRAP_FUNCTION(path, get_relative_path, (const path* self), (self),
                      "_ZNKSt10filesystem7__cxx114path13relative_pathEv")
SEQLINK_WRAP_FUNCTION(path, get_normal_path, (const path* self), (self),
                      "_ZNKSt10filesystem7__cxx114path16lexically_normalEv")
SEQLINK_WRAP_FUNCTION(path, get_absolute_path, (const path& relative), (relative),
                      "_ZNSt10filesystem8absoluteERKNS_7__cxx114pathE")
SEQLINK_WRAP_FUNCTION(bool, make_directories, (const path& directory, std::error_code& error), (directory, error),
                      "_ZNSt10filesystem18create_directoriesERKNS_7__cxx114pathERSt10error_code")

#if FMT_VERSION / 10000 == 9
SEQLINK_WRAP_FUNCTION(std::string, format_text, (fmt::string_view format, fmt::format_args values), (format, values),
    "_ZN3fmt2v97vformatB5cxx11ENS0_17basic_string_viewIcEENS0_17basic_format_argsINS0_20basic_format_contextINS0_8appenderEcEEEE")
#endif
// clang-format on

}  // namespace seqlink::detail
