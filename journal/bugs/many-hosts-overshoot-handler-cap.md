# Hosts that overshot the cap on handlers together got no record accepted

**Found by** A reader of the code, as the rest of
[handler-cap-blocks-all-of-a-hosts-records.md](handler-cap-blocks-all-of-a-hosts-records.md).

**Symptom** While a handler kept failing, 24 hosts each sent a large payload during one slow commit. Seven got `kUnknown`,
and then had every record refused, with or without a handler.

**Cause** The root holds what does not fit under its cap, and a host's records enter the log in order. Failing handlers
never make room.

**Fix** A host whose next run waits at that cap logs a `Withdraw`, which bars all that it has sent. Its clients then
resend, as after a restart of the agent: the records that name a handler are refused, and the others go on. A client
with `wait_for_room` waits with its resent records too, in order. It used to be refused at once.

**Test** `tests/cases/members/many-hosts-overshoot-handler-cap`, and
`ProtocolScenario.HostsThatOvershootTheCapOnHandlersWithdrawAndGoOn`.

**On the way** A root that took everything would outgrow the frame that carries the ledger. One that blanked only the
handlers' records would let a waiting client's later records pass its earlier one. A new session bars records too, but
runs the host's handlers again and aborts its load.

**Cost** A new control in format 3. The clients of a host that withdraws reconnect, which takes up to 50 ms.
