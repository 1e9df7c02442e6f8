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

## f3b705af in turn with 0.7.0

Cells are each of three runs' worst healthy wait, in ms. The hypervisor kept the 6 hosts' cores waiting for at most 2.3 s in a run.

| Event | 6 hosts | 0.7.0 | 107 machines | 0.7.0 |
|---|---|---|---|---|
| None: p50 | 5.8, 5.8, 5.4 | 5.6, 6.2, 5.7 | 31, 52, 34 | 34, 34, 37 |
| None: p99 | 10.1, 11.0, 9.5 | 10.3, 11.0, 10.5 | 87, 159, 88 | 88, 93, 156 |
| None: messages a second | 14,800, 14,700, 15,300 | 14,800, 13,900, 14,500 | | |
| A leaf is paused | 58, 60, 59 | 1,376, 1,386, 1,376 | 166, 224, 121 | 1,396, 1,408, 1,409 |
| A leaf is cut off | 58, 56, 57 | 1,372, 1,387, 1,368 | | |
| A middle relay is paused | | | 149, 184, 146 | 1,431, 1,412, 1,417 |
| A top relay is paused | 58, 61, 59 | 1,382, 1,392, 1,370 | 159, 150, 135 | 1,413, 1,414, 1,426 |
| A top relay is cut off | 60, 58, 60 | 1,374, 1,366, 1,381 | | |
| A reader stalls | 56, 59, 57 | 1,268, 1,243, 1,243 | 153, 131, 105 | 1,306, 1,299, 1,281 |
| The coordinators restart | 57, 87, 78 | 509, 491, 516 | 163, 197, 204 | 791, 670, 694 |
| Hosts restart | 20, 21, 21 | 161, 133, 164 | 171, 166, 158 | 608, 351, 334 |
| A standby is killed | 40, 27, 28 | 493, 24, 514 | | |
| The root is killed | 96, 127, 74 | 408, 416, 410 | 185, 219, 189 | 627, 541, 632 |
| The root and a top relay are killed | 113, 116, 118 | 994, 1,023, 1,007 | | |
| The root is paused | 523, 523, 573 | 509, 550, 555 | 669, 733, 655 | 721, 771, 700 |
| The root is cut off | 521, 530, 520 | 528, 555, 566 | | |
| The root's disk is slow | 833, 908, 910 | 1,808, 1,877, 1,854 | | |
| A burst in another table | 26, 22, 18 | 38, 41, 37 | | |
| A load in another table | 23, 20, 19 | 19, 23, 24 | | |
| Calm waits that left out a healthy host | None | None | 0.5%, 13.7%, 2.6% | None |

**What got worse.** The burst of 50,000 itself takes 0.14 s, where it took 0.07. That is the price of the other tables' shorter wait.

**Does the new wait misfire where hosts lose time?** It leaves such hosts out, in 0.5 to 14% of calm waits. The hosts that were most often last had mostly lost 7 to 39% of their time, so they were really late.
It gains little there: the p99 of a calm wait was 87 to 159 ms, against 95 to 276 until in force. One run's calm p50 was half again as long as 0.7.0's. A writer's host was the last in half of its changes, but I did not find the cause.

## The operator's procedures

These ran at 8452626b with spare gateways added, on a quiet machine with six hosts and 50,000 changes a second. The hypervisor kept its cores waiting for at most 0.7 s in a run.
Cells are each of three runs' worst healthy wait, in ms. No change was refused, no answer was wrong, and no wait left out a healthy host.

```sh
bench/day/run NEW --coordinators 1 --calm-s 3 calm grow-to-3 grow-to-5 kill-site cut-site shrink-to-3 replace-root calm
bench/day/run OLD --upgrade-to NEW --calm-s 3 calm restart-coords restart-hosts upgrade-coords upgrade-hosts upgrade-finish restart-coords
```

| Event | Wait | Target |
|---|---|---|
| One coordinator grows to three | 45, 46, 50 | 1 s |
| Three grow to five | 20, 21, 31 | 100 |
| Five shrink to three, and the root is one of those removed | 47, 53, 43 | 100 |
| The root is replaced | 46, 49, 53 | 100 |
| The root and another of five are killed | 313, 378, 525 | |
| They are cut off | 589, 524, 571 | |
| The coordinators of 0.7.0 restart in turn | 455, 521, 450 | |
| They are upgraded in turn | 560, 485, 451 | No more than the old restarts |
| The hosts of 0.7.0 restart in turn | 131, 118, 124 | |
| They are upgraded in turn | 124, 109, 120 | The same |
| `upgrade finish` | 12, 14, 13 | |
| The upgraded coordinators restart in turn | 50, 47, 49 | |

An upgrade's longest wait is like that of the old release's own restarts, though in one run it was 105 ms longer. The judge used to skip every change of a writer whose host was restarting. It now counts those refusals too.

Two killed coordinators cost three to five times what a killed root does, because the next standby waited a turn for the dead one. That was changed after these runs, and has not been timed on a quiet machine.
