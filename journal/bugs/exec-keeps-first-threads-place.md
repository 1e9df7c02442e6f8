# An exec kept the first thread's half-taken place

**Found by** a tester of frees and the heap.

**Symptom.** The place was lost for as long as the new program ran.

**Cause.** The turnstile knew only a thread's id, which exec gives to the new program.

**Fix.** Each turn also records the process's token, whose lock proves its end in any pid namespace.

**Test.** `tests/cases/host/exec-keeps-first-threads-place`.

**Cost.** One more swap in each join.
