# A shorter CI, with every check kept

`.ci/run` took 37 minutes on 32 cores. Its stages ran one after another, and most left cores idle.

| Change | Why |
|---|---|
| The sanitizers' builds, the new compilers, clang-tidy, the earlier releases, packaging and the simulator run in one phase | None watches the clock, and each alone ends in a long tail on a few cores |
| clang-tidy's passes are remembered by a hash of the command, the settings and every included file | Most changes leave most files' inputs as they were |
| Earlier releases are installed once, by commit | They never change |
| The tests of asan, tsan and checked share one queue, longest first | Each preset ended with one long test on an empty machine |
| The cases compile through ccache, start longest first, and share cores if they were measured to leave theirs nearly idle | About half compile a program, and 165 of 405 mostly sleep |

The release build's tests keep a phase of their own, and no test runs beside a compiler, since many check a bound of 2 s.

## Tails and waits

Each gain is worked out from the logs of a whole run of 27 minutes, and from timing the part by itself on a busy machine.

| Change | Gain |
|---|---|
| The simulator's drills on 997 hosts take one place in the sanitizers' queue. They ran for 219 s in a phase whose other work took 115 | About 95 s with everything cached. After a wide change compiling takes longer than the drills, and this costs 7 s |
| A case ends once two looks find none of its processes, and no longer sleeps for 0.4 s | An empty case takes 0.29 s, from 0.57: about 11 s in all |
| The released examples compile through ccache | 22 s, from 59 uncached. The alerts' tests then bound the phase, so it gains 7 s |
| Tests that the queue has never timed start first | Up to 18 s, in the first run after tests are added |

These gave nothing:

- **Order.** The queues are full. The cores that the tests reserve, times their seconds, account for 573 of the sanitizers' 591 s, and 308 of the 311 s in which cases share the machine. Replaying the cases in the order of their true times gains 3 s, and the release tests lose only 4 s in no order at all.
- **Start-up.** Three coordinators are up in 0.7 s, and down in 0.26. The first election waits 0.55 s, but etcd takes about as long to form.
- **The slowest tests.** None holds over 2.1% of the sanitizers' queue, and the longest are fault tests whose timing is what they test.

## What is left

The aim of 20 minutes is not met. Before the last four changes a run took 27, and the share of the 32 cores that was busy is from `/proc/stat`, with a little other work on the machine.

| Phase | Seconds | Busy |
|---|---|---|
| Compiling, linting, packaging and the simulator | 320, or 250 with everything cached | 90% |
| The release build's tests | 212 | 51% |
| The sanitizers' tests | 562 | 57% |
| The fault runs, etcd, alerts and examples | 145 | 27% |
| The cases | 422, of which about 100 are two that must run alone | 37% |

Twenty minutes would need the four testing phases to keep two thirds of the cores busy throughout, up from 47%. Their tests check bounds of 2 s and less, and come in bursts, so that would make them fail
by chance more often. Tests that assumed too much about scheduling failed three whole runs as it is. We chose the slower run. The next step would be to sort the cluster's tests into those
that check a deadline and those that only wait, and let only the latter share cores.
