# A replaced root made a rebooted coordinator delete a confirmed load's file

**Found by** A tester of the cluster's history.

**Symptom** A root that resumed from a suspension welcomed a starting coordinator with an old ledger. That one collected
the files which the ledger did not pin.

**Cause** Deleting rested on the timeout after which a root steps down.

**Fix** Each coordinator reads the head from the store once it has started, and collects nothing by a ledger that is
behind that head, or behind one that it has had.

**Test** `tests/cases/store/resumed-root-makes-standby-delete-loaded-file`.

**Cost** One read of the store at each start.
