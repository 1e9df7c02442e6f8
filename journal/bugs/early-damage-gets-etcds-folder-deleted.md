# A damaged folder of etcd barred its start on a small disk, or was deleted

**Found by** a tester of the stores.

**Symptom.** On a disk of 420 MiB, one `damaged-*` folder and a kill left a coordinator at `the disk is too full to start etcd`. And once, sixteen
flipped bytes early in etcd's log got the folder deleted after the rejoin, where it should have been set aside.

**Cause.** A folder that was set aside kept the 128 MB that etcd reserves for its log. Only the records after the last snapshot's were checked, so
earlier damage went unseen, and a damaged length could pass for a torn write.

**Fix.** The zeros at the end of a set-aside log become a hole. Each record of a folder's log is checked before the folder is deleted, and damage has it
set aside. A length that etcd cannot have written is damage.

**Test.** `tests/cases/store/early-damage-gets-etcds-folder-deleted`. Without the fix it fails on the full disk. It did not reproduce the deletion.

**Cost.** A coordinator reads its former log once more after a rejoin.
