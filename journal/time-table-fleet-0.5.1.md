# Where the time goes on 200 machines, after the speed changes

## The questions

One machine cannot carry 2,400 daemons at the load of `fleet.toml`, and [the first table](time-table-fleet.md) is of release 0.5.0.

1. What is the highest rate of `peak` at which plain TCP refuses nothing on these machines?
2. At that rate, with all faults, does seqlink have a violation or a false mark-down?
3. With `fleet.toml` unchanged, does every session reconnect within 10 s, and does any reset outside a fault?
