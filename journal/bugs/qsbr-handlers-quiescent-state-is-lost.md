# A signal handler's quiescent state did not bring its thread online

**Found by** a reader of the quick paths.

**Symptom.** A handler that landed in `rcu_thread_offline` or `rcu_thread_online`, and went online by `rcu_quiescent_state`, had 121 of 1,613 objects freed under it.

**Cause.** A quiescent state inside another of the library's calls does nothing. Those two calls used to block signals, and their quick path does not.

**Fix.** Inside those two it brings the thread online.

**Test.** `tests/cases/api/qsbr-handlers-quiescent-state-is-lost`.

**Cost.** Two stores in each of those calls.
