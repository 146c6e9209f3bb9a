# Changes that have had no full test run

Apply each with `git apply -3`, test it, and delete it together with its row in the known issues.

| Patch | Change |
| --- | --- |
| `slow-flag.patch` | Fewer false `is_slow` flags, and that flag in Python. Also the journals of both flags |
| `batched-flush.patch` | Less work for each forwarded request |
