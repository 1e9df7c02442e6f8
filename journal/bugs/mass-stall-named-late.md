# Very many stalls were named late

**Found by** a tester of the tree and the read side.

**Symptom.** 65,536 stalled readers were named after 3 s.

**Cause.** Every finding was looked up in /proc before the first was delivered.

**Fix.** Each thread is looked up once, for about 100 ms in all. The rest are delivered with an unknown state.

**Test.** `tests/cases/host/mass-stall-named-late`.

**Cost.** Past that time, reports have no state.
