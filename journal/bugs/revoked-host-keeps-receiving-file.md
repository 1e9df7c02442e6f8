# A revoked host went on receiving a file

**Found by** a tester of the operator's tools.

**Symptom.** It was sent 11 MB of a rule file after every member knew of its revocation.

**Cause.** Streams leave the transport, whose sweep alone enforced revocations. Links and streams that a member dialled also
sent before any check.

**Fix.** Each stream checks its peer against the member's shared trust before every step, and every 50 ms while it waits. A
dialled link checks as its handshake ends, before any frame leaves.

**Test.** `tests/cases/operator/revoked-host-keeps-receiving-file`, `Links.SendNothingToARevokedHostThatTheyDial` and
`Links.OpenNoStreamToARevokedHost`.

**Cost.** One uncontended lock for each piece of a stream. Not measured.
