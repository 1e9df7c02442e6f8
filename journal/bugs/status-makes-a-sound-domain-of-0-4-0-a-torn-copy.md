# One `gracetree status` made a sound domain of 0.4.0 a torn copy

**Found by** a tester of [the fix for restores with no witness](torn-restore-trusted-without-witness.md), before any release had the fault.

**Symptom.** A program of 0.4.0 called `mlockall`, and ended by `exec` from another thread. After one `gracetree status`, every opener was refused.

**Cause.** An opener made the guard page a hole again only in a sealed file. So an observer sealed one with that page filled, made no witness, and left the place held.

**Fix.** The page is made a hole before the first seal too.

**Test.** `tests/cases/host/status-makes-a-sound-domain-of-0-4-0-a-torn-copy`.

**On the way.** Nothing failed.

**Cost.** One `lseek` for the first opener of a domain of 0.4.0.

**Still open** (`domain-locked-by-0-4-0-after-status-is-refused`). A program of 0.4.0 that locks its memory after an observer has sealed the file, and then dies so, leaves
the very file that a torn restore does. An observer could leave such a file unsealed, but at `open` it cannot be told from a handle that will write. The sign stays,
since without it a torn restore hands live blocks out again, while a refusal changes nothing in the file's data.
