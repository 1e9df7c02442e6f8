# An audit that shares nothing with the code

## The problem

The workload checker and the tests were written with the code, and can share its blind spots. The audit had to judge the
promises from the public headers, the manual and the commands alone, and survive the kills that it deals out.

## Choices

| Question | Options | Choice, and why |
|---|---|---|
| How to order events on a host | A shared counter; the monotonic clock | The clock. A counter puts a full fence in every section, which would hide a missing one in the library. Each stamp errs towards innocence: a section is stamped inside its ends, a retirement before its call |
| Where the record goes | A pipe; a mapped file | A mapped file. A kill loses nothing, and a call that never returned is visible as such |
| Which sections to record | All; long ones | Every section checks a seal, and those of 20 µs or more are also recorded. Recording all would tie the read rate to a Python judge, and slow readers find fewer races |
| What a killed `replace` did | Trust either outcome; follow the chain | Each version must be freed once or be in a slot at the end. So a killed call whose new version turns up must have had its old one freed, and the reverse |
| How to order events in a cluster | Clocks; positions | A section notes the position that its host has begun to apply. Any later position's release, anywhere, must follow its end. Only that last comparison uses two clocks |
| How to plant bugs | Patch the source; a shim at the API | The shim, since patches would tie the audit to the code. It shows that a check fires, not that the runs reach a real bug, hence the trial below |

## What it found

| Finding | Run | Cause |
|---|---|---|
| A thread that called `exec` in a section held every free for good | `host-execs` | A thread other than the first takes the first's id before the kernel walks its robust list, so its mutex is never marked |
| 3.9 to 7.1 s without frees after two coordinators came back | `cluster-blackouts`, `cluster-chaos` | The survivor waited for timers, although both peers said that they had stopped |
| 7.0 s after a power loss everywhere, one time in three | `cluster-blackouts` | A learner's first proposal was lost inside etcd |
| A root that was cut off with one host kept its seat, and five hosts got no updates | `cluster-takeovers` | It could still commit, and commits counted as signs of life. The first fix left that in, and the run failed again |
| A host joined 3.0 s after a heal | `cluster-chaos` | Its request for a checkpoint was lost, and it asked again only after 3 s |

These five are fixed. A restart of all three coordinators can still [miss its 2 s](../docs/promises.md#known-breach). No run
has seen an early or repeated free, or a lost one from any other cause.

One finding changed the promise and not the code. Counting each block until `on_free` saw it, the judge once found the cap
passed by one 64 KiB block for 186 µs, as a stall ended. The library stops counting a block when a thread claims its free,
since one paused handler could otherwise refuse writers. The manual now says so, and `cap` judges by that wording. It cannot
see the claim, so it takes the earliest possible moment: after the grace period, and after that thread's previous free.
During a stall that excuses nothing.

## A trial with real bugs

After the checks were written, 18 one-line bugs were compiled into copies of the library, nine for the host and nine from the
simulator's list, and each met one to five runs. Fifteen were caught at once.

| Missed | Why | Since |
|---|---|---|
| An adopter drops the free that a dead thread had claimed | Few kills land inside a handler | `host-adoptions` kills there on purpose, and catches it |
| A parker ignores the leaf's generation | It needs a pause between two instructions, while another thread enlists | Still missed. Steps like this are for the models and `AtEachStep` |
| A host reads before it has applied its own join | A host asks to join only when it is nearly up to date, so the window is short | Still missed. The simulator catches it |

## Wrong guesses

- Overlapping faults looked like the strongest test. But a lost interrupt exit held the grace period while a planted bug
  skipped a stalled reader, and nothing was freed early. Each kind of hold must also be met alone.
- `in_section()` was taken to mean "under a guard". It is true on a busy processor too, which gave 1,176 false breaches.
- The first simulated power loss left a dead disk mounted, because `ip netns exec` copies every mount into each machine.
- The judge twice blamed the cluster for the audit's own faults: it expected reads from a worker whose host had not joined,
  and counted a coordinator that was paused in the middle of a cold restart as present.
- A segment was expected to be free once its last process had been reaped. The kernel keeps its lock for up to 0.1 s more.
