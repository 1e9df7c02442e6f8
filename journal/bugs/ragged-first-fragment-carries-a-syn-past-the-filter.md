# A first fragment with 14 bytes of TCP carried a SYN past the filter

**Found by** a tester of clients and connectors.

**Symptom.** `dpdk_filter` passed a first fragment that showed ACK, and a second at offset 8 with SYN. The host behind it answered.

**Cause.** `parse_frame` believed all of a first fragment's bytes. A receiver cuts it to a multiple of 8. A VLAN tag after a SNAP header also hid the packet.

**Fix.** Only whole units count, so that fragment is `cut_short`. A fragment of TCP at offset 8 is marked `rewrites_flags`, for receivers that take overlaps, and the filter drops it. Tags and SNAP headers are read in any order.

**Test.** `Captures.AFirstFragmentCountsOnlyTheBytesThatItsReceiverKeeps` and the two after it, which fail without the change to the parser.

**Cost.** Two more tests for each IPv4 frame.
