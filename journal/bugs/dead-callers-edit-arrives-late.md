# A dead caller's edit that is on its way may follow a later change

- **Found by:** the developer of the remote calls' ends.
- **Symptom:** A remote writer is killed while the network holds its edit. Another writer changes the rule. The edit then arrives ahead of the connection's end, and replaces that change. A local edit does the same once its agent has sent it. So may `AddHosts`, and the `CreateTable` of a client of 0.6.0, which replace nothing.
- **The promises:** An `unknown` change takes effect once or not at all, and never after a later change *of the same client*. Each command is a client of its own. Only a load is promised to precede "any change that is sent after the kill". The history is linearizable too, since a call that never returned may take effect at any time.
- **Cause:** The server receives the same bytes at the same times from a living writer on a slow link. So it must treat the two alike.
- **No fix for every edit:** There are three ways, and each takes something from living writers that they are promised.
  - *Refuse* an edit if its rule has changed since the writer last heard from the cluster. That makes every edit conditional, so two writers of one rule, or a stream of edits beside any other writer of its rules, would be refused in plain use.
  - *Ask* the writer again. Its answer can be held just as the edit was, so it is a proof only if the rule stays unchanged from the question to the log. Beside a quicker writer of that rule, this ends as the first way.
  - *Hold* the other writers meanwhile, as a load does once. For each edit, that lets one remote client's outage hold up the cluster.
- **Fix:** A writer chooses the first way with [`if-unchanged-since`](../conditional-edits.md). Before that it had only `if_revision`, which any change of a busy table defeats.
- **Test:** tests/cases/remote/dead-callers-edit-arrives-late.
