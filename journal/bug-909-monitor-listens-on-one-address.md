# Bug 909: a monitor listens on only one address of its name

**Symptom.** With an IPv6 and an IPv4 record, the monitors refused every IPv4 client.

**Cause.** The configuration loader took the first resolved address, even one that the machine lacks.

**Fix.** It keeps each address that can be bound, and the monitor listens on all of them. A wildcard would have been simpler, but it exposes every interface.
A daemon's listener and a metrics listener take the first one that can be bound.

**Test.** `test_dual_stack_names.py`.
