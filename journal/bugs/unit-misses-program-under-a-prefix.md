# The unit did not find the program under a custom prefix

**Cause.** It said `ExecStart=gracetree`, and systemd searches only `/usr` and `/usr/local`.

**Fix.** Installing writes the program's whole path into each unit.

**Test.** `tests/cases/operator/unit-misses-program-under-a-prefix`.
