# A crowd of agents under ThreadSanitizer

`ClusterFaults.ACrowdOfEmptyHostsFetchesCheckpointsWhileASourceDies` failed once under ThreadSanitizer on a loaded machine, with no report of a race.
The root changed 47 times, and a host had not joined when the test's time ran out. The release build passes it in 14 s.

The test runs 23 agents in one process. For each buffer over 32 KiB the sanitizer maps fresh shadow memory, reads it, and then writes it. Each such
write replaces the kernel's zero page, and so interrupts every core on which the process runs. A profile of a passing run had 31% of all time in those
flushes, and more time in the kernel than outside it. All agents stall together, as no real ones do, and then meet
[the open bug of starved coordinators](bugs/starved-coordinators-find-no-root.md).

The `tsan` preset now has the sanitizer clear up to 4 MiB of shadow in place. In a profile with that threshold at 1 GiB the flushes were gone, and the kernel's time fell from 158 to 94 s.
The test is unchanged.
