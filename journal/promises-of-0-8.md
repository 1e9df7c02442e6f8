# Checking the promises of 0.8.0 from outside

## The problem

Each feature of 0.8.0 came with a module of the recorded history, written by the feature's author, and run by itself for a few fixed faults.
Nothing ran the features together, and some promises had no check under faults at all. This check was written by a model that wrote none of the product.

## What is promised, and what checks it

*Audit* is [`make audit`](audit.md). The other names are plays of [`tests/promises/run`](../docs/internals/testing.md#all-the-features-together), or cases if they are in backticks.
*Together* stands for the plays three, five, growing and upgrade. Each of those has the commands, C++, the remote API and Python as clients.

| Source | Promise | Checked by |
|---|---|---|
| The brief | Nothing is freed under a reader that began before its retirement | Audit. Together, full-heap and many-tables, whose readers hold rules and compare them afterwards |
| | Every accepted free runs exactly once, also after a crash | Audit |
| | Idle and offline processors get no wakeup | Audit |
| | A stalled reader is never skipped, and is named within 2 s | Audit, three-coordinators and one-coordinator. Replaced, for a reader on a machine that has been replaced |
| | Expedited requests never starve normal ones | Audit |
| A cluster | An accepted change is in the log once and in its client's order, and a refused one never is. That holds with one of three disks lost or old, or two of five, and if power fails everywhere | Together, operators-word |
| | *In force*, `synchronize`, `--wait-healthy` and `Staleness` are true, under both values of `reclaim` | Together, replaced |
| | Frees flow within 2 s of a repair, healthy hosts go on, and a verdict comes within 1 s | Audit, three-coordinators and one-coordinator. The other plays starve their cores, so they only require that the cluster recovers |
| | Only members reach members, and a revoked client is refused | Audit. Together, for revocations |
| | Coordinators are added and removed under kills with no loss | Growing |
| | Members of 0.7.0 and 0.8.0 run together, and go back until `upgrade finish`. New features are refused until then, and work afterwards | Upgrade, unattended-day |
| | A day of crashes, reboots and replacements needs nobody | Unattended-day |
| | `fence_replaced_program` is told which machine is meant, and only its success fences | Replaced |
| Tables | A change or a load is whole, in one order, with a true verdict. A burst and a list are of one revision, and no reader goes back | Together, full-heap, many-tables |
| | Conditions, rollbacks, expiries, counters and watches are exact | Together |
| | A table keeps to its quota, and all keep to the room. A change that makes no table larger always fits | Together for quotas, and full-heap |
| | Every replica can apply what was accepted, however scattered its heap is | Full-heap. It fails unless its readers have seen rules move |
| | A cluster may have 10,000 tables | Many-tables, with 9,920 |
| Rollouts | Each host serves one side whole, and an edit is on both sides or neither. Labels and rollouts survive restarts | Together, full-heap, many-tables |
| Placement | A host has all of a table or none, and a move loses no change, also while a holder is away | Together, full-heap, many-tables |
| | A move to a host that lacks the memory is refused | Corners |
| Sets | A change of a set is whole and in order, and a burst sees one revision of it | Together |
| History | A list at a revision or a time, and a rule's history, are exact. A revert undoes no later change | Together. Upgrade also asks while releases are mixed |
| | A coordinator that has missed the log or lost its history copies what it lacks | Three and five, through `history/gaps.py` |
| | A watch goes on from the history, also in a rollout and after a move | Corners |
| Backups | A backup is of one moment, and has all that was accepted before its time. One from a server is whole or absent | Together, corners |
| | A restore brings back tables, revisions, quotas, sets, labels, placements and rollouts, and can be run again after a kill | Restores, full-heap, many-tables. Together, for a restore to a time |

## What the earlier checks could not see

- The recorded history took a refused question about the past for no answer, so a history that had lost its beginning would have passed. `gaps.py` requires each coordinator to reach back to the start, and asks one while the others are cut off.
- Its volumes are too small for a coordinator to keep any history. So no recorded run had a history during a power cut.
- `unattended-day` gives `true` as the fencing program, and ends a machine's readers before it replaces that machine. A fence that came too early could not have shown.
- The module for capacity has no reader, so nobody looked up rules while the tidier moved them.
- No backup in a test of restores had a rule that was about to expire.

## Results

The check found four bugs, which are fixed. No confirmed change of a running cluster was lost, and no reader got a wrong answer.

| Bug | Play |
|---|---|
| [A rule that expired during a restore made it drop the table's rollout](bugs/expiry-in-a-restore-drops-the-rollout.md), and a killed restore could then not be finished | Restores |
| [A lone coordinator's history stopped when the cluster grew to three](bugs/growth-stops-the-history.md), and was lost at its next restart | Growing |
| [A lone coordinator that was killed could lose its whole history](bugs/restart-trims-the-log-past-the-history.md) | None. It was a wrong guess at the cause of the last, and proved to be a bug of its own |
| [A rule's history listed a load that had left the rule as it was](bugs/history-lists-a-load-that-changed-nothing.md) | Three, five and upgrade |

Reading the code showed one limit that the manual did not state. `fence_replaced_program` is not run for a machine that rebooted with an unfenced incarnation and was then replaced. That is on purpose, since such a reboot looks like a clone.

The machine was crowded throughout, with a load of 100 to 400 on 32 cores. So a play got through few faults, and a pass is weak evidence against a narrow race.

At 6bfe3ca3, before the fix of the growth, the whole check ran with seed 326183 in about eight minutes on 24 cores. Twelve plays held.
In growing, the added coordinators did not vote within 90 s, as once before on starved cores. Their logs showed files that timed out, and checkpoints that were replaced before they had been fetched.

After the last of these fixes, at 73978edc, all thirteen plays held with seed 609803. They took seven minutes on 24 cores, and judged about seven million answers.

The first fix of the restore took another writer's edit or abort for an expiry. A reader of that change found it, and no play would have, since no play writes during a restore.

## What is still unchecked

- The plays ran on the release build only, on one machine, with at most four hosts.
- The gaps were few, and in histories of some megabytes. [The leads](leads.md) say what may happen if several overlap in a long one.
- The rows "Not run" of the leads that remain need other file systems, hardware or programs, or more time.
