# On overlayfs, an exec in another pid namespace held every free

**Found by** a tester of frees and the heap.

**Symptom.** Even killing the process did not end the stall.

**Cause.** An overlay's mappings do not keep its locks, so that proof of death was given up there.

**Fix.** Two descriptors keep the lock instead. One is ordinary, and goes only when every thread has. The other is in a library
thread's private table, where the program cannot close it.

**Test.** `tests/cases/host/exec-on-overlay-holds-every-free`.

**On the way.** The ordinary descriptor alone would make `closefrom()` a false death. The private one alone could go while a
killed thread was still in a system call.

**Cost.** A thread and a descriptor for each handle, on overlayfs only. A forked child puts the proof off until it execs or ends.
