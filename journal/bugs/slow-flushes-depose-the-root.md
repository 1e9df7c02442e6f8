# Slow flushes deposed one root after another

**Found by** Long runs on a shared disk.

**Symptom** With flushes of 0.4 s a root stepped down every few seconds. From 1 s on, on two disks, no change was made at all, and etcd was restarted as hung.

**Cause** Fixed timeouts took a slow store for a dead one.

- etcd's leader sends no heartbeat while it flushes. And a voter flushes before it answers, so no election ends once a flush outlasts the election timeout.
- The root fell silent after 0.55 s without an answer from the store, and stepped down after 1.2 s, even if it was the only coordinator.
- Calls to etcd, the waits of its restart, and questions that the root has the store confirm each had a fixed limit.

**Fix** Slowness is measured. While a call to etcd is late, all three agents time a flush of their own and tell each other. Each of those waits grows with the result.
The root's goes by the second quickest disk, so a root whose disk alone is slow still gives way, once.

etcd's election timeout is now 4 s. The agents call elections themselves, when no member says that it leads and none can read. The question is a request to hand leadership
to nobody, since etcd's status waits for the disk. A root that is still confirming an answer says so twice a second.

Seconds from a fault until a change is in force, four times each, side by side on a busy machine:

| Fault | 0.6.0 | After |
|---|---|---|
| The root is killed, paused or cut off | 0.28 to 0.68 | 0.29 to 0.62 |
| All three etcds are killed | 0.36 to 0.44 | 0.73 to 1.13 |
| A split of all three heals | 0.24 to 0.91 | 0.34 to 1.26 |
| All three agents are killed and started | 0.62 to 0.87 | 0.47 to 0.82 |

With flushes of 0.4, 1 and 2 s on every disk a change took about 1.6, 4 and 8 s, and the root stayed.

**Test** `tests/cases/store/slow-flushes-depose-the-root`, `Elections.*` and `ProtocolSlowStore.*`.

**Cost** The second row. If no agent can call an election, as when two are paused, etcd takes 4 to 8 s. A member that misses its first proposal, and is not restarted for that,
serves clients after 13 s and not 6. A lone coordinator waits 30 s or more for a hung disk before its host refuses writers.
