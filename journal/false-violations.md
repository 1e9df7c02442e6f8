# Violations that only overloaded runs counted

## The problem

At 70156c6, with four `cluster.toml` runs on one 32-core machine, seed 308 counted 27,107 violations of promise 1. Only its
first two failures had been printed and no log was kept. Three more runs of that seed showed nothing. Overload may cost
time but never a right answer, so either the product or the checker was wrong.

## How we found it

Reading gave a suspect before any run did. Seed 308 wipes host9 at 20 s and kills *the same host's* agent at 30 s. A host
that joins late lists its table for the checker, about 140,000 versions. An agent killed in mid-list had its successor
list them again, and the checker counts each version that "is not new" as a violation. The join normally ends at 23 s, so
it takes an overload of seconds to bring it under the kill.

A suspect is not a cause, so we looped the released build on 16 eight-core machines, confined to 4 to 8 cores.

| Build | Workload | Runs | With violations |
|---|---|---|---|
| 0.2.0, with a sleep after the list | Seed 308 | 1 | 1: 87,626 |
| 0.2.0 | `cluster.toml`, half of them seed 308 | 276 | 3: 54,779 to 111,090 |
| 0.2.0 | Six wipes, each followed by a kill of every agent as the host joins | 48 | 13: 2,048 to 173,654 |
| Fixed | The same, at the same time on the same machines | 48 | 0 |
| Fixed | `cluster.toml`, new seeds, 4 to 6 cores | 180 | 0 |

In all 16 unaided cases every finding that was kept (eight a host) was "not new". The first run's findings are lost, so
that it had this cause is an inference, from its seed, its size and its frees having run once.

## Options

| Option | Outcome |
|---|---|
| Let a version be listed twice | Versions from the first list that have since been replaced would stay lawful to read |
| Resume the list where it stopped | The count and the event cannot be written in one step |
| An event that drops the earlier list, and is itself a violation after any read or replacement | Chosen |

Two more false alarms were found by reading. A successor could list a table in the middle of its predecessor's batch, and
now waits for a batch of its own. And a batch with no record was held to a grace period of its own, which the agent rightly
does not start. With 20 replacements a second and sections of 100 ms, that failed 8 runs of 10, and now fails none.

A second reading found that the new event could hide a stale read, since sections are judged after the log; they may no
longer be older than it. It also compiled bugs into the agent, to see what the changed checker still catches.

| Bug | Runs that caught it |
|---|---|
| An old ticket serves every batch; or every batch of one record; or one batch in 50 | 3 of 3; 3 of 3; 3 of 10 |
| A batch with no record passes at once | 7 of 10 |
| The root skips a host that is silent for 3 s; for 1.5 s | 10 of 10; 1 of 3 |

## What else the loop found

| Seen | Cause | Change |
|---|---|---|
| 13 runs failed as they started, and one hung | Local clusters took ports below 32,768, and those machines' outgoing connections use 16,384 to 32,767 | Ports are chosen outside the kernel's own range |
| One run never freed again, and every host was named | "Roll back the root" struck two coordinators, as it did in about one overloaded run in ten: the second came to the fault late and found itself root. All signs are that the log lost its tail and the hosts refused it, as they should | The director names the victim once. The manual had no entry for `log-lost`; it now has a tested way out |
| One run never freed again, with the wiped host named to the end | Most likely the runner, which gave up fencing after 10 s without a root | It tries until every earlier incarnation is gone. Remembering only one hung 3 of the first 14 runs with random faults |
| 3 of 168 runs with random faults crashed a supervisor | The rest of a fault on a reader process ran after its host had been killed | A killed host runs no more steps |
| Under overload a fault could be skipped | A supervisor that came very late left it out | A fault that never strikes fails the run |

## Wrong guesses

- All four places that we had listed to look were innocent: the fence, the tests for skips, ports shared between runs, and
  the batched writer.
- We repeated seed 308 about 140 times, and it never failed. The three failures had other seeds with the same coincidence.
- The loop kept logs only for runs with violations, so the last two rows above are again inferences. Keep everything.
