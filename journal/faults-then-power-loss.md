# A suite that drops unflushed writes

`failing-calls-cluster` has one coordinator and keeps the page cache, so it passed with every bug of the log's stores in 0.4.0.
`tests/cases/store/faults-then-power-loss` puts each coordinator on an ext4 volume. A seed picks a fault, and follows it with a restart, a power
loss everywhere and, of three, one lost or old disk. The third coordinator is away meanwhile, so that the victim has the last copy.

| On 0.4.0, seeds | Showed |
|---|---|
| 0, 11 | [Accepted changes lost after a failed flush](bugs/accepted-lost-after-failed-flush.md) |
| 3 | [An archive that vouched for an unflushed batch](bugs/archive-vouches-for-unflushed-batch.md) |
| 18, 38, 49 | [A sound etcd folder deleted after a failed read](bugs/read-error-deletes-etcd-folder.md), or a failed open |
| 17 | [A store left read-only](bugs/failed-open-leaves-store-read-only.md) |

A seed fixes the choices but not the timing: the bug of seed 3 showed in one of two runs. The suite flips no bits, hangs no etcd and changes no cluster
file, and its failed reads missed the [archive that was set aside](bugs/read-error-sets-archive-aside.md). Those bugs have only their own cases.

The failing disk refused only blocks that were free, so it never struck [the lone log](lone-log.md), whose segments are written out ahead. It now also takes the blocks of
the first copy, the second or both back into the full pool, and restores their old contents when it is mended. A trial on one coordinator in which no write fails is
a failed set-up. It struck in 12 of 12 seeds, and each ended whole. A build that ignores a failed flush was caught in 4 of 4.
