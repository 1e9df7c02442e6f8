# A watcher on an added host named another host by its id

**Symptom.** `operators-fleet` failed `watch` with seed 219999. A watcher on an added host printed 32 changes as by `…@member-5`, and the others as by `…@host2`.
It had started while members were failing. No rule, revision or order was wrong.

**Cause.** The history has only the member's id. The watcher asked its cluster file, which on an added host lacks the older hosts,
and then the root's status, once. If no root answered, or that host was fenced or removed, it kept the id for good.

**Fix.** The host's own agent gives the names from its ledger, which needs no root and remembers removed hosts. While the agent is down, the change waits.

**Test.** The case `watch-names-a-host-by-its-id`.
