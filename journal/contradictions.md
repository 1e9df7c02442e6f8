# Where the documents contradicted each other

A reader of the manual of 0.4.0 listed 21 pairs of statements that could not both hold. The rule: make the code keep the stronger one, and
correct a page only if it was mistaken or the stronger statement is impossible.

| | Subject | Outcome |
|---|---|---|
| 1 | "Never skipped", and clones | The code is stronger than it was. The rest is [impossible](bugs/unheard-clone-taken-for-a-reboot.md), and promises.md names it |
| 2 | "Exactly once", and closures and handlers | The README was too short. A closure is code and data of one process, so nobody else can run it. A lost host cannot say whether its handler had its effect, hence the ticket |
| 3 | Two disks, with one coordinator | The pages were mistaken: one coordinator has one disk |
| 4 | Two coordinators suffice | [Impossible](bugs/killed-second-coordinator-waits-for-third.md) after a kill. promises.md has the condition |
| 5 | Another application's cached checkpoint | The code kept the stronger statement: a host does without its cache. Two pages were mistaken |
| 6 | A reboot needs nothing | Pages corrected: without a machine-id and a UUID it cannot be told from a clone |
| 7 | The 2 s bounds, with two faults | They held in 800 simulated drills of a host's fault with the root's loss, counted from the last repair. Other pairs were not drilled |
| 8 | A verdict within 1 s | The code does not keep it: [a bug](bugs/verdicts-late-at-110-machines.md). The promise is unchanged |
| 9 | When `kBusy` comes | Header corrected: the client's own comes inside `submit`, the agent's later |
| 10 | A blocked handler's report | Page corrected: it is a `stall` |
| 11 | `stuck_free` or `stuck-free` | Page corrected: it is printed with a hyphen, and the enumerator has an underscore |
| 12 | Guards in a signal handler | The code kept the stronger statement: they work inside an interrupt. Pages corrected, and tested |
| 13 | 80 or 96 bytes a rule | 80 was mistaken. 0.4.0 judged by 96, and stored verdicts depend on it |
| 14 | A killed writer and the revision | Code changed: the totals count its replacement at once |
| 15 | A paused writer's delay | Code changed, from 0.24 ms to 0.2. `keep_old` is [a bug](bugs/paused-firm-writer-times-others-out.md) |
| 16 | A thread that calls `exec` | Code changed: a closed descriptor is opened again. Both pages give what is left |
| 17 | The order of `call_rcu` | The page was mistaken: liburcu 0.13 also reorders when a thread moves. Keeping order would let one blocked helper hold another |
| 18 | A writer's work, without housekeeping | Code changed: the bound holds while any process keeps house. With none, the writer must go on or nothing is freed |
| 19 | Copying `ca.key` | fleet.md was mistaken |
| 20 | A batch that fails | The pages were mistaken: a batch is separate swaps, which readers may have seen, so they cannot be undone |
| 21 | Two threads or three | Three. architecture.md was mistaken |
