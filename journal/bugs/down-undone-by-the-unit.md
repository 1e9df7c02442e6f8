# The packaged unit undid `down`

**Found by** a tester of the operator's tools.

**Symptom.** The agents were back within 200 ms, so procedures that begin with `down` did nothing.

**Cause.** The unit had `Restart=always`, and an agent that is told to stop exits with 0.

**Fix.** `Restart=on-failure`. A fenced or killed agent still returns.

**Test.** `tests/cases/operator/down-undone-by-the-unit`, which imitates the unit's settings without systemd.

**Cost.** An agent that gets SIGTERM stays down until `systemctl start`.
