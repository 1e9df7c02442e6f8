# A table too large for one host was accepted while that host was paused

**Found by** a tester of loads.

**Symptom.** The host then failed at the switch for ever and held every free, and the rollback was refused.

**Cause.** The root does not wait for a silent host, and knew nothing of any host's memory.

**Fix.** A host's join gives the size of its `/dev/shm`, and a coordinator that has built a file reports how much heap it has in use. If the
switch would go ahead without every host being ready, a host with less than that aborts the load, by name.

**Test.** `tests/cases/classifier/load-accepted-past-paused-small-host`. Its cluster now starts afresh, because a host that comes back with
another `/dev/shm` needs a fence.

**On the way.** Refusing every load while a host is silent would stop updates to the healthy ones. Letting a stuck host skip to a later
load would mean a restore under its readers. So a silent host whose `/dev/shm` is large enough, but full of other files, can still meet a
switch that it cannot build. The ways out are then more memory or `host leave`. The case `silent-host-with-full-shm-holds-frees` shows that, and is
expected to fail.

**Cost.** A field in a stored join, under format 3, and one on the wire. A coordinator counts its heap's blocks once for each load.
