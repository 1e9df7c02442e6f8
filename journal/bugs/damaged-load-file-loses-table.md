# A damaged loaded file was never replaced, and `down` dropped the last copy

**Found by** A tester of the stores.

**Symptom** A rebooted host stayed `catching-up`, though the coordinator had the table in memory. After `down` the table
was gone.

**Cause** Only a damaged checkpoint caused a new one, and a replica turned to a checkpoint only once the log was trimmed
past the switch.

**Fix** A coordinator that has applied a switch, and finds its file damaged or gone, writes a checkpoint at once. A
replica that has no readers yet takes a checkpoint when nothing of the file has come for 5 s. The status says whether
the disk holds the data ([disk-inventory.md](../disk-inventory.md)), which `down` needs.

**Test** `tests/cases/store/damaged-load-file-loses-table`, and
`Checkpoints.ANewHostTakesACheckpointInPlaceOfALostFileThoughTheLogIsNotTrimmed`.

**Cost** None expected.
