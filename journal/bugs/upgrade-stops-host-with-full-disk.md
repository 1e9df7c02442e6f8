# A host whose disk was full ran under 0.4.0, but did not start after the upgrade

**Found by** a tester of the operator's tools. It was never released.

**Symptom.** The new agent exited with "cannot write .../identity.new", and the host held every free until its disk was mended.

**Cause.** An agent rewrote its folder's identity file as it started, to raise the version.

**Fix.** On a host, that write may fail if the file names no other domain. The agent tries again each second. A coordinator still has to
write it.

**Test.** `tests/cases/operator/upgrade-stops-host-with-full-disk`.

**Cost.** None expected.
