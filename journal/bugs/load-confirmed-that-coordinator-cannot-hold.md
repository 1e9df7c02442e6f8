# A load was confirmed that the coordinator had no memory for

**Found by** a tester of loads.

**Symptom.** The coordinator failed at the switch for ever, a rollback never ended, and the system did not start again.

**Cause.** The root switched once the hosts had built the table. Coordinators build last, so their shortage came too late to abort the load.

**Fix.** The switch also waits for two coordinators, or the only one. One that cannot apply the log as it is does not hold up a load, which
may be what frees its memory, and no longer counts as advancing for a rollback.

**Test.** `tests/cases/classifier/load-confirmed-that-coordinator-cannot-hold`, and
`Loads.ACoordinatorThatRunsShortAfterTheHostsHaveBuiltAbortsTheLoad`, `Rollbacks.EndInTimeWhileTheCoordinatorsReplicaFails` and two
`ProtocolLoad` tests.

**Cost.** A load takes as long as the slower of two coordinators, which build at a low priority. Two wire fields.
