# Two new clusters on the same ports

**Problem.** A loopback cluster's ports were probed, and bound later. Two tests of 1,188 failed in one run, each finding its port taken.

| Option | Fate |
|---|---|
| A network namespace for each test | Not built. It leaves users' clusters as they were |
| Hold a socket for each port | Not built. The agents are other processes, and descriptors would pile up |
| **Leave a closed connection on each port** | Chosen. For a minute no probe can bind it, but a listener with `SO_REUSEADDR` can |

One run of each of the four builds then passed, which is too few to measure a rate. `FreePorts.*` was not run on the old code. By estimate, hundreds
of new clusters a minute would make a run of 200 free ports hard to find.
