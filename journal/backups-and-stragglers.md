# Backups, and a healthy wait without stragglers

## The problem

In 0.7.0 every ordinary fault put a timeout in the way of the healthy hosts. The hosts below a paused relay got nothing for 550 ms. A healthy wait lasted until the
root had logged the faulty host as behind, which took 1,380 ms for a pause and 1,250 ms for a stalled reader. A clean restart of an agent held it for about 200 ms.
The targets were 100 ms, and 50 ms for restarts, at no more than 20% more messages and with no timeout shortened.

A bare probe of 105 processes had shown that a lazy backup parent hides one paused relay for 16% more messages. Always sending by two parents was no quicker, and doubled
the messages and the bytes. The probe did not hide a relay that fails together with its backup.

## The decisions

**The child moves, and does not keep two parents.** The probe's child pulled from its backup and reported to both. In the product a parent also carries records, controls, findings and
a load's readiness, so two parents would have meant two of each. A move reuses `Attach`, and the child keeps the old parent until the new one answers, so nothing is decided about who is dead.
This was chosen by reading the code; two parents were not built in the product.

**Two backups take turns.** One backup with news after every third batch costs one message in six. Two backups with news after every sixth cost the same, and they also hide a relay that
fails together with one of them. Counting batches, and not milliseconds, keeps the cost at that share under any load. An idle cluster pays two requests every 3 s for each host.
The price is that a lone record gives a backup nothing to announce. So the root follows an overdue record with up to six empty batches.

**The child asks its parent before it blames it.** A child on a slow link is late under any parent. It therefore moves only if the parent is silent, or answers that it lacks the batch too.
That was not enough: on a link of 6 kB/s the gaps between frames look like silence. The child went back and forth, each new parent filled the link's queue again, and nobody watched it for long enough to name it as slow.
Now a child that has moved stays until it has been on time again.

**The usual time is a median, of one wave at a time.** The probe kept a running 90th percentile of every wave. A fault of 1.4 s gives that hundreds of long samples, and the next fault would meet a large allowance.
With one wave timed at a time, a fault is one sample of sixteen.

**A straggler must be late twice over.** It must be 45 ms later than one and a half times the usual wave, and 20 ms behind the other hosts. Without the second rule, a wave that is slow everywhere ends without
whichever host happens to be last. The 45 ms outlast a move at 100 hosts, where three batches take 24 ms.

**The new position stays apart from the old one.** `Lag::healthy` and `LagWatch::current` decide frees under `reclaim = "host"`, and programs of 0.7.0 take their names from the log. So both are unchanged.
The new position travels with its names as far as the client's session, where it outlasts a restart of the agent.

**`Invite::avoid` remains only below feature level 0.8,** since a relay of 0.7.0 neither gives news nor answers a child's question.

## What each rule gains by itself

These are from the simulator, with 21 hosts in three levels and batches 8 ms apart. Each rule was removed alone, as in `planted_stragglers.cmake`, and its test or bound then failed.

| Without | What fails |
|---|---|
| The move to a backup | The hosts below a paused relay wait over 100 ms |
| The list of higher claims | One straggler hides its branch, so the healthy wait takes over 100 ms |
| `Farewell` | A clean restart costs the whole allowance, which is over 50 ms |
| The empty batches | A lone record waits for the link's timeout |
| The question to the parent | The hosts stay under a relay that lags but is never silent |
| Telling the hosts below of a move | Their records wait in the silent relay until a probe, after 150 ms |
| Leaving a quiet child out of the pace | At 50,000 records a second the pacer's window fills before the link times out |

## Wrong guesses

- Children first went back to their proper parent as soon as its log was level. But that relay was still named as behind, and its parent drops the healthy claim of its whole branch. At 107 simulated hosts
  the wait rose to 330 ms after the fault had ended. They now wait until the name is cleared, and it is 82 ms.
- A restarted agent counted as level once it had passed what all but a few hosts had. While its children moved back no claim covered them, that position read as zero, and the excuse ended too soon.
  Six hosts never showed this, since one child is within the few. At 100 hosts it held waits for the whole allowance.

## Measured

`bench/day/run --fault-s 1.8` on 32 virtual cores, at 50,000 changes a second. Each cell gives the worst time of each of three runs, in ms.

| 6 hosts, at 904b2e1c | Until the healthy readers have it | Healthy wait |
|---|---|---|
| A leaf is paused | 16, 19, 18 | 57, 60, 63 |
| A relay is paused | 19, 17, 15 | 55, 59, 58 |
| A relay is cut off | 18, 15, 23 | 62, 57, 60 |
| A reader stalls | 17, 16, 24 | 61, 60, 70 |
| The agents restart in turn | 14, 16, 17 | 19, 24, 20 |

No wait left out a healthy host. The calm p50 of the wait was 5.3, 5.5 and 6.5 ms, and that of 0.7.0, run alternately, was 5.2, 5.4 and 7.1. Both sent about as many messages.

| 100 hosts, at 904b2e1c | Until the healthy readers have it | Healthy wait |
|---|---|---|
| A leaf is paused | 59, 59, 87 | 90, 88, 118 |
| A relay is paused | 59, 70, 144 | 84, 92, 113 |
| A top relay is paused | 182, 93, 79 | 207, 125, 119 |
| A relay is cut off | 52, 52, 44 | 75, 89, 75 |
| A reader stalls | 59, 187, 134 | 92, 237, 155 |
| The agents restart in turn | 51, 60, 45 | 73, 100, 91 |

The hypervisor took 1, 89 and 193 s from those runs. With no fault at all, 0.7.0's worst wait in the same sandbox was 108, 106 and 155 ms, so 100 agents on 32 cores cannot show a bound of 100 ms.
The calm p50 was 14.8, 15.0 and 28.0 ms against 14.5, 17.2 and 14.5, where the last run of the new code lost the most time. In the first two runs it sent 12 and 13% more messages, and the hosts used 9 and 11% more CPU time.
No calm wait left out a host. During faults, up to 2.3% of waits left out a healthy host besides the faulty one.

Three more runs at 100 hosts, at 9036c449, were meant to check the fix for restarted agents. The hypervisor took 913 to 2,366 s from each, which is a quarter to two fifths of the machine, so they settle nothing.
The calm p50 of the wait was 66 to 282 ms, the worst waits were 0.5 to 2.2 s, and 3 to 15% of calm waits left a host out. Every answer was right. 0.7.0 was not run beside them.

In the simulator's model of 107 one-core machines (`gracetree-sim setbacks --shared --fanout 0 --writers 2`), where the worst calm wait is 32 ms, single faults gave 82 to 87 ms.
A relay paused together with its children's first backup gave 105 ms.

## What is not hidden

- A cluster of under 100 hosts leaves out one straggler. Two that fail together hold the wait until the root names them, though the readers of the other hosts are not delayed.
- A relay whose own uplink is slow looks to its children like their own slow link, so they may stay.
- In an idle cluster, a first record that is sent up through a silent relay waits for the link's timeout, since no batch reveals the silence.

## The second design: several stragglers, racks and idle clusters

The first and last items of that list were then taken up, together with a rack that fails at once. The rules above on one straggler, on 20 ms behind the others and on empty batches no longer hold.

### The decisions

**The parent of a silent child beckons those below it.** Hosts that join together get neighbouring seats, so a rack may hold a relay and all of its children's backups. Three ways round that were considered.

| Option | Why or why not |
|---|---|
| Seats by a hash of the name | It only makes the case rarer, moves hosts at each join, and differs from 0.7.0's tree |
| The root calls every overdue host | It cannot tell a wave that is slow everywhere from a failure, and it pays for every handshake, over any distance |
| **Each parent calls the hosts that its silent child last covered** | It is local, and it needs no news of a batch. So it also replaces the empty batches |

A host that is called asks its own parent first, and moves only if that is silent. The first version called a whole branch at once. With 100 real hosts and the top fifth of the tree cut off, the readers then waited 300 ms,
which I put down to 100 handshakes on the root's loop, though I did not profile it. Now six are called first, and the rest only if they have not turned up.

**A host whose records bring no batch asks its parent too.** Each relay on the way does the same. In the simulator, an idle cluster's first record passes a silent relay within 60 ms, where it waited for the link's timeout.

**How long a straggler gets depends on what is known of it.** A fixed count of one, or 2%, made the second fault cost 1.4 s. The margin is now 45 ms for a few that stand still, 85 ms for any number that do not answer,
and 200 ms for those that still move or answer. A host below a late relay never gets the shortest margin, so the wait no longer needs 20 ms after the last child has moved.
At first any number that stood still got 85 ms. On 100 crowded hosts, 1.05% of calm waits then left somebody out, so reports now say who is mute.

**Failures do not count toward the usual time.** Among 10,000 hosts some failure is always waiting to be named, so every timed wave would take 1.4 s. The root drops a sample when the names change, and also times all but the last few hosts.
A relay takes its children's verdicts as they are. If each level judged again, the allowances would multiply.

**The root remembers the last claim of all the others.** A host that moves is in no report for a moment. It was then left out of a wait for a position that it had passed, for 1% of the time after a rack's failure.

### What each rule gains by itself

| Without | What fails in the simulator |
|---|---|
| Beckoning | A lone record waits for the link's timeout |
| The question after sending records | An idle cluster's first record waits for it |
| The longer margin for a host that moves | A host that falls 150 ms behind and recovers is left out |
| Dropping samples | With a new failure every 0.5 s, the healthy wait passes 100 ms |

In the model of 107 one-core machines, before commits overlapped, a relay paused with its backup went from 105 to 84 ms. Two leaves cost 82 ms. A rack of 21 at the top of the tree cost 123 ms, and 96 ms for the readers.
Restarts in turn cost 47 ms before, and 50 and 52 ms in two runs after, so `setbacks --shared` missed its bound of 50 ms. A relay now reports without a child that it has just adopted, but that run was not repeated.

### On 100 real hosts

This is one run of `bench/day/run --hosts 100 --hosts-in-memory --fault-s 1.8` on 32 quiet virtual cores. It came before the two rounds of beckoning and the rule on mute hosts, which it prompted.
The final code has not been timed there, and 0.7.0 was not run beside it. Cells are the worst time in ms.

| Event | Readers | Healthy wait | Waits that left out a healthy host |
|---|---|---|---|
| None | 141 | 147 | 1.05% |
| A leaf is paused; two are | 60; 44 | 104; 81 | None |
| A top relay is paused | 175 | 134 | 2.4% |
| The top fifth of the tree is cut off | 300 | 204 | 7.0% |
| A reader stalls | 58 | 79 | None |
| Hosts restart; coordinators do | 110; 70 | 127; 84 | 0.7%; none |
| The root's disk is slow | 1,440 | 1,732, with 46,545 refused | 5.4% |

The bare probe's worst calm wait in that sandbox was 9 ms, and 34 ms with a paused relay. With 6 hosts, three slow-disk events left out no healthy host. Two of them listed a `silent-host` report, which I did not trace.

The design's part of a fault's wait is about 70 to 80 ms: the calm 15, and the allowance. The rest comes in spells that a calm period has too. The likely cause is that all hosts renew their cached checkpoint at the same moment,
every 10 s or so. On three hosts, that took one host about 20 ms of CPU time, which for 100 hosts would fill 32 cores for about 60 ms. A run with a large `early_checkpoint_bytes` would test that.

### Faults that other seeds showed

Any change to the messages gives the simulator's fixed seeds other runs. Each test that then failed was followed to its cause, mostly by running a dozen seeds.

- Two roots in quick succession each sent a convoy's leader three followers. That was so for 3 seeds of 40 before. A leader now passes further ones on.
- A new root fed the checkpointers in proportion to the backlog of the takeover.
- A relay's slices of backlog for guests doubled the p99 once commits overlapped. Slices of 8 batches gave 25 to 79 ms over five seeds, and slices of 2 gave 24 to 26. With 2, a host on a link of 6 kB/s was not named as slow within 10 s,
  for a reason that I did not find. Slices are now 4.
- A host that returned to a fresh checkpoint seemed to keep up for 300 ms, and the healthy position waited for it.
- Under a flood, a root that shares its core with the store answered in over 1 s for one to three seeds of twelve. Four causes were removed: the flood's first batch passed for a store that had slowed, small batches that had only waited
  did too, batches grew while they filled the store, and each lull gave the writers room for a burst. No single one of these was enough. Together, and with batches shrinking after two slow commits and not three, the twelve seeds gave 0.68 to 0.98 s.
  The combination was chosen on those same seeds, and the margin is thin.

### What is still not hidden

- A relay whose own uplink is slow.
- Both gateways of a distant site, until [spare gateways](spare-gateways.md) were added.
