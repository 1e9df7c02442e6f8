# `remove_if_abandoned` removed a domain in use

**Found by** a tester of segments.

**Symptom.** A running service's domain lost its name.

**Cause.** The cleaner checked one file and unlinked the path, which `remove` and `open` had meanwhile given to another.

**Fix.** Both removers lock one byte of the file, and check under that lock that the path still names it.

**Test.** `tests/cases/host/remove-if-abandoned-removes-a-domain-in-use`.

**Cost.** `remove` waits for a paused remover, and throws after 20 s. A plain `rm` takes no lock.
