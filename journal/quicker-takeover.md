# The wait when the root dies

**Problem.** With the root killed, the healthy hosts' slowest wait was 0.83 to 1.07 s on 110 machines, and 1.93 s on 500. The aim is 1 s.

## Where the time went

Three coordinators and three hosts ran on one machine, with a temporary trace. The root was paused with its etcd 28 times, which is the worst case, since no peer gets a reset.

| Step | ms after the pause |
|---|---|
| A standby claims the head: 550 ms after the root's last word, or once etcd has a leader | 457 to 698 |
| It has replayed the log, and is the root | 3 to 22 more |
| The root's children give it up, and attach | 538 to 703 |
| The slowest change is in force | 581 to 735 |

So the roofline is 550 ms of silence and one wave. A shorter silence would replace a root that has only lost its core for a moment, so no timeout changed. Two things made up the rest on real machines.

## Distance and backlog

The simulator now charges for handshakes. With 107 hosts in three sites 20 ms apart, at 50,000 a second, it gave waits like the real ones. Cells are the median and the worst of 11 seeds' slowest waits, in ms.

| Variant | Another machine led etcd | The root's did |
|---|---|---|
| Before | 879, 989 | 921, 1,132 |
| A. The root's children ask the standbys after 200 ms of silence, and stay with the root meanwhile | 930, 1,001 | 952, 1,082 |
| B. Direct writers probe the standbys too, and a new root answers at once | 885, 943 | 926, 1,085 |
| C. A new root's batches start at 16 KiB, and grow by a quarter | 867, 992 | 886, 1,016 |
| A and B | 771, 924 | 902, 1,130 |
| **All three** | 657, 748 | 773, 1,002 |
| Also, a writer stays with the new root when the tree returns | 657, 751 | 801, 1,016 |

None gains much alone. Without B, records wait for word to go down the tree, and then climb it. Without A, they are committed and have no tree to go down. With both, the whole backlog made one batch, which each relay
received in full before it passed any on. We had guessed that handshakes were the cost, but they are 40 ms of it. Standing links to the standbys were not built, since A makes them in time and costs nothing while all is well.

C [harmed a root with a slow store](bugs/pacer-starves-writers-of-a-slow-disk.md), so it ends at the first commit that takes over 20 ms.

The simulated election is one draw from 400 to 800 ms, where etcd's is the earlier of two. So the last column is too slow, but for split votes.

## Split votes

On 110 machines with no distance, six pauses of a752c022's root cost 720 to 840 ms, but twice 1,333 and 1,508. In those two, the coordinators logged that etcd had no quorum. Seven with A to C cost 579 to 838.

On one machine, 5 of 135 such pauses took over 1 s. We read etcd's log for two. In one, both members stood within a millisecond, voted for themselves, and waited out another timeout. In the other, of 2.8 s, a candidate's
request did not arrive for over 0.4 s. That and one of 2.5 s refused changes. We take them for stalls of the shared disk, since a candidate flushes before it asks, but did not prove it.

| Option | Verdict |
|---|---|
| Keep etcd's leader off the root | Adds a round trip to every commit, and the leader's own death costs as much as before |
| Shorter ticks | Two timeouts still fall within one flush of each other as often |
| Stand before etcd's own timeout | Makes elections jumpy |
| **Call one election when two members have both had no leader for 100 ms** | Built, as `TieBreaker`. The other member calls one after 300 ms, in case only its log can win |

Raft's rules still decide who wins. With an early build of it, none of 159 pauses took over 1 s, and the worst took 981 ms. But their logs show no split vote, so that is no proof of a gain.
`Etcd.ATieIsBrokenOnceAndALeaderIsLeftAlone` shows the mechanism, on etcd 3.4 and 3.5.

[On separate machines](fleet-beside-0-5.md#hosts-away), nine more takeovers across sites cost 0.73 to 0.95 s. The one at 500 machines cost 0.84.
