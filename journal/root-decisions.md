# Tickets, resends, trimming and takeovers

## Tickets after a lost log

After the coordinators were put back from a copy, and every host restarted, 40 new handlers got the tickets of 40 old ones,
with `maybe_ran` false. Nothing that survives such a restore knows that it happened, so any root may be the start of a fork.

| Option | Verdict |
|---|---|
| Hosts' folders remember the highest ticket | A flush before handlers, and a wiped or late host knows nothing |
| A ticket is the position plus a random number for each root | Programs match tickets to receipts. They would pass their tests, and break at the first takeover |
| Each root skips a random distance | Two forks overlap with a chance of their length over the range, and the range must be small enough not to overflow |
| **Each root skips to the wall clock, before its first handler** | Chosen. A clock that is behind falls back on the random distance. Clusters without handlers keep small positions. [Opaque tickets](bugs/position-handler-ticket-repeats.md) replaced it in 0.8.0 |

Gaps do not tell a client whether its receipt is from a lost stretch. For that each root logs a random name, and the
ledger keeps the last 256 with their ends.

## The table of clients

It was keyed by client, and dropped the least recent of 8,192. A dropped client that wrote again was taken for a new one, so
its earlier record was called skipped, though it was in the log. Each eviction also scanned the table, which is why a replay
could outlast every takeover.

A resend only ever comes to the client's own host, and is about that host's latest records. So the table is now one queue a
host, which knows how far it has forgotten, and a resend says where its first copy can lie at the earliest. One queue for
all hosts would be simpler, but the others' traffic would flush it while an agent is down. "An earlier record of this client
is still there, so nothing after it was dropped" looked like a free improvement, and is false: a record from a dead
incarnation can land after later ones.

A span first took about 16 bytes, and the stored ledger then pushed a test's store over its limit. As differences it takes 4 or 5.

`gracetree-sim age --hosts 6 --seed 2`, from new to 1.2 million clients and 4,058 restarts: p99 16.1 to 16.1 ms, takeover 278 to
261 ms, ledger 209 to 218 kB, store 557 to 576 kB. Fenced incarnations are still kept for good, at 9 bytes each.

## Trimming behind long sections

The root waited for every member to pass the newest checkpoint. With overlapping sections of 0.9 s a newer one always came
first. The ledger now keeps up to eight logged checkpoints as places to trim to, and drops from the newer end when full.

Two older behaviours were lost in the rewrite, and the scenarios noticed both. Trimming must wait for the third keeper's copy, or
hosts that start before etcd restore its stale checkpoint and then restore again. And it must wait for guests that are between
two parents, which the old code did only by luck.

Chaos also showed that a Switch's file can be unpinned while a guest or keeper has received the Switch and not applied it.
Waiting for them would let one stuck keeper fill the log, so such a replica restores a checkpoint instead.

## Stage as a record or as a control

As a record it would get exactly-once delivery and a position for nothing, but every replica would have to skip it, and each
record's decoder would carry a file's name. It is a control, with the count of ended loads to bar a late repeat.

The root at first decided about files only when no control was waiting. Reading found that steady handler traffic would then
stop all trimming and switching. Repeats are now dropped in the queue instead.

## A large run near a cap

The suspicion was right. A run that did not fit was passed over, and small ones took each byte as it came free. It now closes
that cap to those behind it. A run larger than a cap that has been lowered goes when nothing else is held.
