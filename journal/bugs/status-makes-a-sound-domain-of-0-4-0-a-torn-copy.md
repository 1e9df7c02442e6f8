# One `gracetree status` made a sound domain of 0.4.0 a torn copy

**Found by** a tester of [the fix for restores with no witness](torn-restore-trusted-without-witness.md), before any release had the fault.

**Symptom.** A program of 0.4.0 called `mlockall`, and ended by `exec` from another thread. After one `gracetree status`, every opener was refused.

**Cause.** An opener made the guard page a hole again only in a sealed file. So an observer sealed one with that page filled, made no witness, and left the place held.

**Fix.** The page is made a hole before the first seal too.

**Test.** `tests/cases/host/status-makes-a-sound-domain-of-0-4-0-a-torn-copy`.

**On the way.** Nothing failed.

**Cost.** One `lseek` for the first opener of a domain of 0.4.0.

**Since replaced.** The same happened if the old program ran after the observer (`domain-locked-by-0-4-0-after-status-is-refused`). With
[format 4](../segment-format-4.md) an observer leaves such a domain alone, and filled holes are no sign of a copy.
