# With its second file gone, a torn backup that was restored with `dd conv=sparse,notrunc` opened

**Symptom.** Live blocks were handed out again.

**Cause.** The file had the bytes, length and holes of a domain whose process the OOM reaper took, and such a domain must open.

**Fix.** The kernel marks a sentinel even after the reaper, so the two now differ. The count that the second file kept is the segment's own length, and that file
is gone. See [segment-copies.md](../segment-copies.md).

**Test.** `tests/cases/host/sparse-restore-trusted-without-witness`. `reaped-kill-makes-domain-a-torn-copy` shows that a reaped process still needs no operator, and
`reaped-old-domain-opens-on-the-operators-word` the one case that does.
