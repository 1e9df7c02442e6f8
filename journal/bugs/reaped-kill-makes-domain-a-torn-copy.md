# A reaped kill made a domain a torn copy

**Found by** a tester of the host library's fixes, before any release had the fault.

**Symptom.** After SIGKILL and `process_mrelease`, every `open` was refused.

**Cause.** A housekeeper's unmarked place was taken as the sign of a restore in place. But the reaper removes a thread's list of
mutexes before the kernel can mark them.

**Fix.** That sign is gone. Only a broken seal or unequal counts show a restore in place.

**Test.** `tests/cases/host/reaped-kill-makes-domain-a-torn-copy`.

**Cost.** A torn backup that is restored without setting the length is not noticed; see
[restore-that-keeps-length-is-trusted.md](restore-that-keeps-length-is-trusted.md).
