# A test of the forest could not count short plans

**Symptom.** `Forests.AreReplacedBesideAWriter/4` ran into its limit of 2 minutes under ThreadSanitizer. Six traced runs of 15 s all stuck the same way.

**Cause.** The test waits for four plans that overlap the writer's work. It advanced its counter just after a scan, whose section holds the planner in its barrier.
A plan that was shorter than the scan could therefore never count. In one trace, all 7,756 plans succeeded, each in about 1 ms, and the test still waited.

**Fix.** The counter advances after each edit. The workload, the checks of answers and the limit are as they were. That parameter now takes at most 0.15 s.
