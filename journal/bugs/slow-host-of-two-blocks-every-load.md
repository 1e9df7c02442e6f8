# Of two hosts, a slow one blocked a load without limit

**Found by** A reader of the code, and then a tester.

**Symptom** One host's `stage` did not end, and the load neither switched nor failed.

**Cause** The limit on slow members began only once more than half of all members were ready, silent ones counted.

**Fix** It begins once half of those that answer are ready.

**Test** `tests/cases/store/slow-host-of-two-blocks-every-load`, and
`ProtocolLoad.SlowHostsAreNotWaitedForLongIfHalfOfThoseThatAnswerAreReady`.

**Cost** None expected.
