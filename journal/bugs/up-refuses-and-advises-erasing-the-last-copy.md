# After the only coordinator's disk was lost, `up` advised erasing the last copy

**Found by** a tester of [the refusal to start an empty log](up-starts-empty-without-lone-log.md), before any release had the fault.

**Symptom.** `down` had kept the replicas in memory. `rules list --local` said to run `up`, which refused and said to run `down --erase`. With only
the file `identity` lost, `up` refused too, though the log was whole.

**Cause.** The refusal looked only at the folders' identities.

**Fix.** It is left out if the log's file is there, or any member's domain. A replica that is ahead of the log is kept and named, as before.

**Test.** `tests/cases/operator/up-refuses-and-advises-erasing-the-last-copy`.

**On the way.** Nothing failed.

**Cost.** `up` still starts an empty log if a program has made an empty domain first, or if the folder has its identity and no log.
