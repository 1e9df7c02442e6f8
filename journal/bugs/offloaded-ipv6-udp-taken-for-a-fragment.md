# Whole packets were taken for later fragments

**Found by** a tester of input and examples.

**Symptom.** An IPv6 datagram with a payload length of 0 matched `fragment later`, and missed its port's rule. So did any whole packet that ends before its ports.

**Cause.** A length of 0 was excused only before TCP or a hop-by-hop header. And `later_fragment` stood both for a fragment and for a packet with no ports.

**Fix.** A length of 0 means the frame's length before any header but "no next header". `WidePacket::cut_short` tells a short packet from a later fragment.

**Test.** `tests/cases/classifier/offloaded-ipv6-udp-taken-for-a-fragment`, which fails on 0.6.0.

**Cost.** None.
