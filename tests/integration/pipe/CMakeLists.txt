seqlink_add_pytest(test_pipe.py integration)
