# At the cap on handlers, one host got no record accepted

**Found by** A tester of the cluster's clients.

**Symptom** While a handler kept failing, all of one host's records and calls of `synchronize` ended as unknown.

**Cause** Two origins each admitted the last room. The root held the loser's run without limit, and that host's later
runs waited behind it.

**Fix** Origins still refuse at the cap, and the root takes up to twice as much, so what they have admitted goes in.

**Test** `tests/cases/members/handler-cap-blocks-all-of-a-hosts-records`, and
`ProtocolRoot.TwoHostsThatTakeTheLastRoomForHandlersBothGoOn`.

**On the way** That left hosts that together admit over 4 MiB more in the same instant: see
[many-hosts-overshoot-handler-cap.md](many-hosts-overshoot-handler-cap.md).

**Cost** The ledger may hold 8 MiB of payloads in place of 4.
