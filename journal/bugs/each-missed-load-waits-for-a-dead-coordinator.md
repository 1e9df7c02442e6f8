# While a coordinator is silent, a returning host takes a second longer for each load that it missed (open)

**Found by** a tester of recorded requests.

**Symptom.** While a coordinator is silent, a returning host takes a second longer for each load that it missed.

**Cause.** `FileFetcher` asks the same coordinator first for every file, and does not remember its silence.

**Fix.** None has been made.

**Test.** The case of this name, which is expected to fail.

**Cost.** None.
