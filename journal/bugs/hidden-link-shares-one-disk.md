# Two coordinators with links on disks of their own put their data on one disk

**Found by** a reader of the code.

**Symptom.** Two coordinators named one cluster file through links on two disks, with a relative `state_directory`. The second followed the first
one's signpost, and silently made its folder on the first disk. Losing that disk would have lost two copies of the log.

**Cause.** A second link may be another name for the same data, or a place for other data. The first was always assumed.

**Fix.** An agent refuses to make a coordinator's folder beside another coordinator's where only a signpost leads it there. The operator makes the
folder, or a link in its place, to say which is meant.

**Test.** `tests/cases/operator/hidden-link-shares-one-disk`.

**Cost.** One more step in such a layout, at a first start or after a disk is emptied.
