# The first `call_rcu` aborted if no thread could be started at that moment

**Cause** A helper's thread starts at its first use, and a failure there ended the program. liburcu does the same, but the manual
says that `call_rcu` is never refused.

**Fix** The callback stays queued, and one line on standard error says so. Later calls try again at most every 10 ms, and so does the
housekeeper, so a program that makes no further call still gets its callback. `rcu_barrier` and `get_call_rcu_thread` wait for the thread.

**Test** `tests/cases/api/call-rcu-aborts-at-passing-thread-limit`.
