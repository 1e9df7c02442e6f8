# `init` made a second authority where `up` refused to

**Found by** a tester of [the fix for second authorities](replaced-link-makes-second-authority.md). 0.4.0 has it too.

**Symptom.** The link to the cluster file was replaced, and the folder with the certificates renamed. `init FOLDER` made a new authority, with which `up` then started.

**Cause.** Only `up` looked for a signpost to missing certificates.

**Fix.** `init` makes the same check. It does not ask for the data, which the machine that issues need not have.

**Test.** `tests/cases/operator/init-after-a-move-makes-second-authority`.

**Cost.** None.
