# A dead caller's edit that is on its way may follow a later change

- **Found by:** the developer of the remote calls' ends.
- **Symptom:** A remote writer is killed while the network holds its edit. Another writer changes the rule. The edit then arrives ahead of the connection's end, and replaces that change. So does the deletion of a table that is never still, if its caller dies just after its last answer.
- **Cause:** A server cannot tell this from a living writer on a slow link, whose edit it must make. A local edit does the same once its agent has sent it: with the host's link cut meanwhile, it replaced a later change in three tries of three. The edit is `unknown`, which promises an order only with its own client's changes.
- **Not fixed:** Asking the client first only moves the window, since its answer can be held too. The answer is a proof only if nothing is logged between the question and the edit. A load holds every writer for that round trip. For each edit, that would let one remote client's outage hold up the cluster, which the remote API promises not to do. A writer that needs this order gives `if_revision`.
- **Test:** tests/cases/remote/dead-callers-edit-arrives-late, which is expected to fail.
