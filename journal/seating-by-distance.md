# Seating sites by distance

## The problem

Five sites hung from the root and the rest from earlier ones, in the order of their names. So a batch could cross an ocean and come back. On [the simulator's map](simulated-distances.md) of 30 sites,
a change took 1.36 to 1.49 times the least time that the distances allow, where the aim was 1.25. Five sites also gave the root ten children, and [three overload tests](bugs/five-site-overload-tests-fail.md) failed.

## The options

| Option | Why or why not |
|---|---|
| Hang every site from the root | It overloaded the root's simulated core in an earlier probe |
| Let the operator give distances or parents | It is one more thing to get wrong, and it goes stale when the root moves |
| Let each gateway choose its own parent | Nobody else would know the tree, which status, backups and the rule on stragglers all use. It was not built |
| **The root measures, and logs a tree** | Every member finds the same tree, and it changes only by an entry in the log |

**Distances come from TCP.** My first survey timed a message from the root through two gateways and back. Under a flood, the queues made sites that were 10 ms away seem up to 37 ms away, and the poor tree got two gateways named as slow.
Now a gateway reports the quickest round trip that its kernel has seen on the link. A proxy that ends the TCP connection hides the distance, and the tree is then no better than before.

**The tree is found by local search.** Sites are placed nearest first, and then moved or swapped while the sum of the fourth powers of their ways falls. The root takes three sites, or five if the longest way is then a tenth and 5 ms shorter.
The same threshold keeps an existing tree.

## Simulated

The command is `gracetree-sim measure --fleet --fanout 0 --seconds 3 --seeds 2 --sites 30 --farthest-site-us 125000`. These runs had the seating alone, with one commit at a time. Cells are p50 / p99 in ms for the worse seed.

| Hosts | Coordinators | By name | By distance | Least |
|---|---|---|---|---|
| 60 | Together | 522 / 627 | 385 / 487 | 364 / 450 |
| 60 | Distant | 540 / 660 | 400 / 515 | 384 / 470 |
| 300 | Distant | 553 / 673 | 411 / 525 | 384 / 470 |

No run raised an alert. With eight writers, the least p50 is that of the fifth, so a measured p50 can fall below it. `measure` now prints the means too.

## What else distance broke

- **The pacer's window** held what was applied in the last 200 ms. With a longer round trip it could never grow. Reports now add up the way to the farthest member.
- **A far writer's credit** was worth 60 ms. Adding slack at the root did not help, since any backlog takes that away, and up to 3% of 6 MB a second were refused. The writer now stretches its own credit by its round trip, and none are.
- **The farthest site was blamed for the pace** during a burst, and named as slow.
- **A gateway turned down every answer.** Behind delayed links, with 20 real hosts in 10 sites, the sites below a paused gateway waited 1,378 ms. The gateway asked one relay, asked another before the answer could come, and then wanted only the last.
  It now takes the first that answers, and its own partner is a backup. On separate machines the same fault then cost the readers 197 and 449 ms.

## The simulator beside real processes

`bench/day/run --sites 10 --hosts 20 --rate 2000` put real agents behind delayed links on the same map, on four busy cores. The root found a longest way of 129 ms, where the direct one is 125.
A change was in force in 367 / 597 ms, against 345 / 437 simulated and a least time of 326 / 409. So the medians agree within 7%, and the simulator's tail is far too short. Separate machines showed the same.

## 10,000 hosts

`gracetree-sim day --worldwide --seconds 10` has 10,000 hosts in 30 sites, with 100 away, 5,000 changes a second and one second at 50,000. In those 10 s, 75 hosts fail and 350 reboot. The root does not fail.
It ran once, before commits overlapped and before the gateways' partners were backups, and took 36 minutes of one busy core.

| ms | p50 | p99 | p99.9 | Worst |
|---|---|---|---|---|
| Until the healthy readers have a change | 203 | 273 | 281 | 307 |
| The healthy wait, on the last of the writers' hosts to end it | 568 | 651 | 751 | 797 |

Nothing was refused, and no healthy host was reported. For 5% of the time, the wait left out some host without a fault. A host was level again within 1.9 s of its repair.

The simulator charges for frames and bytes, but not for the root's loops over members. I found three of those by reading, and removed them: one for each request of a guest, one for each batch with a control, and one for each count of named hosts.
These remain, and none was timed on a real root:

- Adding a host searches the whole roster, and removing a member shifts the list.
- Each guest is sent the whole ledger, and the coordinators exchange every member's age twice a second.
- When 10,000 hosts start in the same instant, their first requests cost the root its office. All had joined after 13.6 s.

## On separate machines

[The questions](fleet-questions.md#distant-sites-a-failed-rack-and-an-empty-fleet) were put to 100 one-core hosts in five sites, 73 to 250 ms from the coordinators' own, at 5,000 changes a second. That took 18 core-hours.
The first run had one host away and eight writers in the coordinators' site. The second had none away, and 32 writers in four sites. Every answer was right, and nothing was refused.

```sh
bench/day/machine prepare PREFIX KIT COORDINATOR... HOST@SITE...
bench/day/machine run PREFIX KIT INDEX WORK JUDGE calm pause-leaf pause-top pause-rack kill-root \
    --rate 5000 --load 25000 --rules 10000 --away 1 --refill 1000000
```

| ms | Run 1: readers | Healthy wait | Run 2: readers | Healthy wait |
|---|---|---|---|---|
| No fault: p50 / p99 | 152 / 291 | 281 / 418 | 218 / 338 | 446 / 603 |
| The least that the distances allow | | 250 / 250 | | 393 / 436 |
| A leaf is paused: the worst | 343 | 482 | | |
| A gateway under the root is paused | 197 | 488 | 449 | 851 |
| The root is killed | 926 | 1,059 | 1,031 | 1,278 |
| The top fifth of the tree is paused | 2,868 | 1,639 | 2,269 | 2,347 |

The survey found the best tree, with a longest way of 126 ms. The calm p50 is 1.12 and 1.13 times the least, but the p99 is 1.7 and 1.4 times. I did not find the cause of that tail. 0.2% and 0.12% of calm waits left out a healthy host.
The readers' times rest on clocks that were compared across those distances, so they assume that both directions take equally long.

**The rack was not hidden.** It held both gateways of three sites, one of them 250 ms away. Their hosts had to make new links over that distance, which takes several round trips, level by level.
In the first run, three healthy hosts of the farthest site were reported as silent. A third way into each site, with its link kept open, should mend that. Seats that follow a rack label would make it rare.

**An empty fleet** of 100 hosts served a million rules again after 13.5 s, and half of them after 6.1 s. Each host's listing matched the one that it had before.

[Later runs](distant-sites-on-500-machines.md) had spare gateways, and 496 hosts. `--away` now needs the event `go-away`.
