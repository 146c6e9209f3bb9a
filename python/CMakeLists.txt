set(Python_EXECUTABLE /usr/bin/python3 CACHE FILEPATH "The interpreter that the Python module is built for")
set(SEQLINK_INSTALL_PYTHONDIR lib/python3/dist-packages CACHE STRING "Where the Python package is installed")
find_package(Python 3.11 REQUIRED COMPONENTS Interpreter Development.Module)
find_package(pybind11 REQUIRED)

# The code that runs on the messenger's threads is a library, so that its allocations do not throw.
seqlink_add_library(python_event_queue SOURCES event_queue.cc unreported_sends.cc withdrawal_holds.cc
                    PUBLIC seqlink::messenger)
set_target_properties(seqlink_python_event_queue PROPERTIES CXX_VISIBILITY_PRESET hidden DISABLE_PRECOMPILE_HEADERS ON)

# The extension is the package's __init__, so PYTHONPATH=build/release/python makes `import seqlink` work.
Python_add_library(seqlink_python MODULE WITH_SOABI
  bind_credentials.cc bind_lease.cc bind_map.cc bind_messenger.cc bind_monitor_client.cc bind_operations.cc bind_session.cc bind_transaction.cc
  call_site.cc module.cc queue_messenger.cc receive_tickets.cc sending.cc support.cc thread_entry.cc)
seqlink_set_compile_options(seqlink_python)
target_link_libraries(seqlink_python PRIVATE seqlink::client seqlink::cluster seqlink::python_event_queue pybind11::headers)
target_link_options(seqlink_python PRIVATE LINKER:--exclude-libs,ALL LINKER:--wrap=PyCMethod_New)
set_target_properties(seqlink_python PROPERTIES OUTPUT_NAME __init__ CXX_VISIBILITY_PRESET hidden
                      LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/seqlink)
configure_file(seqlink/_asyncio.py seqlink/_asyncio.py COPYONLY)
configure_file(seqlink/_multiprocessing.py seqlink/_multiprocessing.py COPYONLY)

install(TARGETS seqlink_python DESTINATION ${SEQLINK_INSTALL_PYTHONDIR}/seqlink)
install(FILES seqlink/__init__.pyi seqlink/_asyncio.py seqlink/_multiprocessing.py seqlink/py.typed
        DESTINATION ${SEQLINK_INSTALL_PYTHONDIR}/seqlink)
