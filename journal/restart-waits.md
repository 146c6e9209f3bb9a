# A restart waits for no timer
