# Bug 396: `seqlink lock` exited with 0 and had not run its program

The command started its program through `env`, to set `SEQLINK_FENCING_TOKEN`. `env` reads any argument that contains `=` as another
variable. So for a program such as `/srv/zone=a/manager`, it printed the environment and succeeded, or ran the program's first argument.

The command now builds the environment itself and calls `execvpe`.
Test: `test_lock_command_runs_a_program_whose_path_has_an_equals_sign`.
