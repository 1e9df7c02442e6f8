# A change answered `kUnknown` overwrote its client's later one (N2)

**Found by** a reader of the code, and reproduced by a tester of the cluster's clients.

**Symptom.** An agent died with its domain during a short cut. Its last record reached the root by TCP's retransmission,
after the same client had written through the next incarnation.

**Cause.** The root took runs from any member, and the old incarnation stays one until its readers are proved gone.

**Fix.** Once a later incarnation of a name may have written, the root drops the runs of the earlier ones, and
aborts their load. The promise of
order has no exception again.

**Test.** `ProtocolNamesakes`, three tests of the root. The tester's script, which depends on TCP's timing and is not in the
suite, showed the bug in 5 runs of 5, and in none of five tries with the fix.

**On the way.** Holding the client's later records until the old incarnation had gone was rejected: a client that maps the
old domain would wait for itself. A successor that has only joined bars nobody, since it may be a dead one whose Join was
late.

**Cost.** An earlier incarnation that is in fact alive, as a cut-off original of a clone is, cannot write while the later one
is a member.
