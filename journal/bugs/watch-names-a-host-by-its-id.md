# A watcher on an added host names another host by its id

**Open.** No rule, revision or order is wrong.

**Symptom.** `operators-fleet` failed `watch` with seed 219999. A watcher on an added host printed 32 changes as by `…@member-5`, and the others as by `…@host2`.
It had started while members were failing.

**Cause.** The history has only the member's id. `name_of` in `client/watch.cpp` asks the watcher's cluster file, which on an added host lacks the older hosts,
and then the root's status, once. If no root answers, or that host is fenced or removed just then, it keeps the id for good.

**Why it is not fixed.** Asking again would hold each line for up to 2 s while there is no root. The host's own agent should serve the names, from the log.
The audit's check is unchanged, so that run can fail this way again.
