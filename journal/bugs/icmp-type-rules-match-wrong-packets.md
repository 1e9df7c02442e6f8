# Every ICMP packet counted as type 0

**Found by** a tester of rule files and commands.

**Symptom.** A rule for echo replies took all ICMP, and a rule for any other type took none.

**Cause.** Rules kept the type in their flags, and packets never gave it.

**Fix.** An ICMP packet gives its type as its flags. Only a rule for ICMP alone sees it: to a rule for any protocol with TCP flags the
packet has none set, as before. The forest and the vectors cannot tell those rules apart, so such a packet is searched again by itself.

**Test.** `tests/cases/classifier/icmp-type-rules-match-wrong-packets`, and `TableTest.AnIcmpTypeCountsOnlyInRulesForIcmpAlone`.

**On the way.** Passing the type to every rule would have made "destination unreachable" match a rule for SYN.

**Cost.** One test for each packet of a burst, and a second search for an ICMP packet whose type is not 0.
