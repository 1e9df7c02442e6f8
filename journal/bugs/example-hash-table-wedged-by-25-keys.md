# The example hash table filled the heap with 125 keys

**Found by** a tester of frees and the heap.

**Symptom.** It then refused every update and erasure.

**Cause.** A key's high bits never chose its bucket, one full bucket doubled the table, and a growth that did not fit left every
bucket frozen.

**Fix.** The hash mixes the whole key. The table grows only if its load calls for that and the heap has room for it; otherwise
buckets grow longer.

**Test.** `tests/cases/host/example-hash-table-wedged-by-25-keys` and `HashTableExample.TakesUpdatesWhenTheHeapHasNoRoomToGrowIt`.

**On the way.** With well-mixed keys buckets had many sizes, each of which takes a span, so growth outlasted the killed writers of
the older test. Sizes are now powers of two.

**Cost.** A bucket takes at least 256 bytes. If others take the room in mid-growth, or the file system fills, writes still fail
until there is room.

**Later.** [The map](../concurrent-map.md) replaced this example, and `tests/cases/host/map-is-filled-in-a-small-file-system` replaced its case.
