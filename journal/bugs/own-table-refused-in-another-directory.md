# A table of one's own was refused for a namesake in another folder

**Found by** a tester of [the fix](reader-before-first-agent.md) that caused it.

**Symptom.** `Table::create` threw for a domain in the program's own `Options::directory`, because the cluster file gave a member that name.

**Cause.** Only the names were compared, though members' domains are always in `/dev/shm`.

**Fix.** The folder is compared too.

**Test.** The case `classifier/own-table-refused-in-another-directory`.

**Cost.** None.
