# A qsbr handler that went online inside another call could stall unnamed

**Found by** a tester of the one-host library. 0.4.0 names it.

**Symptom.** A signal landed in `rcu_retire`. Its handler went online and stalled, a grace period waited 3.5 s, and nothing was reported.

**Cause.** Such a handler is protected by an unplaced section. The stall detector saw only sections with a place, and the one inherited at `fork()`.

**Fix.** Both kinds of lasting unplaced section post a notice with the thread's name and the time, which the detector reads. What protects the handler is
unchanged. There are 4,096 notices; a thread that finds all in use at once is protected, but not named.

**Test.** `tests/cases/api/online-handler-in-another-call-never-named`.

**Cost.** Six more system calls for such a handler. Not measured.
