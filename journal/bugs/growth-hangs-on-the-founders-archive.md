# The growth to three never ends if the founder's archive has a gap (open)

**Found by** a tester of changes of coordinators.

**Symptom.** A lone coordinator is restarted just after its two newcomers have started. They stay learners, and say that they wait for it. Its log says "no coordinator that answers has archived" a batch that both of them have. Changes go on. This was seen once in about 100 growths with a restart, on crowded cores.

**Cause.** `Archiver::evict` counts the newcomers as etcd's voters, so batches leave etcd once those two have archived them. `ArchiveLinks` asks only the voters of the list of coordinators, where the founder is still alone.

**Fix.** None has been made. The archive could ask every listed coordinator, or the founder's own lone log.

**Test.** The case of this name, which is expected to fail.

**Cost.** None.
