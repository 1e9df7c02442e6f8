# A first fragment that hid its ports or flags passed the filter

**Found by** a reader of the manual.

**Symptom.** A first fragment that ends before its ports missed a rule that drops the port. One that ends before its flags met a rule that passes ACK. `dpdk_filter` forwarded both.

**Cause.** `parse_frame` did not tell a forwarder that the headers were incomplete.

**Fix.** `parse_frame` sets `cut_short`, and `dpdk_filter` drops such a packet before any lookup, as RFC 1858 and RFC 7112 ask. A lookup's answer is unchanged.
Actions are the forwarder's own numbers, so the table cannot know which rule is the safe one. A forwarder of your own must test the field.

**Test.** `drop_fragments_that_hide_their_headers` in the case `mitigating-by-the-manual`, which fails on 0.6.0.

**Cost.** One more test for each frame.
