# A change that 0.4.0's agents rejected took effect after the upgrade

**Found by** a tester of the operator's tools. It was never released.

**Symptom.** With the new package installed and the old agents running, `rules delete` was told that the change was not valid. After the
upgrade, members that replayed the log applied it and the others did not, with no report.

**Cause.** The rule record's format had risen, but an old agent still took a new client's requests, logged them, and judged them malformed.

**Fix.** Requests have a new frame code, at which an old agent drops the connection, so nothing is logged. A new agent takes both codes.

**Test.** `tests/cases/operator/change-rejected-before-upgrade-takes-effect-after`.

**On the way.** A new version in the greeting would also have cut the new `status` and `down` off from the old agents that they must stop.

**Cost.** Against an old agent such a request times out. Only the `rules` commands name the cause.
