# The backlog after a takeover

## The problem

With 100 hosts on 32 cores, [three runs of the day with faults](figures-of-0-8.md#the-day-with-faults) showed four things. After a paused root, one run refused 1,756 changes, and two left a healthy host out of 10 and 15% of the waits.
Hosts that restarted in turn cost 70 ms, where the target is 50. A paused top relay cost up to 107 ms, where it is 100. And six hosts sent up to 30% more messages than in 0.7.0.

## How the causes were found

A temporary build wrote each large commit, each move to another parent, each refusal and each host that was left out to one file. A page of shared memory switched each new rule on and off,
so that one cluster ran the events with and without it in turn. The command was `bench/day/run PREFIX EVENT... --hosts 100 --hosts-in-memory --fault-s 1.8 --load 25000`.

**The refusals came from one stall that counted twice.** `QueueDeadline` joins the answers that one stall has held. It joined the first answer after the stall to a slow answer from just before it, and kept that one's time.
The next answers had been taken after that time, so they passed for a second slow spell, and the wait fell from 950 to 100 ms. This happened in 2 of 12 pauses, which refused 3,127 and 3,182 changes.

**The hosts that were left out were moving.** A new root commits half a second's records in about 130 ms, and 100 hosts then need more than the 32 cores. Relays were 10 to 30 ms late, so their children moved to backups.
A move may cost a handshake, and for a moment no report covers the host, which the root takes for silence. That made more relays late. The worst such storm lasted 380 ms, and hosts were left out of 4 of those 12 pauses.
The same storm followed the return of a paused relay, and the failure of a rack.

**A restarted relay was late 300 ms after it had stopped,** just when it counted as level again. All the members whose backup it is ask it for news again after exactly that time, each with a handshake.

## What each rule gains by itself

| Rule | Without it | With it |
|---|---|---|
| A stall that outlasts the slowest answer is a new stall | 2 of 12 pauses of the root refused changes | None of 44 did, of which 40 had the first form below |
| A member gives its parent twice the time that its own replica has lately taken over a batch | 7 of 10 pauses left out a healthy host, with 10 to 80 moves | 3 of 10 did, with 8 to 48 moves. Eight are needed |
| The same, when a top relay is paused | The worst waits were 82, 83, 100, 116, 129 and 220 ms | 69, 69, 72, 73, 80 and 83 ms |
| The same, when a rack is cut off | 195, 206 and 247 ms | 117, 121 and 121 ms |
| For half a second, a new root gives the widest margin to each host that has passed one of its batches | 7 of 10 pauses left out a healthy host | None of 10 did |
| Members take turns, over 0.4 s, to ask a restarted backup for news | Restarts in turn cost 68, 70, 77, 87 and 94 ms | 57, 60, 63, 64 and 65 ms |

With all the rules, 1 of 14 pauses left out a healthy host. That one, and the three of the second row, were in a run whose cores waited long for the hypervisor.
Other runs with all the rules had worse figures: 82 and 95 ms for a top relay, and 237 and 313 ms for a rack. The simulator has a test and a planted bug for each rule.

**The price.** A host that fails within half a second after a takeover holds the healthy wait for 200 ms, and not for 45. One that fails together with the root has passed no batch of the new one, so it does not.
A pause of the root that used to end early by leaving hosts out now waits for them. Its worst wait was over 600 ms in 3 of those 14 pauses, and at most 649. Without the rules it was over 600 ms in 3 of 10.

## What failed

- **Keeping the later time whenever a joined answer had the longer stall** also cured the refusals. But under a steadily slow store it joined too much, and the simulator then refused 144 records of a load that it could carry.
- **Excusing a restarted host for 100 ms more** gained nothing sure: 61, 67, 81 and 105 ms, against 69, 79, 107 and 110.
- **Letting a backup announce at most once in 12 ms** was meant to save messages among six hosts. In turn it gave 14,600, 16,000 and 16,100 messages a second, against 14,500, 16,200 and 15,700.

## The messages of six hosts

A count by kind showed why that last rule failed: the backups' news is 2% of the messages. Writers' records are 43%, batches 25%, reports 19% and grants 9%.
All of these follow the speed of the commits, since a small cluster gets a batch whenever the store is free. The runs with more messages were simply the quicker ones.

| Calm p50 of the wait, in ms | 4.5 | 4.9 | 5.2 to 5.3 | 5.9 to 6.2 |
|---|---|---|---|---|
| Thousands of messages a second | 18.4 | 17.0 | 16.1 to 16.2 | 14.5 to 14.8 |
| In 0.7.0 | | | 15.5 | 13.9 to 14.2 |

So at the same speed this release sends about 4% more. Spacing the batches would hold the count down only by making changes slower, and was not done.

## What remains

Restarts in turn still miss 50 ms with 100 hosts, where a calm period's worst wait is 37 to 63 ms. The longest waits now come as the restarted relay's own children return to it.

## The question for separate machines

All of this was measured with 100 agents on 32 cores, which the backlog overloads. Do the remaining misses come from that sharing, or do they stay when each host has a core of its own?
And does a paused root then still refuse changes or leave hosts out? The smallest cluster that answers this has the same 100 hosts, three coordinators and a judge.

## The answer on 104 machines

**These machines could not answer it.** They were far slower than the shared 32 cores, and than the machines of [the earlier runs](day-with-faults.md), whose calm p50 was 31 to 52 ms. Each member had one virtual core, and its traffic went through a tunnel on that core.
The middle host lost 6 to 10% of its time to other tenants, and some lost over 30%. A calm period's worst wait was 290 to 770 ms in either release, so no target was met. No answer was wrong in any run.

The code had all the rules above. It and 0.7.0 ran in turn, with this command. Cells are each run's worst healthy wait, in ms.

```sh
bench/day/machine run PREFIX KIT INDEX WORK JUDGE calm pause-leaf pause-top stall-reader restart-hosts restart-coords kill-root pause-root \
    --rate 10000 --fault-s 1.8 --load 25000
```

| Event | New | 0.7.0 |
|---|---|---|
| None: p50 | 130, 160, 123 | 110, 108, 103 |
| None: the worst | 374, 588, 379 | 403, 290, 455 |
| A leaf is paused | 345, 538, 259 | 1,488, 1,534, 1,527 |
| A top relay is paused | 291, 351, 411 | 1,579, 1,590, 1,613 |
| A reader stalls | 263, 489, 420 | 1,453, 1,890, 1,414 |
| Hosts restart in turn | 332, 442, 314 | 427, 530, 525 |
| The coordinators restart in turn | 940, 941, 1,576 | 929, 781, 1,128 |
| The root is killed | 764, 676, 954 | 680, 757, 671 |
| The root is paused | 997, 990, 1,044 | 1,266, 944, 1,593 |
| Changes refused | None | None |
| Calm waits that left out a host with no injected fault | 2.5, 14.9, 2.5% | None |
| Such waits while the root was paused | 1.1, 4.6, 1.5% | None |

So a paused root left out no more hosts than a calm period did. Two results are worse than expected, and neither is explained. The calm p50 was higher than 0.7.0's in all three pairs.
And a planned or a sudden change of the root was no quicker than in 0.7.0, though the earlier machines had shown a third of its time. One root took its slow neighbours for distant, and let its commits overlap, which may bear on both.

At 50,000 changes a second, both releases refused changes around a change of the root. These runs were not in turn, since my script's members ran ahead of the judge and skipped 0.7.0's rounds.
That release ran 20 minutes later, with only the calm period and the coordinators' events.

| At 50,000 a second | New | 0.7.0 |
|---|---|---|
| The calm wait's p50, in ms | 190, 166, 173 | 126, 212, 170 |
| Thousands refused while the coordinators restarted | 21, 0, 13 | 0, 1, 11 |
| When the root was killed | 48, 25, 63 | 0, 0, 67 |
| In two pauses of the root | 28, 44, 35 | 10, 28, 226 |
| While hosts restarted | 0, 0, 8 | Not run |
