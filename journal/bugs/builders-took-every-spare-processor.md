# A large load was refused on a machine with many cores

**Symptom.** With every reader's place taken, a load of 9 million rules over a table that had rules ended with "cannot stage the file: the domain is full".
Nothing was lost. A machine with 256 cores was imitated by repeating cores in `housekeeping_cores`.

**Cause.** A builder started a thread for each housekeeping core, if it had 65,536 rules for each. Those took the 128 places that a member has beyond its readers.
The threads that look up the old rules' actions and versions then found none.

**Fix.** By default a builder has at most 32 threads. Its speed was never measured with more cores than that.

**Test.** `Builds.AMachineWithManyCoresKeepsPlacesForOtherProcessors`.
