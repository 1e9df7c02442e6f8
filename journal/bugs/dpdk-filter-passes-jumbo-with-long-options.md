# The DPDK filter passed a jumbo frame whose headers reached past its first buffer

**Found by** a tester of the tracker and its connectors.

**Symptom.** A datagram with 2 KB of IPv6 options passed a rule that drops it.

**Cause.** The filter parsed only the first buffer of a chain, and passed what it could not parse, as it does ARP.

**Fix.** A chained frame is joined before it is parsed.

**Test.** `tests/cases/classifier/dpdk-filter-passes-jumbo-with-long-options`, which fails on 0.6.0.

**Cost.** One copy of each chained frame.
