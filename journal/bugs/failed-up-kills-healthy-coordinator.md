# A failed `up` killed healthy members

**Found by** a tester of the operator's tools.

**Symptom.** With one coordinator unable to start, `up` killed another, which lost its seal, and writes stopped.

**Cause.** On any failure it sent SIGKILL to all that it had started.

**Fix.** It leaves them running, and says so. Only if no coordinator runs does it stop the hosts that it started, with
SIGTERM.

**Test.** `tests/cases/operator/failed-up-kills-healthy-coordinator`.

**Cost.** A failing `up` takes up to 5 s longer.
