# A slow uplink carried a large change six times

**Found by** A trial of a lead, with `tc` on the writer's host.

**Symptom** At 10 Mbit/s a change of 3 MB was in force after 14 to 16 s. The host's reports waited behind the copies.

**Cause** Probes queue behind the records that they ask about. After two went unanswered, the origin sent everything again, and so on twice a second.

**Fix** No probe counts as unanswered while the kernel has unsent bytes for the next hop and keeps sending. The change now crosses once, in 2.5 to 4.3 s.

**Test** `tests/cases/members/slow-uplink-resends-a-large-change`.

**On the way** A host's first change under a root still crosses twice, since that root's first answer to a probe has everything sent again.
An origin cannot see a slow link further up the tree, so by reading it still resends through one. The simulator has no socket to ask.

**Cost** One `getsockopt` for each probe. If a busy link then fails, its records may be resent one or two probes later.
