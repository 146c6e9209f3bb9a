# Precompiled headers of the dependencies, which targets with equal code generation flags share.

if(SEQLINK_PRECOMPILE_HEADERS)
  find_package(fmt REQUIRED)
  # See "Precompiled headers" in ccache's manual.
  list(PREPEND CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_SLOPPINESS=pch_defines,time_macros CCACHE_PCH_EXTSUM=1)
  if(CMAKE_CXX_COMPILER_ID STREQUAL "Clang")
    # CMake also names the header after -Xclang -include, where ccache does not make its path relative.
    set(CMAKE_CXX_COMPILE_OPTIONS_USE_PCH -Xclang -include-pch -Xclang <PCH_FILE>)
  endif()
endif()

# seqlink_add_precompiled_header(NAME HEADER [OPTION...]) compiles cmake/precompiled/HEADER with the OPTIONs.
function(seqlink_add_precompiled_header name header)
  if(NOT SEQLINK_PRECOMPILE_HEADERS)
    return()
  endif()
  set(target seqlink_precompiled_${name})
  file(CONFIGURE OUTPUT ${target}.cc CONTENT "")
  add_library(${target} OBJECT EXCLUDE_FROM_ALL ${CMAKE_CURRENT_BINARY_DIR}/${target}.cc)
  seqlink_set_compile_options(${target})
  target_compile_options(${target} PRIVATE ${ARGN})
  target_include_directories(${target} PRIVATE ${PROJECT_SOURCE_DIR}/cmake)
  target_link_libraries(${target} PRIVATE fmt::fmt)
  target_precompile_headers(${target} PRIVATE "$<$<COMPILE_LANGUAGE:CXX>:<precompiled/${header}$<ANGLE-R>>")
  set_target_properties(${target} PROPERTIES POSITION_INDEPENDENT_CODE OFF
                        CXX_COMPILER_LAUNCHER ${PROJECT_SOURCE_DIR}/cmake/precompile_header.sh)
endfunction()

# A target whose flags differ from those of the header NAME sets the property DISABLE_PRECOMPILE_HEADERS.
function(seqlink_use_precompiled_header target name)
  if(NOT SEQLINK_PRECOMPILE_HEADERS)
    return()
  endif()
  set_target_properties(${target} PROPERTIES PRECOMPILE_HEADERS_REUSE_FROM seqlink_precompiled_${name})
  target_compile_definitions(${target} PRIVATE $<TARGET_PROPERTY:seqlink_precompiled_${name},COMPILE_DEFINITIONS>)
  target_include_directories(${target} PRIVATE ${PROJECT_SOURCE_DIR}/cmake)
endfunction()
