# The main job: each target, its floor and the attempts

This entry gathers what other entries measured for release 0.8.0. Pairs are p50 / p99 in ms until in force, at 50,000 changes a second. [The manual](../docs/performance.md) has the worse runs.

## Missed

| Target | Figure | The floor | Attempts | Why it falls short |
|---|---|---|---|---|
| One coordinator, 12 GB: twice the floor | 1.24 / 4.0, which meets it at p99 in five phases of six | 0.52 / 2.9 | [A cheaper check of the log's name](what-slowed-0-7.md), which was kept; shorter gaps; [one process](one-process-or-two.md); direct writes; [no history](legs-of-a-durable-change.md#what-the-history-costs) | [A change is gathered twice,](legs-of-a-durable-change.md#each-leg) and crosses three processes. The client's gap and the last four legs take 0.85 ms, where 0.51 is allowed |
| Reads meanwhile: 97% | 95% | 95% | None was aimed at it | The floor only replaces the rules and waits for readers, and loses as much. So the log and the agents cost readers nothing that shows. [Calm phases differ by up to 5%](what-slowed-0-7.md#the-reads) |
| Three coordinators: 3 / 6 | 4.7 / 8.9 | 1.05 / 1.5 without etcd, and [about 3.6 at p50 with it](shorter-commits.md#the-roofline-with-etcd) | [A Unix socket](shorter-commits.md#coordinators-together), which was kept; commits in flight; etcd's settings; [fewer writers on the disk](legs-of-a-durable-change.md#attempts-with-three-coordinators) | With free flushes it is still 3.1 / 6.5. [A log without etcd](own-log.md) was probed and turned down |
| Five coordinators: 3.6 / 7.2 | 6.1 / 13 | 1.14 / 1.6 without etcd | Those for three | The same. Five were not profiled |
| Other tables beside insertions: twice their calm p99 | 3.0 times, or 2.4 with cores for each member | About twice, unless the applier rests | [Two shorter horizons](floods-and-neighbours.md#insertions), and pacing in a model | The applier is never idle, so each batch waits for the one before it |
| The same beside a load | 2.6 times. With cores for each member it is 1.4 to 2.1, which meets it in two runs of three | The root's hold at the switch, of one round trip | [Five variants](fair-queues.md#a-load-held-the-grace-period), of which short sections were kept | [The members' builders crowd their one machine](slowdowns-since-0-7.md#other-tables-beside-a-load) |
| The same beside one change of 50,000 edits | 11 times | Applying it takes 53 ms, where 15 are allowed | [Four designs](floods-and-neighbours.md#one-large-change) were weighed, and none was built | A position is in force only when all before it are |
| 0.7.0's highest rates | A sixth less with two clients, and a third less beside a light writer with three coordinators | 0.7.0 | [Four remedies](floods-and-neighbours.md#where-a-floods-time-went) | [Conditional edits](slowdowns-since-0-7.md#two-floods) cost the first half of its loss. The second is [chosen](fair-queues.md#a-flood-beside-a-light-writer), and halves the light writer's p99 |
| Separate machines with faults: a p99.9 of 1 s | 755 for the readers, which meets it, and 1,004 for the healthy wait | The farthest writers need 500 ms, and the floor's calm p99 is 689 | [Spare gateways](spare-gateways.md). Nothing was tried against the rest | [That day](distant-sites-on-500-machines.md#with-faults) has a failed rack and a killed root in 72 s, so its p99.9 is near its worst |

## Met

| Target | Figure |
|---|---|
| Other tables beside 50,000 replacements: twice their calm p99 | [1.5 times](floods-and-neighbours.md#the-result) |
| 30 simulated sites: 1.25 times the least time, and no false alert | [At most 1.08 / 1.13 times](seating-by-distance.md#simulated), with no alert. The simulator's tail is shorter than real processes' |
| 10,000 simulated hosts with faults: a p99.9 of 1 s | [281 ms for the readers, and 751 for the healthy wait](seating-by-distance.md#10000-hosts). That was one run, before commits overlapped |
| Separate machines with no fault: 1.25 times the floor | [Within 1.05 / 1.08 times](distant-sites-on-500-machines.md#with-no-fault) in every run on 496 hosts. 1,000 machines were not available |
| An empty fleet serves a million rules within 2 minutes | [12 to 17 s](distant-sites-on-500-machines.md#an-empty-fleet) |

## Not fully answered

Backup parents help on machines that lose time to other tenants: [a paused relay](day-with-faults.md) cost the healthy wait 150 ms, against 1,414 in 0.7.0, and calm waits were no longer.
How often a host moved to its backup without need was not counted.
