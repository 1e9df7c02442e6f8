# A load was built on the cores that the agent had been moved off

**Found by** a tester of recent fixes. A regression of the fix for `table-threads-take-the-callers-signals`; no release has it.

**Symptom.** With no `housekeeping_cores`, an agent was moved with `taskset -a -p`. Its next load started a building thread for each core that it began with.

**Cause.** The default for `housekeeping_cores` is worked out once, at open, and a table's threads were pinned to it.

**Fix.** Where the options name no cores, a table's threads leave out those that no thread of the process may use now. If none is left, they keep their
caller's. A real-time caller still gets the whole list. Keeping the caller's cores always would have put a compiler back on a pinned writer's core.

**Test.** `tests/cases/classifier/load-builds-on-cores-the-agent-was-moved-off`.

**Cost.** See [the rule that has since replaced this one](late-threads-use-cores-that-were-left.md).
