# A child that returned from a cluster's handler or callback went on as its parent

**Found by** a reader of the code.

**Symptom.** The child used its parent's sockets, which broke a connection, and could run queued handlers again.

**Cause.** Only the host library's threads ended such a child.

**Fix.** A child that returns from a handler, an event or a client's callback on a library thread is aborted in the same way.

**Test.** `tests/cases/members/child-returns-from-cluster-handler`.

**Cost.** One load after each callback.
