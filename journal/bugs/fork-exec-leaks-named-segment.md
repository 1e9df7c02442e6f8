# Each fork and exec left a segment

**Found by** a tester of the clients and connectors.

**Symptom.** With `GRACETREE_DOMAIN`, 20 commands left 240 MB.

**Cause.** Only a destructor removed `NAME.PID`, and `exec` runs none.

**Fix.** A process removes the abandoned default domains of its name when it makes its own, and when it exits.

**Test.** `tests/cases/api/fork-exec-leaks-named-segment`.

**Cost.** One listing of /dev/shm at each of those.
