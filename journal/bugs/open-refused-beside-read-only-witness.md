# A read-only witness kept a domain from opening

**Found by** a tester of the host library, before any release had the fault.

**Symptom.** A service that had only the segment's file writable got `Read-only file system`.

**Cause.** Only EACCES was taken to mean that this process must do without the witness.

**Fix.** So are EROFS and EPERM.

**Test.** `tests/cases/host/open-refused-beside-read-only-witness`.

**Cost.** The witness does not follow that process's uses.
