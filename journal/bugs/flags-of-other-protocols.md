# Flags were held against the wrong packets

**Symptoms.** `rules lookup 1.1.1.1 2.2.2.2 1 1 17` matched a rule that asks for ACK, though no real UDP packet does, and the same with `length 100` did not.
An IPv6 rule in columns for any protocol with ACK clear was stored as one for TCP, while its IPv4 twin also takes UDP.

**Causes.** A typed packet with only columns skipped the step that gives a protocol without flags none. A wide match has flags only for TCP.

**Fixes.** Every typed packet takes that step; a trace's records still state no flags. Such an IPv6 rule is refused.

**Tests.** `Words.ATypedPacketOfAProtocolWithNoFlagsHasNoneSet` and `Words.FlagsInIpv6ColumnsNeverNarrowTheProtocolUnasked`.
