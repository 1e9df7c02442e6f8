# Counters outgrow the room on many cores

**Symptom.** On a host of 1,024 cores with a heap of 128 MiB, a change with 10,000 counters was accepted and could not be applied.

**Cause.** A counter took 16 bytes for each core, and the room counted 2 KiB. A verdict must follow from the log alone, so it cannot use a host's cores.

**Fix.** A counter needs only its home, which has one size everywhere. Its cells for the cores are limited to what the room counts, and to memory that a host with many cores has beside its heap. See [counters.md](../counters.md).

**Test.** The case `counters-outgrow-the-room-on-many-cores`.
