# A first `rcu_read_lock` changed `errno`, or overflowed a small stack

**Found by** a tester of the host library.

**Symptom.** The bp flavour's first section left `ENOENT` in `errno`. With `GRACETREE_DOMAIN` set, it crashed on a stack of 16 KiB.

**Cause.** That section makes the default domain, and a named one asked hwloc for the order of the cores.

**Fix.** A thread's first use restores `errno`, and a named default domain orders its cores and places its memory as an anonymous one does.

Past 64 cores the crash remained at first. There the topology is now read only on a stack of 128 KiB or more.

**Test.** `tests/cases/api/first-section-disturbs-its-caller`.

**Cost.** None. Past 64 cores the first use still needs a stack for hwloc.
