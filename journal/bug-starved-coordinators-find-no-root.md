# Starved coordinators may find no stable root (open)

**Found by** A test: `overload-starved` of the audit.

**Symptom** With the whole cluster on one or two cores that other tests also used, no root lasted for 120 s. Two
takeovers also came with no fault, 10 and 15 s after a restart.

**Cause** A root steps down when the store has not confirmed it for 1.2 s, and a standby takes over after 0.55 s of
silence. Starved processes miss both. The cause of the two takeovers was not found; see
[log-archive.md](log-archive.md).

**Fix** None, and it was not run again. Timeouts that grow after each short reign might settle it, but would slow the
takeovers that are promised within 2 s. It costs only availability: no timeout decides what is freed.

**Test** None shows it at will. `overload-starved` has, under `taskset` beside other work.

**Cost** None.
