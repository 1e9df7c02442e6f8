# `up` said nothing of running agents of an earlier release

**Found by** a tester of the operator's tools.

**Symptom.** After an install, `up` printed "1 host is up", though the new release's changes timed out.

**Cause.** `up` leaves running members alone, and the old agents answer its question for their status.

**Fix.** It names a coordinator whose folder is still of an earlier release, and says what to do. It still exits with 0, since the old cluster is up.

**Test.** `tests/cases/operator/old-agent-is-not-named-as-the-cause`.

**Cost.** None.

**Since 0.8.0** the remark and its case are gone. It guessed a running agent's release from the version of its folder, and agents of 0.7.0 now work with the new commands.
