# A deleted rule's count went to a later rule

**Found by** a tester who checked recorded requests.

**Symptom.** A rule was deleted and inserted anew while a host was away. After the host returned by a checkpoint, `rules counters` gave the new rule
the old one's 1,000 packets. A host that was only behind added them too. A host that had left was neither summed nor named.

**Cause.** A counter was known by its table, number and match alone. The hosts to ask were the present members.

**Fix.** A counter also has the revision at which it began. Coordinators keep that, checkpoints carry it, and a restore drops a counter that has another.
Sums are taken for each first revision. Every listed host that has ever joined is asked.

**Test.** `tests/cases/classifier/returning-host-revives-a-deleted-rules-count`. `CatchingUp.ByACheckpointEndsWhereTheLogDoes` compares such a host with
one that replays a random log. Also `Tallies.*`, `CountersOfRelease06.*` and `tests/cases/classifier/counters-omit-a-host-that-has-left`.

**Cost.** Snapshots have format 65, with up to 20 bytes for each counter. Coordinators take up to 14 MiB for counters, which the room already counted.
A counter that began under 0.6.0 has no first revision, and is taken for any of its name.
