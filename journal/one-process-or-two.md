# One process or two

## The problem

A durable change took 2.7 times its floor, and the two agents took twice the CPU time of 0.5.0's. [The stages](waiting-for-a-core.md#on-cores-of-their-own) blamed the hops, and said that only one process for a lone
coordinator and its host could meet the aim of twice the floor. **That guess was wrong.**

## Method

`experiments/one_process` runs both members in one process, with the same protocol and its frames handed over in memory. It also has a switch for each cheaper hop between two processes.
Each variant had a cluster of its own, and the driver went round them and the floor, in phases of up to 1 s. No answer was wrong.

## On cores of their own

A million rules and 26 readers, with six of 32 virtual cores for the changes. Each cell has two runs, of two phases each. Times are in ms until in force.
In a third run the hypervisor held the cores for 150 s, and every variant's p50 was 14 to 35 ms, the floor's too.

| | 50,000 a second: p50 | p99 | Agents, % of a core | 200 a second: p50 | p99 | A writer that waits, a second |
|---|---|---|---|---|---|---|
| As it was | 1.38, 1.23 | 5.6, 2.5 | 98, 109 | 1.23, 1.01 | 4.5, 4.0 | 1,700, 1,870 |
| Two processes: a Unix socket, and the batch first | 1.09, 1.03 | 3.2, 3.9 | 96, 98 | 1.03, 1.06 | 4.3, 5.6 | 1,890, 1,830 |
| **And a client's gap of up to 400 µs: chosen** | 1.17, 1.06 | 6.5, 2.5 | 80, 79 | 1.18, 1.06 | 4.9, 5.2 | 1,780, 1,950 |
| And the coordinator's replica fed every 4 ms | 1.16, 1.14 | 4.4, 3.3 | 78, 78 | 1.15, 1.04 | 5.9, 5.0 | 1,560, 1,920 |
| One process, whose one thread serves, flushes and applies; a gap of 100 µs | 1.27, 1.04 | 5.2, 2.6 | 60, 65 | 1.02, 0.90 | 4.7, 5.9 | 2,090, 2,160 |
| The same, with callers writing their own records every 40 µs | 1.22, 1.16 | 5.4, 5.4 | 66, 67 | 0.91, 0.84 | 3.2, 2.7 | 2,120, 2,340 |
| One process and one loop, with a thread that only flushes | 1.14, 1.18 | 3.5, 4.2 | 80, 85 | 1.04, 0.85 | 5.7, 3.8 | 2,130, 2,050 |
| The floor; bare flushes | 0.42, 0.44 | 4.1, 1.0 | | 0.61, 0.57 | 2.8, 1.7 | 5,510, 5,170 |

**Under load, one process is no quicker than two.** A change waits for one and a half cycles of the store. On one thread, the host's work joins that cycle: in a trace it kept the disk idle for about 300 µs, where
two processes apply one batch while they flush the next. With a thread that only flushes, the two wakeups are back.

At low rates one process gains about 15%, and under load it saves a fifth of the CPU time. It meets no aim that two processes miss: a writer that waits gets 38 to 45% of bare flushes, against 32 to 38.
For that, a coordinator that failed would take its host along, and a stopped host would have no root to name it. So it stays an experiment. The phases were too short to rank the variants by p99.

## Each change by itself

Four busy cores, at 50,000 a second, with the log in memory and a sleep of 280 µs for each flush. Figures are medians of eight phases. A variant's p50 varied by 0.2 ms between phases, so only the first two columns, which
come from timed system calls, are firm.

| | From a flush's end until its batch has left, µs | Until the next flush | p50, ms | Agents, % |
|---|---|---|---|---|
| As it was | 57 | 87 | 1.06 | 67 |
| A Unix socket in place of TCP, still under TLS | 45 | 73 | 0.99 | 61 |
| The batch leaves before the waiting requests are read | 33 | 82 | 1.02 | 66 |
| The coordinator's replica fed every 4 ms: not kept | 56 | 85 | 1.06 | 66 |

The client's gap was tried with the first two, on the real disk, in 14 phases:

| Gap, µs | 200 | 300 | 400 | 500 |
|---|---|---|---|---|
| p50, ms | 0.98 | 1.01 | 0.97 | 1.13 |
| Agents, % | 74 | 71 | 65 | 63 |

A gap of about one commit costs less than it seems to, since its message tends to find the store free: records are gathered once, and not twice. On the quiet machine it cost 3 to 7% in time, and saved
18% of the CPU time. Callers that wrote their own records every 100 µs made two processes slower, at 1.30 ms against 1.20, for 82% of a core against 63.

The highest rate is level, or a little lower. In nine phases each, the C client's median was 2.19 million a second before, 2.13 now, and 2.09 with the socket's default buffer. The worst phases were 1.93, 1.60 and 1.57.

The socket's name is abstract, so that the same processes reach it as reach the port, and it leaves no file. Three coordinators keep TCP: people cut such a cluster's links with a firewall, to rehearse failures.

## What stops each aim

| Aim | What is left |
|---|---|
| Twice the floor at 50,000 a second | The aim leaves one more floor, 0.43 ms, for everything else. Half the gap takes 0.2, and a change then passes five stages of 40 to 150 µs |
| Half of bare flushes for a writer that waits | With a flush of 190 µs, the five stages may take 190, and take 350. A caller that read its own receipt would save one wakeup. A writer that submits from its callback does save it, and took 547, 588 and 711 µs against 615, 668 and 819. That would give about 40%, so it was not built |
| 0.5.0's CPU time | The flushes alone were a fifth of the agents' time, and there are several times as many as in 0.5.0. The rest of the profile is flat: no function outside the kernel has 2% |
| 3.0 ms with three coordinators | Nothing here changes it. Two commits in flight would save at most 0.8 ms of 5, and were not built |
