# Closures ran beside static destructors

**Found by** a reader of the manual, which stated it as a limit.

**Symptom.** A closure that was pending at exit could use an object while it was destroyed.

**Cause.** Nothing told the library's threads that the process was ending.

**Fix.** A `thread_local` object of the first thread, which `exit` destroys before any static one, closes a gate and waits up to 1
s for running closures. From then on only those that a barrier asks for begin. For an `exit` on another thread, a handler that is
registered with the first closure does the same.

**Test.** `tests/cases/host/closures-run-beside-static-destructors`.

**On the way.** Running all pending closures at exit would delay every program that has a blocked reader, and never end beside a
steady writer. `call_rcu`'s helpers go on during exit, as liburcu's do.

**Cost.** Two atomic operations for each closure, on the thread that runs it. A stuck closure puts `exit` off by 1 s.
