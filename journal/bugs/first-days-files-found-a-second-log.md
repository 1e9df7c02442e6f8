# For a day, the files of `init` can begin a second log that admits revoked keys (open)

**Found by** the author of [the rule for founding a log](../founding-a-log.md).

**Symptom.** Within a day of `init`, a key is revoked, every coordinator loses all of its files, and the first files are handed out again. The revoked key is admitted.
With an authority of the operator's own, the day begins anew with each coordinator's certificate, so this can happen at any age.

**Cause.** That start has exactly the input of the first one.

**Fix.** None is possible while `init` and the agents are all that a first start needs. A further command, run once the coordinators wait, would close it.

**Test.** `tests/cases/operator/first-days-files-found-a-second-log`, which is expected to fail.
