# A dead host's load blocked others while its second copy crossed a slow link

**Found by** a tester of the fixes.

**Symptom.** With one standby down and the other at 1 Mbit/s, a load waits behind that of a dead host until the copy ends.

**Cause.** Bytes that arrive at a coordinator count as a sign of the loader's life, whatever their source.

**Fix.** Coordinators report whether the bytes come from a host, and only those excuse the loader's silence. Bounding the wait from the first copy could have refused a live loader whose uplink carries the second.

**Test.** The case of this name, and `ProtocolLoad.ACopyBetweenCoordinatorsExcusesNoSilentOrigin`.

**Cost.** None. A root or a standby of release 0.7.0 still waits for the copy.
