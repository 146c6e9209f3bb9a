# Paths

With both ends alive, one dead path of eight delayed writes by 6 s in release 0.5.1. With the four rules of
[the session layer](../docs/internals/sessions.md#paths), the first measurement of the worst second has a p99 of 25 ms.
