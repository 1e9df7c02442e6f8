# `handlers list` took the word of a root that had been replaced

**Found by** a tester of the clients.

**Symptom.** On a host that was cut off together with the root, it printed "no handler is waiting" after a new root had accepted one.

**Cause.** [The earlier fix](handlers-list-empty-on-cut-off-host.md) asked the root where the log ends. A root answered from memory, and steps down 0.7 s after a standby may have taken over.

**Fix.** For `pending_handlers` and `drop_handlers`, the root answers only once the store has confirmed it since the question, as it does for `down`.

**Test.** `tests/cases/members/handlers-list-stale-from-replaced-root`.

**Cost.** Both calls wait for the root's next probe of its store.
