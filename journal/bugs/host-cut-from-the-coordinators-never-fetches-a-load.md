# A host that was cut off from the coordinators never fetched a load

**Found by** A tester of sites.

**Symptom** The host followed the log through its parent, but stopped at the switch. The load and every later change stayed out of force.

**Cause** It asked only the coordinators for a source. It tried the loader's own host after six rounds, which then took 20 s, and may be cut off from that one too.

**Fix** If no coordinator has given a source after 0.6 s, a host asks its parent in the tree for the file, and then the origin.

**Test** `tests/cases/store/host-cut-from-the-coordinators-never-fetches-a-load`.

**Cost** None. Such a host first waits 1 s for each coordinator.

**Limit** A host that needs a checkpoint must still reach one coordinator, to learn its name.
