# One distant coordinator kept the cluster from starting

**Found by** a tester of the operator's tools.

**Symptom.** With coordinator0 at 200 ms of round trip, the other two said "waiting for coordinator0" for good.

**Cause.** A probe had 500 ms for TCP, TLS and the call together, and a timeout ended the connection, so each probe began from nothing.

**Fix.** Connecting has a timeout of its own.

**Test.** `tests/cases/store/distant-coordinators-never-join-etcd`.

**On the way.** At that distance all three took 15 to over 20 s to serve on a loaded machine, and probes still failed now and then: see
[the later fix](distant-coordinator-keeps-losing-etcd.md). etcd's election timeout is not made for it, and the manual now gives the distances.

**Cost.** A call to an etcd that accepts a connection late and then hangs takes up to twice as long to fail.
