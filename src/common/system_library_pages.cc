#include "common/system_library_pages.h"

#include <dlfcn.h>
#include <link.h>
#include <sys/auxv.h>
#include <sys/single_threaded.h>
#include <sys/socket.h>

#include <cstdlib>
#include <cstring>
#include <ctime>

#include "seqlink/types.h"

namespace seqlink {
namespace {

template <typename Function>
const void* get_code_address(Function* function) {
  return reinterpret_cast<const void*>(function);
}

const void* get_auxiliary_address(unsigned long type) {
  return reinterpret_cast<const void*>(::getauxval(type));  // NOLINT(performance-no-int-to-ptr)
}

// Linkers put the global offset table of a module directly after its dynamic section. dl_iterate_phdr would
// also find that, but under a lock that fork does not reset.
const void* find_dynamic_section([[maybe_unused]] const void* address_in_module) {
#ifdef DLFO_EH_SEGMENT_TYPE  // _dl_find_object needs glibc 2.35.
  dl_find_object module{};
  if (::_dl_find_object(const_cast<void*>(address_in_module), &module) == 0)
    return module.dlfo_link_map->l_ld;
#endif
  return nullptr;
}

}  // namespace

SystemLibraryPages list_system_library_pages() {
  const void* const cpp_clock = get_code_address(&Clock::now);
  const void* const c_clock = get_code_address(&::clock_gettime);
  return {find_dynamic_section(get_code_address(&list_system_library_pages)),
          cpp_clock,
          find_dynamic_section(cpp_clock),
          c_clock,
          find_dynamic_section(c_clock),
          find_dynamic_section(get_auxiliary_address(AT_BASE)),  // The loader has the pointers to the vDSO.
          get_auxiliary_address(AT_SYSINFO_EHDR),
          get_code_address(&::recv),
          get_code_address(&::memmove),
          get_code_address(&::free),
          &__libc_single_threaded};  // Read by the wrapper of each system call that is a cancellation point.
}

}  // namespace seqlink
