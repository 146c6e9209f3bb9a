# The functions are in a static library, so that their allocations are redirected as the other libraries' are.
seqlink_add_library(c_functions
  SOURCES boundary.cc completion_queue.cc context.cc leases.cc map.cc messages.cc request_threads.cc store.cc watch.cc
  PRIVATE seqlink::client seqlink::cluster)

# libseqlink.so links the objects of the static libraries. SOVERSION changes only with an incompatible seqlink.h.
add_library(seqlink_c SHARED version.cc)
add_library(seqlink::c ALIAS seqlink_c)
seqlink_set_compile_options(seqlink_c)
set(version_script ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
set_target_properties(seqlink_c PROPERTIES OUTPUT_NAME seqlink EXPORT_NAME c VERSION ${PROJECT_VERSION} SOVERSION 0
                      LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib LINK_DEPENDS ${version_script})
target_include_directories(seqlink_c PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_link_libraries(seqlink_c PRIVATE $<LINK_LIBRARY:WHOLE_ARCHIVE,seqlink_c_functions>)
# nodelete: detached threads and fork handlers run the library's code after dlclose.
target_link_options(seqlink_c PRIVATE LINKER:--version-script=${version_script} LINKER:-z,nodelete)

# seqlink_add_c_executable(NAME SOURCE...) declares a test or an example in C.
function(seqlink_add_c_executable name)
  add_executable(${name} ${ARGN})
  seqlink_set_compile_options(${name})
  set_target_properties(${name} PROPERTIES C_STANDARD 11)
  target_link_libraries(${name} PRIVATE seqlink::c Threads::Threads)
  # The sanitizers' runtimes for C lack what the library's C++ code needs.
  if(SEQLINK_SANITIZERS)
    set_target_properties(${name} PROPERTIES LINKER_LANGUAGE CXX)
  endif()
endfunction()
