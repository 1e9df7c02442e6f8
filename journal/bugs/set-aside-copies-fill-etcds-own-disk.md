# Copies of loaded files filled etcd's own disk

**Found by** a tester of the fix of [loaded-files-deleted-while-the-log-is-lost.md](loaded-files-deleted-while-the-log-is-lost.md).

**Symptom.** `etcd/` was a disk of 420 MiB, with a folder that had been set aside. After the next load that disk was full, and no file was collected any more.

**Cause.** That fix at first kept the files inside the folder of etcd, and copied them where it could not link them.

**Fix.** The links are in `set-aside-files/`, beside `files/`. Nothing is copied.

**Test.** `tests/cases/store/set-aside-copies-fill-etcds-own-disk`.

**Cost.** One more folder for the operator to delete.
