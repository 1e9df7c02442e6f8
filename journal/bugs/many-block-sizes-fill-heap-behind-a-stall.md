# While frees are held, old versions of many block sizes can fill the heap (open)

**Found by** a tester of the clients. 0.4.0 has it too.

**Symptom.** A reader stalls, and one rule of a small table is replaced with blocks of ever other sizes. With a heap of 128 MiB, every replica reports
`replica-failed` after about 60 sizes, far under the room and the cap. Writers get `kUnknown` until the stall ends. The changes are then applied, and
nothing is lost.

**Cause.** Each size takes a span of 2 MiB. The room counts none for a size whose last rule has gone, though its old version still pins one, and the cap is
charged only the block's share. So up to about 200 MiB are counted nowhere. A table that is that far under its room is safe.

**Fix.** None.

**Test.** `tests/cases/classifier/many-block-sizes-fill-heap-behind-a-stall` is expected to fail.

**On the way.** These were thought through, and not built:

- Setting a span aside for every size leaves a heap of 256 MiB no room.
- Counting a size after its last rule has gone needs a new format of records, since stored ones must keep their verdicts. The log does not say when the span
  is freed, so the room would stay taken until the next load.
- A writer could charge the cap for a span, scaled down by the room that is left, whenever it gives a size that its host's table lacks. But writers do not know
  of each other's charges. Many that begin to use one size together would be refused with no fault, and so would a rule that goes back and forth between two
  sizes behind a stall.

**Cost.** None.
