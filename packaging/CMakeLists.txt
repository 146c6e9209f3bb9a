# Installation and the Debian package.

include(GNUInstallDirs)
include(CMakePackageConfigHelpers)
set(config_directory ${CMAKE_INSTALL_LIBDIR}/cmake/seqlink)
file(RELATIVE_PATH relative_include_directory ${CMAKE_INSTALL_FULL_LIBDIR} ${CMAKE_INSTALL_FULL_INCLUDEDIR})

# Appends to the list `list_name` each library of ours that `target` needs, dependencies first, then `target`.
function(seqlink_collect_libraries list_name target)
  get_target_property(name ${target} NAME)
  if(name IN_LIST ${list_name})
    return()
  endif()
  get_target_property(dependencies ${target} INTERFACE_LINK_LIBRARIES)
  string(REGEX MATCHALL "seqlink(::|_)[a-z0-9_]+" dependencies "${dependencies}")
  foreach(dependency IN LISTS dependencies)
    seqlink_collect_libraries(${list_name} ${dependency})
  endforeach()
  set(${list_name} ${${list_name}} ${name} PARENT_SCOPE)
endfunction()

# Installs one component of find_package(seqlink), and its pkg-config file. LIBRARIES are installed with those
# of their dependencies that no earlier component holds. REQUIRES and LINK_FLAGS go into the pkg-config file.
function(seqlink_install_component component)
  cmake_parse_arguments(ARG "" "REQUIRES;LINK_FLAGS" "LIBRARIES" ${ARGN})
  set(libraries ${installed_libraries})
  foreach(library IN LISTS ARG_LIBRARIES)
    seqlink_collect_libraries(libraries ${library})
  endforeach()
  list(REMOVE_ITEM libraries ${installed_libraries})
  set(installed_libraries ${installed_libraries} ${libraries} PARENT_SCOPE)
  install(TARGETS ${libraries} EXPORT seqlink-${component} INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
  install(EXPORT seqlink-${component} NAMESPACE seqlink:: DESTINATION ${config_directory})

  list(REVERSE libraries)
  list(JOIN libraries " -l" library_flags)
  configure_file(seqlink.pc.in seqlink-${component}.pc @ONLY)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/seqlink-${component}.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
endfunction()

# Needed only to compile against the libraries or to import the Python module.
set(development_packages libexpected-dev libfmt-dev libisal-dev libprotobuf-dev libspdlog-dev libssl-dev
                         libtomlplusplus-dev pkg-config prometheus-cpp-dev python3)
set(messenger_link_flags -pthread)
# IPsec-MB exists only on x86-64, and has no pkg-config file.
get_target_property(transport_dependencies seqlink::transport INTERFACE_LINK_LIBRARIES)
if(transport_dependencies MATCHES "IPSec_MB")
  list(APPEND development_packages libipsec-mb-dev)
  string(APPEND messenger_link_flags " -lIPSec_MB")
endif()

set(installed_libraries "")
seqlink_install_component(messenger LIBRARIES seqlink::messenger
                          REQUIRES "libssl libcrypto libisal spdlog fmt" LINK_FLAGS "${messenger_link_flags}")
if(SEQLINK_BUILD_MONITOR)
  seqlink_install_component(cluster LIBRARIES seqlink::client seqlink::cluster seqlink::metrics
                            REQUIRES "seqlink-messenger protobuf-lite prometheus-cpp-core tomlplusplus")
  install(TARGETS seqlink_c EXPORT seqlink-c INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
  install(EXPORT seqlink-c NAMESPACE seqlink:: DESTINATION ${config_directory})
  configure_file(seqlink-c.pc.in seqlink.pc @ONLY)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/seqlink.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
endif()

install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/seqlink TYPE INCLUDE)
configure_package_config_file(seqlink-config.cmake.in seqlink-config.cmake INSTALL_DESTINATION ${config_directory})
write_basic_package_version_file(seqlink-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/seqlink-config.cmake
              ${CMAKE_CURRENT_BINARY_DIR}/seqlink-config-version.cmake
        DESTINATION ${config_directory})

install(FILES ${PROJECT_SOURCE_DIR}/README.md ${PROJECT_SOURCE_DIR}/CHANGELOG.md ${PROJECT_SOURCE_DIR}/LICENSE
        TYPE DOC)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs ${PROJECT_SOURCE_DIR}/examples ${PROJECT_SOURCE_DIR}/journal
        TYPE DOC PATTERN CMakeLists.txt EXCLUDE)

if(SEQLINK_BUILD_TOOLS)
  install(TARGETS ${programs})
  install(DIRECTORY ${PROJECT_SOURCE_DIR}/workloads DESTINATION ${CMAKE_INSTALL_DATADIR}/seqlink)
  install(DIRECTORY monitoring DESTINATION ${CMAKE_INSTALL_DATADIR}/seqlink)
  install(FILES completion.bash DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions RENAME seqlink)
  install(DIRECTORY systemd/ DESTINATION lib/systemd/system)
  install(FILES sysusers.conf DESTINATION lib/sysusers.d RENAME seqlink.conf)
endif()

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The seqlink project")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS_POLICY ">=")
set(CPACK_DEBIAN_PACKAGE_DEPENDS "systemd | systemd-standalone-sysusers")
list(JOIN development_packages ", " CPACK_DEBIAN_PACKAGE_RECOMMENDS)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/postinst ${CMAKE_CURRENT_SOURCE_DIR}/triggers)
include(CPack)
