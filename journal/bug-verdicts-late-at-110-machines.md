# Verdicts come late under overload at 110 machines (open)

**Found by** A test: the fleet's `overload.toml`.

**Symptom** At 500,000 records a second, 0.16% of verdicts took 1 to 1.3 s. In the flood with the root killed, a reader
that waited over 1 s for its core was named.

**Cause** Not established. Once a record is sent it cannot be refused, so it waits out any slow commit, on top of up to
0.5 s in its agent. The named reader had in fact been in one section for that long.

**Fix** None. It needs the 110 machines, which were not at hand. A related lateness on one host is mended: see
[bug-verdicts-late-under-flood-of-large-changes.md](bug-verdicts-late-under-flood-of-large-changes.md).

**Test** `overload.toml` on that fleet; [docs/fleet.md](../docs/fleet.md) has the results. No test on one machine is
known to show it.

**Cost** None.
