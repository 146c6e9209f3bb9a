# Checks of release 0.5.1
