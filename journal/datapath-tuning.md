# Tuning a saturated daemon

## Problem

With shards, replicated writes reached 0.61 of encrypted bare TCP on one core, and 0.35 on four ([shards.md](shards.md)).

## What each change gains alone

| Change | Case | CPU time for a write |
| --- | --- | ---: |
| A flush ends with the links that it began with | Replicated, 4 cores | 0.88 |
| `vzeroupper` after ISA-L's CRC32C | Replicated, 1 core, unencrypted | 0.81 |
