# `down` deleted a replica that no root had seen

**Found by** a tester of the operator's tools.

**Symptom.** After two lost disks it removed the last copy of a confirmed rule, whose host's agent was stopped.

**Cause.** One answering host counted as proof for every replica on the machine.

**Fix.** `down` reads each replica's position and hash from its domain, and puts them to the root. The root answers only
after the store has confirmed its seat since the question came. A replica goes if the log extends it, the log is not lost,
and a coordinator holds all that a rebuild needs, by its own word and by a new reading of its files where they are on this
machine. One that has applied nothing goes too.

**Test.** `tests/cases/operator/down-drops-replica-of-stopped-host`, `Down.JudgesEachReplicaByItself` and
`Down.RemovesEveryReplicaOfAClusterThatIsTakingWrites`.

**Cost.** `down` reads a coordinator's files once, and may wait up to 5 s for a yes. It keeps a replica that is older than
the root's cache, or was left in mid-batch or mid-restore; `--drop-replicas` removes those.
