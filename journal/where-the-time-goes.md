# Where the time goes

The main job replaces 50,000 rules a second. This entry sets its time beside the least that the hardware could need, and says where the rest goes.

## Method

`bench/day/run PREFIX --steps calm profile` ran on 32 virtual AMD EPYC cores that ran nothing else. Times are in ms from when a change was due, as p50 / p99.

**The limit** is measured, by bare programs that do only what no design can avoid, on the same machine and disk. For one host, that is one flush of whatever has arrived, the replacements, and a grace period.
For three coordinators, it is a flush on two of three disks and a message to every host and back, over TLS, with no table, readers or recovery. Those programs are outside this repository.

## Release 0.7.0

| | One host, 12 GB, 4,096 readers | Three coordinators, 6 hosts | Three coordinators, 100 hosts |
|---|---|---|---|
| **Until in force** | 1.45 / 4.5 to 5.3 | 5.65 / 9.8 | 14.8 / 62 |
| **The limit** | 0.51 / 3.0 | 0.96 / 1.46 | 7.8 / 12.5 |
| The first host has it | | 4.7 / 8.5 | 10.7 / 20 |
| Half of the hosts have it | | 4.9 / 8.7 | 12.5 / 23 |
| 90% have it | | 5.2 / 9.2 | 13.6 / 31 |
| The last has it | | 5.2 / 9.2 | 14.5 / 48 |
| The writer has its verdict | 1.44 / 4.5 to 5.3 | 5.0 / 9.0 | 12.7 / 25 |
| Commits a second; a flush | 800; 0.52 / 3.8 | 530; 0.57 / 1.5 | 172; 0.84 / 2.2 |

With 6 hosts, 83% of the time passes before any host has the change. Only 1.7 of those 4.6 ms overlap a flush, and etcd's leader spends 1.9 ms of CPU time on each commit. The slowest 1% overlap flushes for 4.8 ms, so they are late because of the disk.

## The question for separate machines

A hundred hosts on 32 cores wait for each other's cores, and share one clock interrupt, one memory bus and one disk. So a local run cannot say which hosts are last
in a fleet, or why. It also cannot say whether a healthy wait leaves out healthy hosts that lose time to other tenants. About 110 machines with one core each are the fewest
that give the tree its third level with real links. Eight machines first rehearsed the scripts.
