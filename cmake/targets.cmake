# Compiler settings and the functions that declare every library and program.

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
set(SEQLINK_TOOLS_DIRECTORY ${PROJECT_SOURCE_DIR}/tools)

if(SEQLINK_SANITIZERS)
  add_compile_options(-fsanitize=${SEQLINK_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${SEQLINK_SANITIZERS})
endif()

find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)

function(seqlink_set_compile_options target)
  target_compile_options(${target} PRIVATE -Wall -Wextra -Wshadow -Wno-missing-field-initializers
                                           -fno-semantic-interposition)
  target_include_directories(${target} PRIVATE ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/tools)
  target_include_directories(${target} SYSTEM PRIVATE ${PROJECT_BINARY_DIR}/generated)
endfunction()

include(${CMAKE_CURRENT_LIST_DIR}/precompiled_headers.cmake)
seqlink_add_precompiled_header(library library.h -fPIC)
seqlink_add_precompiled_header(executable library.h -fPIE)

# seqlink_add_library(NAME SOURCES ... PUBLIC ... PRIVATE ...) declares seqlink_NAME, alias seqlink::NAME.
function(seqlink_add_library name)
  cmake_parse_arguments(ARG "" "" "SOURCES;PUBLIC;PRIVATE" ${ARGN})
  add_library(seqlink_${name} STATIC ${ARG_SOURCES})
  add_library(seqlink::${name} ALIAS seqlink_${name})
  set_target_properties(seqlink_${name} PROPERTIES EXPORT_NAME ${name})
  seqlink_set_compile_options(seqlink_${name})
  seqlink_use_precompiled_header(seqlink_${name} library)
  target_compile_features(seqlink_${name} PUBLIC cxx_std_20)
  target_include_directories(seqlink_${name} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
  target_link_libraries(seqlink_${name} PUBLIC ${ARG_PUBLIC} PRIVATE ${ARG_PRIVATE})
  if(SEQLINK_ALLOCATION_WRAPPERS)
    set(script ${PROJECT_SOURCE_DIR}/cmake/redirect_allocations.sh)
    add_custom_command(TARGET seqlink_${name} POST_BUILD VERBATIM
                       COMMAND sh ${script} ${CMAKE_READELF} ${CMAKE_OBJCOPY} $<TARGET_FILE:seqlink_${name}>
                               ${SEQLINK_ALLOCATION_WRAPPERS})
    list(GET ARG_SOURCES 0 first_source)  # A change of the script's inputs then rebuilds the archive.
    set_property(SOURCE ${first_source} APPEND PROPERTY OBJECT_DEPENDS ${script} ${SEQLINK_ALLOCATION_WRAPPERS})
    target_compile_options(seqlink_${name} PRIVATE -fno-lto)  # objcopy cannot rename the symbols of LTO code.
  endif()
endfunction()

# seqlink_add_executable(NAME [PRECOMPILED_HEADER NAME] SOURCES ... LIBRARIES ...)
function(seqlink_add_executable name)
  cmake_parse_arguments(ARG "" "PRECOMPILED_HEADER" "SOURCES;LIBRARIES" ${ARGN})
  if(NOT ARG_PRECOMPILED_HEADER)
    set(ARG_PRECOMPILED_HEADER executable)
  endif()
  add_executable(${name} ${ARG_SOURCES})
  seqlink_set_compile_options(${name})
  seqlink_use_precompiled_header(${name} ${ARG_PRECOMPILED_HEADER})
  target_link_libraries(${name} PRIVATE ${ARG_LIBRARIES})
  # Every executable under tools/ is built by the target `programs` and installed.
  cmake_path(IS_PREFIX SEQLINK_TOOLS_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR} is_program)
  if(is_program)
    set_property(GLOBAL APPEND PROPERTY SEQLINK_PROGRAMS ${name})
  endif()
endfunction()

# seqlink_add_proto_library(NAME FILE.proto PUBLIC ...) compiles src/DIR/FILE.proto, which C++ includes as
# "DIR/FILE.pb.h" and another .proto file imports as "DIR/FILE.proto".
function(seqlink_add_proto_library name proto_file)
  cmake_parse_arguments(ARG "" "" "PUBLIC" ${ARGN})
  set(source ${CMAKE_CURRENT_SOURCE_DIR}/${proto_file})
  cmake_path(RELATIVE_PATH source BASE_DIRECTORY ${PROJECT_SOURCE_DIR}/src OUTPUT_VARIABLE stem)
  cmake_path(REMOVE_EXTENSION stem)
  set(output_directory ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${output_directory})
  add_custom_command(OUTPUT ${output_directory}/${stem}.pb.cc ${output_directory}/${stem}.pb.h
                     COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out=${output_directory} ${source}
                     DEPENDS ${source})
  seqlink_add_library(${name} SOURCES ${output_directory}/${stem}.pb.cc
                      PUBLIC protobuf::libprotobuf-lite ${ARG_PUBLIC})
  if(TARGET seqlink_protobuf_wrappers)
    target_link_libraries(seqlink_${name} PUBLIC seqlink::protobuf_wrappers)
  endif()
  target_compile_options(seqlink_${name} PRIVATE -w)
endfunction()

# seqlink_add_subdirectories(PATH/CMakeLists.txt ...) adds each PATH. The targets of a PATH that matches
# SEQLINK_ON_DEMAND_DIRECTORIES are built only by name or as a dependency.
function(seqlink_add_subdirectories)
  foreach(list_file IN LISTS ARGN)
    cmake_path(GET list_file PARENT_PATH directory)
    cmake_path(RELATIVE_PATH directory BASE_DIRECTORY ${PROJECT_SOURCE_DIR} OUTPUT_VARIABLE relative_directory)
    if(relative_directory MATCHES "${SEQLINK_ON_DEMAND_DIRECTORIES}")
      add_subdirectory(${directory} EXCLUDE_FROM_ALL)
    else()
      add_subdirectory(${directory})
    endif()
  endforeach()
endfunction()
