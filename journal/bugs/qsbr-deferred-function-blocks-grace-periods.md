# With qsbr, a function given to `defer_rcu` held up grace periods

**Found by** a tester of the one-host library and own tables. 0.4.0 has it too.

**Symptom.** An updater called `synchronize_rcu` under a lock that a deferred function wanted. The program ran on liburcu, and deadlocked here.

**Cause.** Every qsbr helper went online before each callback. In liburcu only the threads of `call_rcu` are readers.

**Fix.** A deferred function starts offline. Under 0.4.0 it could read safely, so its first `rcu_read_lock` brings it online until it returns.

**Test.** `tests/cases/api/qsbr-deferred-function-blocks-grace-periods` checks both halves. liburcu does not protect the read.

**Cost.** qsbr's `rcu_read_lock` was empty, and now tests a thread-local flag. A deferred function that reads takes four more system calls. Neither was measured.
One that reads without `rcu_read_lock` is no longer protected, as in liburcu.
