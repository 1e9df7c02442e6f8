# What three idle coordinators cost

**Problem.** An idle `up --hosts 2` took a fifth to a quarter of a core, where the aim is a tenth. That was put down to the probes that bound a takeover, which was wrong. Of 56 calls of etcd a second, the root made 5.
The three supervisors made 36, and the archivers 15, only to learn that nothing had changed.

**Roofline.** Each call or timer wakes several of Go's threads, and its monitor thread then polls for a while. With no calls at all, etcd's own heartbeats and timers take about 40% of the old cost.

**Choice.** An agent is quiet after a second with no change and no broken link. Its archiver then looks once a second, if the last look found nothing. So does its supervisor, if all three members have a quorum and none
wants to restart. Both still check four or five times a second, with no call, whether that has ended or etcd has. No heartbeat, probe or timeout of the root has changed.

The variants ran side by side on six cores each of a 32-core machine, three times, and were then loaded one at a time. Each row after the second includes that one.

| Variant | % of a core | Of which etcd | Wakeups a second | p50 of a writer that waits, ms |
|---|---|---|---|---|
| Before | 20.6, 19.9, 21.8 | 15.4 | 4,579 | 2.01, 1.88, 1.95 |
| **Rest while quiet** | 13.6, 13.8, 13.7 | 9.7 | 3,147 | 1.94, 1.92, 1.84 |
| `GOMAXPROCS=1` | 11.0, 10.7, 11.8 | 7.0 | 2,276 | 2.29, 2.05, 1.84 |
| etcd's timer slack is 0.3 ms | 11.0, 11.0, 11.0 | 7.1 | 2,314 | 2.04, 2.24, 1.86 |
| It is 2 ms | 10.3, 9.8, 9.9 | 5.9 | 1,895 | 2.33, 1.87, 2.14 |

**Missed, by choice.** The slack reaches the aim, since it spaces the monitor's polls. But a change was slower in seven of the nine runs of those three variants, by up to a fifth, and changes matter more than 4% of an idle core.
Setting the slack only while quiet takes `CAP_SYS_NICE`, which an agent lacks. Heartbeats 80 ms apart saved one more point on a busy machine, and would let a stall of 240 ms start an election, where 300 does now.

**Costs.** The first look after a quiet spell can be 0.75 s later if a peer is paused or cut off. A takeover does not wait for it. Some 7 s after the last change, the root was killed or paused with its etcd, or only its etcd was killed,
18 times on a busy machine. The next change was in force after 0.19 to 0.77 s, and after 0.26 to 0.71 s before.

## What is left

On three busy cores, an idle `up --hosts 2` took 13.4, 17.9 and 14.6% of a core. With the agents then stopped, so that nobody called it, **etcd alone took 7.6, 8.0 and 6.4%,** in about 2,100 wakeups a second.
The agents' loops took 3.4 to 4.8% and their appliers 0.7. A profile of the loops is flat but for the kernel's switches, and their timers are the heartbeats, reports and ticks of 100 ms by which a lost member is noticed.
So etcd with no calls and those loops already pass a tenth of a core. Only the slack above, or slower heartbeats, would go under it.
At f3bf22cd, on 32 quiet vCPUs, the whole took 16.0, 14.2 and 14.4%, of which etcd had 11.1, 9.8 and 10.0.
