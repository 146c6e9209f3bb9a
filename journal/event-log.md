# The event log

**Problem.** Only the leader's log told why a daemon was marked down, or who changed a grant. It is rate-limited, and spread over every monitor that has led. The map's history has
500 epochs, without times or names.

## How an event gets into the store

| Option | Verdict |
| --- | --- |
| The state machine describes each command | Not built. Its wording would become a disk format, because two releases must store equal bytes. It also has no clock, and lacks the detector's evidence |
| The leader writes events afterwards, as ordinary writes | Not built. A failover loses some, and those are the interesting ones |
| A field of the map command | Not built. Every client can read the commands in the history, and would see administrators' names |
| The leader's description travels in the change's log entry, outside the command | Kept. It is stored exactly if the change takes effect, and adds no entry |

The member list is the exception, because consensus promotes learners itself. Each leader describes the last list in an entry of its own, and the state machine drops a repetition.
An event can thus lose its administrator in a failover, and two lists within one tick share an event.

Elections are not recorded. That would add an entry to every term, and the metrics count them.

## The bound

One ring would let a flapping rack erase an administrator's changes in minutes. Two rings, for administrators and the rest, would still fail for an application that changes a map value
with an `admin.*` certificate. So each kind has two queues of 4 MiB, by whether the event has an actor. A queue's slots have consecutive numbers, because a scan for the oldest one
would pass all deleted records each time.

Daemons with the same change in one epoch share an event if there are more than 16. A boot of 16,000 in one epoch is 16 events of under 1.25 times the size of their names.

`seqlink-map-benchmark --daemons 16000 --clients 0 --cpus 16` on a busy machine showed no cost above its noise. The boot took 9.8 s with the daemons' events, in one run, and 14.2 s and 85 s without them.
A mark-down of 800 took 61 to 87 ms with them, and 51 to 80 ms without.

**Checks.** The monitor simulator compares the events of each sampled store with its epochs: every changed daemon has one, none repeats, and none is of an epoch that was not committed.
