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

## What is left

The aim of 20 minutes is not met. A run takes 27, and the share of the 32 cores that was busy is from `/proc/stat`, with a little other work on the machine.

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
