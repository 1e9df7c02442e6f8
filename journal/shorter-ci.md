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
