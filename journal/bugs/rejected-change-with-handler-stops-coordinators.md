# One rejected change with a handler stopped every coordinator's replica

**Found by** a tester of the rule table.

**Symptom.** The coordinators repeated that the region for barred handlers does not fit, with the table at an eighth of the room. No rollback or
checkpoint was possible after that.

**Cause.** A member that runs no handler made the region at the first rejected record that names one. Regions are cut from the top of the heap, so one
live block there refused it for good.

**Fix.** A coordinator makes the region as it starts. Its domain is made that much larger than `heap_bytes`, so that no cluster loses room for it.

**Test.** `tests/cases/classifier/rejected-change-with-handler-stops-coordinators`.

**Cost.** 4 MiB of shared memory on each coordinator. In a domain that is kept from an earlier release, that comes out of the heap.
