# A child that returned from a `Replica` hook went on as the agent

**Found by** a reader of the code.

**Symptom.** The child applied records to its parent's replica, and used its parent's files and sockets.

**Cause.** Only handlers, events and callbacks [ended such a child](child-returns-from-cluster-handler.md).

**Fix.** The agent calls the replica, its lookout and its frozen snapshot through a wrapper that aborts a child which returns or throws. The thread of `Agent::run` has the same guard, since its events had none.

**Test.** `tests/cases/members/child-returns-from-cluster-handler`.

**Cost.** One more virtual call for each hook.
