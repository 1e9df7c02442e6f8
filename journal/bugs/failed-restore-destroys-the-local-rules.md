# A restore that found `/dev/shm` full emptied the host's table

**Found by** a tester of [the fix for kept domains](kept-domain-never-restores-a-checkpoint.md), which caused it. No release has it.

**Symptom.** A host joined again and needed a checkpoint for which its heap had room, but `/dev/shm` had none. The second try emptied its table, and
`rules list --local` gave no rules for as long as the shortage lasted.

**Cause.** Any shortage was taken to show that the figures of the heap were wrong.

**Fix.** Only a full heap is. The builder throws `HeapFull` for that.

**Test.** `tests/cases/members/failed-restore-destroys-the-local-rules`.

**Cost.** None.
