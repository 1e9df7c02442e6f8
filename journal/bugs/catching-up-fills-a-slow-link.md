# A member that catches up over a slow link delays changes

**Found by** `slow-links-never-restart-the-cluster`, in 1 of 11 runs. Its joiner's replica lags at the power loss only by chance.

**Symptom** With uplinks of 0.9 Mbit/s, changes take seconds for as long as a coordinator catches up. Nothing is lost or wrong.

| The joiner's lag | The slowest change | Changes were slow for |
|---|---|---|
| None | 0.3 s | |
| 3,000 edits | 1.2 s | 11 s |
| 8,000 edits | 6.1 s | 16 s |
| 20,000 edits | 9.6 s, and the root once lost its store | Over 70 s |

Each row is one run of that case at about that speed, on crowded cores, with the joiner paused for the last edits.

**Cause** The root's feed sends the missing log as fast as TCP takes it. That keeps the link's queue full: round trips took 225 ms, and a twentieth of the feed's bytes were sent again.
etcd's messages pass through the same queue, and each one that is dropped waits 0.4 s or more to be sent again.

**Not fixed.** A fixed pace would slow every catch-up on a quick link. The feed would have to yield when round trips grow, which is a new control loop in the protocol.

**Test** `tests/cases/store/catching-up-fills-a-slow-link`, which is expected to fail. It did in 5 of 6 runs. With `CONTROL=1` the slowest change took 0.9 s.
`slow-links-never-restart-the-cluster` keeps its limit of 2 s, and is open for this symptom alone. Any other failure of it counts.
