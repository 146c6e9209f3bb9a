seqlink_add_pytest(test_lost_revocations.py integration)
if(SEQLINK_BUILD_PYTHON)
  seqlink_add_pytest(test_online_backup.py python)
endif()
