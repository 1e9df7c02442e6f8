# Counters left out hosts while no root answered

**Symptom.** During a change of root, `rules counters` summed only the hosts of its own cluster file, and named none as missing. On a host that had been added, that left out the whole older fleet.

**Fix.** The hosts come from the agent's own copy of the log, and the call fails if the agent has none.

**Test.** `Mitigation.CountersCoverTheHostsOfTheLogWithNoRoot`.
