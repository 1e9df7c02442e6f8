# A coordinator whose files had been replaced went on confirming changes into the deleted ones

**Found by** a tester of the operator's tools.

**Symptom.** A backup of the same moment was unpacked over each running coordinator's folder. `status` showed nothing. Every change that was confirmed
afterwards was gone after the next reboot.

**Cause.** The agent and etcd wrote on to the files that they had open, and the checks of a running agent went by names alone.

**Fix.** Each part now checks that its names still lead to its open files. The lone log does so after each flush and before the commit counts, and then
reads its folder anew. The archive does so before a batch counts as copied, and is then set aside and copied again. etcd's log is checked in each round
of its supervisor, and the member then rejoins as from an old disk.

**Test.** `tests/cases/store/coordinator-confirms-into-replaced-files`.

**What is left.** etcd can acknowledge for up to a second more. That loses a change only if two coordinators' files are replaced together, and replicas
then report `log-lost`. A copy that overwrites a file in place counts as damage, which is seen at the next start.

**Cost.** Two calls of `stat` for each commit of a lone coordinator. One whose folder is deleted or moved now refuses writers.

**The case failed once in CI.** Its lone coordinator wrote a record between the two tars, so the backup was older, and `log-lost` was rightly reported.
A gap of 0.3 s forced that in 13 of 16 runs. The case now pauses that coordinator for both tars. It then passed 24 of 24 with the gap, and 0.6.0 still loses the rule.
