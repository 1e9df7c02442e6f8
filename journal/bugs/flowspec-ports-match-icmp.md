# The FlowSpec example dropped packets that a route does not name

**Found by** A tester who ran the installed example against GoBGP.

**Symptom** `protocol icmp tcp destination-port <1024 then discard` dropped all ICMP too. A route that no packet meets, as GoBGP's
`fragment not-a-fragment`, gave no rule and no message. A wrong table ended in a traceback, and the reason for a failure of `gobgp` was not shown.

**Cause** A rule takes the ports of a protocol that has none for 0. In RFC 8955 only TCP and UDP meet a port. The example added that
condition only to routes that named no protocol.

**Fix** A route with ports keeps only TCP and UDP of its protocols. One that no packet meets is reported, and errors are given in one line.

**Test** `Remote.FlowSpec`.
