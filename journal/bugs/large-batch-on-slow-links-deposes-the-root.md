# A large batch on slow links deposed the root

**Found by** A measurement of large records.

**Symptom** With each coordinator's output capped at 200 Mbit/s or less, each change of nearly 8 MiB caused a takeover. Every verdict was right.

**Cause** `Lead` waits behind the batch on the link to each standby, which took no notice of part of a frame. The root heard no answer meanwhile, so it also stopped showing life in the store.

**Fix** A standby takes the bytes of a frame from its root for a `Lead`, and answers them, as long as they follow a sure `Lead` without a break.

**Test** `tests/cases/store/large-batch-on-slow-links-deposes-the-root`: three takeovers before, and none after.

**Cost** A root that steps down holds off its successor until what it had queued has arrived. A root whose link alone is slow keeps its seat.
