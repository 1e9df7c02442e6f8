# For a day, the files of `init` can begin a second log that admits revoked keys (open)

**Found by** the author of [the rule for founding a log](../founding-a-log.md).

**Symptom.** Within a day of `init`, a key is revoked, every coordinator loses all of its files, and the first files are handed out again. The revoked key is admitted.
With an authority of the operator's own, the day begins anew with each coordinator's certificate, so this can happen at any age.

**Cause.** That start has exactly the input of the first one.

**Why no protocol closes it.** Suppose that the files of `init` and the agents are all that a first start needs. That start must admit every key that `init` issued. Nothing that the first log does can reach a copy of those files,
so a second start from the copy, on empty machines, does the same. Only the clock differs, and the day already uses that. So a fix must add a step to the first start.

| Option | Why it was not taken |
|---|---|
| A command that is run where `init` ran, once the coordinators wait, and that uses up a permit there | It is exact. But every script that follows the manual of 0.7.0, with `init` and then the agents, would hang |
| The coordinators use up that permit themselves, and the command is needed only if they cannot reach it | It spares one machine, where the file `founded-ID` already protects. Every real fleet would still need the command |
| A revocation is confirmed only once the day is over | A leaked key must be refused at once |
| A shorter day | It narrows the gap without closing it, and refuses more honest first starts |

To close the gap by hand, [replace the authority](../../docs/reference/security.md#replacing-the-authority) after a revocation on the first day, and keep no copy of the first files.

**Test.** `tests/cases/operator/first-days-files-found-a-second-log`, which is expected to fail.
