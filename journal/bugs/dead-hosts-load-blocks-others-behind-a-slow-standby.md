# A dead host's load blocked all others while a slow standby fetched its file

**Found by** a tester of the cluster.

**Symptom.** A host was killed during its load, after two coordinators had the file. The third fetched it from them at 1 Mbit/s, and the next load waited 100 s for that.

**Cause.** A file can crowd its host's reports out of a slow uplink, so the root took its arrival at a coordinator as a sign of the loader's life. The bytes could come from any source.

**Fix.** Once two coordinators have flushed the file, its arrival excuses 10 s more of silence at most. That is for a coordinator that still has its copy coming from the origin.

**Test.** `tests/cases/store/dead-hosts-load-blocks-others-behind-a-slow-standby` and `ProtocolLoad.ASilentOriginIsWaitedForOnlyWhileTooFewCoordinatorsHaveTheFile`.

**Cost.** A live loader is now refused if two coordinators have its file and none of its host's reports gets through for 14 s.

A slow second copy was [fixed later](dead-hosts-load-blocks-others-behind-a-slow-second-copy.md).
