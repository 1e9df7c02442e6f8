# A deputy called `propose` before it was due

**Found by** a tester of the fixes. No release has it.

**Symptom.** An application's lease of an hour expired as soon as the root's replica lagged.

**Cause.** [A deputy](expiries-wait-while-root-lags.md) did not ask `proposal_due`.

**Fix.** The applier asks before each call.

**Test.** The case `deputy-calls-propose-before-it-is-due`.

**Cost.** None.
