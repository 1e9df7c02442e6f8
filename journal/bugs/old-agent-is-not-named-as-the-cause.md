# Beside an agent of 0.4.0, `rules` commands timed out and named no cause

**Found by** a tester of the operator's tools. It was never released.

**Symptom.** With the new package installed and the old agents running, a change or `rules list` said only that no answer came.

**Cause.** The old agent drops the connection at a new client's request, [as it
should](change-rejected-before-upgrade-takes-effect-after.md).

**Fix.** The commands say so at once, if the member's folder is still in an earlier release's format.

**Test.** `tests/cases/operator/old-agent-is-not-named-as-the-cause`.

**Cost.** They still time out, and a program that uses the library is told no cause. An upgraded host whose disk is full gets the remark
too.

**Since 0.8.0** the remark and its case are gone. It guessed a running agent's release from the version of its folder, and agents of 0.7.0 now work with the new commands.
