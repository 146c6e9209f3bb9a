if(SEQLINK_BUILD_PYTHON)
  seqlink_add_pytest(test_python_messenger.py python)
  seqlink_add_pytest(test_python_monitor_client.py python)
endif()
