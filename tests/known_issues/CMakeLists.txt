if(SEQLINK_BUILD_PYTHON)
  seqlink_add_pytest(test_known_issue_cpu_shortage.py known_issue)
  set_tests_properties(test_known_issue_cpu_shortage PROPERTIES RUN_SERIAL ON)  # It saturates a core.
  seqlink_add_pytest(test_known_issue_resources.py known_issue)
endif()
