# The growth to three never ends if the founder's archive has a gap

**Found by** a tester of changes of coordinators.

**Symptom.** A lone coordinator is restarted just after its two newcomers have started. They stay learners, and say that they wait for it. Its log says "no coordinator that answers has archived" a batch that both of them have. Changes go on. This was seen once in about 100 growths with a restart, on crowded cores.

**Cause.** `Archiver::evict` counts the newcomers as etcd's voters, so batches leave etcd once those two have archived them. `ArchiveLinks` asks only the voters of the list of coordinators, where the founder is still alone.

**Fix.** An archive asks the learners too, after the voters.

**Test.** The case of this name.

**Cost.** None.
