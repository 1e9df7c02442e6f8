# After a lost log, the named tables could not be listed

**Found by** following "The log is lost" in `docs/guide/runbook.md`.

**Symptom.** The runbook says to save every named table before erasing, but `tables list` needs a root that takes records. A table whose name the operator had forgotten was erased.

**Fix.** `tables list --local` reads the member's domain, as `rules list --local` does.

**Test.** The case `down-drops-last-copy-after-lost-log`.
