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

The aim of 20 minutes is not met. In a run beside other work, the release build's 1,790 tests took 269 s, the fault runs 107, and the cases 422, down from about 660.
The tests of all four builds reserve about 860 s of the whole machine, so the stages that watch the clock need about 23 minutes whatever the cache holds.
The cluster's tests reserve the most, at four cores each, and use few of them. Letting those share cores, as the light cases do, is the next step.
We have not taken it, since each must first be sorted into those that check a deadline and those that only wait.
