# The crash of a thread with over 2,048 processors was reported up to 9 s late

**Cause** The kernel marks 2,048 robust mutexes of a thread. The other places need a system call each, which a roll call spends on one
place in 16, and on those of the last thread that was found dead. With two such threads, one was forgotten.

**Fix** The segment has a table of the thread ids that any process has found dead. It is advice only: the proof is still the kernel's.

**Test** `tests/cases/host/crash-of-wide-thread-reported-late`.
