# A client that had missed 256 roots was told of a lost log

**Found by** A reader of the protocol's code.

**Symptom** A client outlived its host's domain, or a coordinator's agent, and was out of touch for 256 changes of root. Every later request got
`kLogLost`, though nothing was lost.

**Cause** The ledger remembers which stretch of the log each of the last 256 roots wrote. Finding nothing there was taken for a loss.

**Fix** The agent also says whether the client's position lies before all those stretches. The client then goes on. Positions that it knew
as accepted but not as in force may be of another log, so waits for them end with false or `kUnknown`.

**Test** `Receipts.AClientThatMissedMoreRootsThanTheLedgerRemembersGoesOn`, and `ProtocolLedger.TellsAForgottenHistoryFromALostOne`.

**On the way** An exact answer needs an entry for every root, for good, in a ledger that must fit in one message.

**Cost** One more byte in the agent's answer, which a client of 0.4.0 ignores. A client that was away so long is not told of a true loss.
