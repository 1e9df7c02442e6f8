# A day with faults

## The problem

With no fault a change takes 5 to 10 ms, and every ordinary fault made it a hundred times longer. No benchmark showed that. The probes that found it timed only the healthy wait, from one writer, in samples.
A design can shorten that wait by leaving hosts out, so a second time was needed that leaving out cannot improve. [performance.md](../docs/performance.md#a-day-with-faults) has the method.

## Choices

- **Readers say when they have a change.** Each notes when it first sees each revision of each table, and a judge joins those notes to the writers' receipts afterwards. Asking the agents would have trusted the thing that is measured.
  A marker rule in each hundredth change would have missed the worst wait.
- **The script says who is healthy,** not the cluster. A host is excused only from its fault until it has caught up and the root has dropped its name. My first version ended the excuse when `status` stopped calling the host silent or slow.
  It then blamed 0.7.0 for leaving a healthy host out of up to 2% of waits, since the logged name lasts about 80 ms longer.
- **Each member has its own network, behind a router.** A cut is then silent in both directions. On loopback a dropped route gives the sender an error at once, which is an easier fault.
- **The clients are compiled against the release that is measured,** from its public headers, so one script compares two releases.
- **Victims are the worst of their kind:** the relay with the most writers and hosts below it. Six hosts have only two levels, so the events for a middle relay need more.
- **A slow disk is strace's delay of each flush.** etcd is a Go program, which no preloaded library reaches. strace also slows every other call of the root.

The readers' checks were tried with two planted faults: an action that does not match its version, and a load that took a table back to older versions. Every host reported both.

## Release 0.7.0, in a first run

These are single runs on 32 quiet virtual cores. Cells are the worst time in ms until the healthy hosts' readers had a change, and until its healthy wait ended. No answer was wrong, and no wait left out a healthy host.

| Event | 6 hosts | 100 hosts |
|---|---|---|
| None | 15, 16 | 36, 41 |
| A leaf is paused; cut off | 27, 1,365; 28, 1,370 | 60, 1,397; 38, 1,390 |
| A middle relay is paused; cut off | | 576, 1,396; 576, 1,391 |
| A top relay is paused; cut off | 562, 1,371; 561, 1,367 | 603, 1,405; 572, 1,398 |
| A reader stalls | 36, 1,265 | 93, 1,274 |
| The coordinators restart in turn | 480, 482 | 492, 508 |
| Hosts restart in turn | 27, 149 | 259, 292 |
| A standby is killed | 387, 404 | 560, 598 |
| The root is killed | 320, 325 | 418, 445 |
| The root and a top relay are killed | 317, 908 | 417, 1,008 |
| The root is paused; cut off | 580, 581; 558, 560 | 552, 554; 496, 508 |
| The root's flushes take 300 ms more | 1,689, 1,697, and 203,000 refused | 2,626, 2,651, and 203,000 refused |
| Another table gets a burst of 50,000; a load | 34, 39; 22, 24 | 196, 225; 176, 202 |

An earlier probe had found that a killed standby costs 25 ms. Here it cost as much as a killed root, probably because the restarts before it had left etcd's leader on that standby.
