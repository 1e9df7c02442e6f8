# A rule for one ICMP code covered its whole type

**Symptom.** A rule with the flags `0x0303/0xFFFF`, "port unreachable", also took "fragmentation needed". Public ClassBench sets have such rules.

**Cause.** The parser dropped the low byte of the flags column, since a match had no place for it.

**Fix.** `Match` has the code and its mask, in what were two bytes of padding. `WidePacket` states a code, and captures and typed packets fill it in.
The other ways in which a line could narrow a rule and be ignored are now refused: a low byte in a rule that is not for ICMP alone, and
hexadecimal flags with no mask, which were taken for a rule's id. In words, each word is understood or refused.

A `Packet` has no room for a code, so `lookup()` does not hold one against it, as it does not hold flags against a trace. Rules that 0.5.0 stored have lost
their codes, and must be loaded again.

**Test.** `Captures.AnIcmpCodeDecidesTheAnswer`, and three rows of `Rules.ABadLineGetsItsFileLineAndCause`.

**Cost.** None: a match still has 24 bytes.
