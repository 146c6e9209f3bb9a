# Changes that have had no full test run

Apply each with `git apply -3`, test it, and delete it together with its row in the known issues.

| Patch | Change |
| --- | --- |
| `application-loop-exception.patch` | A handler's exception ends the process in the application's loop too, instead of confirming the message |
| `bugs-395-396.patch` | A small zone does not yield to one faulty host. `seqlink lock` runs a program whose path has `=` |
| `map-history.patch` | The history after an epoch that a recovery gave up is refused. Also the journals of the compact map and of map values |
| `slow-flag.patch` | Fewer false `is_slow` flags, and that flag in Python. Also the journals of both flags |
| `batched-flush.patch` | Less work for each forwarded request |
