# Guests waited a whole round for a root that had been replaced

**Symptom.** In 3 of 24 simulated blackouts of 17 hosts, frees resumed after about 510 ms, against 200 ms in the others.

**Cause.** Two coordinators took over within 5 ms. The first sent every guest to a checkpoint, so each asked that one alone
next, and was told that it was no longer the root. The second had none of these requests, and the guests rested for 0.3 to 0.4 s.

**Fix.** A guest that has asked only the supposed root, and hears that it is not, asks every coordinator at once. The rest
that coordinators ask of a crowd still applies.

**Test.** `Hosts/ProtocolBlackout.HostsCatchUpTogetherAndNoMachineSendsManyCopies/17`.

**Left open.** 99 of 100 seeds now take 170 to 220 ms. Seed 66 takes 500 ms: it has two takeovers too, and five hosts still
lose a round, among them the guest that the first root had adopted.

    gracetree-sim blackout --fleet --hosts 17 --fanout 8 --early-checkpoint-bytes 1000000 --restore-us 20000 --seeds 100
