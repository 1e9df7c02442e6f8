# A watcher without the agent's folder stopped for good

**Symptom.** A `RuleWatch` in a process that had the host's domain but not its folder, as in a container, gave nothing from the first change of an added host on, and no error. No release had this.

**Cause.** The fix of [watch-names-a-host-by-its-id](watch-names-a-host-by-its-id.md) made a change wait until the agent had named its origin. This process can never reach the agent.

**Fix.** Without the folder the change is given at once, as by `member-ID`. With the folder it still waits while the agent is down, since that wait ends.

**Test.** The case `watch-names-a-host-by-its-id`.
