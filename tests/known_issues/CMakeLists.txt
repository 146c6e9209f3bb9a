if(SEQLINK_BUILD_PYTHON)
  seqlink_add_pytest(test_known_issue_cpu_shortage.py known_issue)
  # It saturates a core. COST starts it first, while the other builds of `make test` use the remaining cores.
  set_tests_properties(test_known_issue_cpu_shortage PROPERTIES RUN_SERIAL ON COST 1000)
endif()
