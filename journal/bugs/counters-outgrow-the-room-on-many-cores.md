# Counters outgrow the room on many cores

**Symptom.** On a host of 1,024 cores with a heap of 128 MiB, a change with 10,000 counters is accepted and cannot be applied.

**Cause.** A counter takes 16 bytes for each core and 96 more, up to 16 KiB, and the room counts 2 KiB. That covers 122 cores, or 58 in a load that replaces every counter. At worst 65,536 counters take 1 GiB and count as 130 MiB.

**Why it is open.** A verdict must follow from the log alone, so it cannot use a host's cores. Counting 16 KiB everywhere would refuse counters that fit on most machines, and fewer rows would make cores write each other's lines.
A fix needs pages that give up rows only when the heap is full, or the hosts' core counts in the log.

**Test.** The case `counters-outgrow-the-room-on-many-cores`, which is expected to fail.
