# A seccomp trap in a qsbr reader's pause ended the process

**Found by** a reader of the code.

**Symptom.** Crowded readers died of `SIGSYS` in a sandbox that handles that signal.

**Cause.** A pause blocks every signal, and the kernel kills a process whose trap is blocked.

**Fix.** The library leaves `SIGSYS` as it finds it, also in its own threads.

**Test.** `tests/cases/api/seccomp-trap-in-a-pause-kills-the-process`.

**Cost.** A handler of `SIGSYS` must not read under RCU.
