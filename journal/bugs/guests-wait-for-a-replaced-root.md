# Guests waited a whole round for a root that had been replaced

**Symptom.** In 3 of 24 simulated blackouts of 17 hosts, frees resumed after about 510 ms, against 200 ms in the others.

**Cause.** Two coordinators took over within 5 ms. The first sent every guest to a checkpoint, so each asked that one alone
next, and was told that it was no longer the root. The second had none of these requests, and the guests rested for 0.3 to 0.4 s.

**Fix.** A guest that has asked only the supposed root, and hears that it is not, asks every coordinator at once. The rest
that coordinators ask of a crowd still applies.

**Test.** `Hosts/ProtocolBlackout.HostsCatchUpTogetherAndNoMachineSendsManyCopies/17`.

**A second cause.** Seed 66 still took 500 ms. The first root had adopted one guest, and so given it a ledger. The second sent that guest to
another, which had no parent yet. A host that refuses for that reason calls the guest back once it has one, but knew a guest only by its asking
for a ledger. It now calls back every host that has yet to join. All 100 seeds take 160 to 220 ms, and the test is
`ProtocolBlackoutWithTwoRoots.AGuestThatHasALedgerLosesNoRound`.

    gracetree-sim blackout --fleet --hosts 17 --fanout 8 --early-checkpoint-bytes 1000000 --restore-us 20000 --seeds 100
