# A burst of changes filled the coordinators' disks with etcd's log, and the cluster stayed down

**Found by** The tester of storage.

**Symptom** Twenty seconds of 0.8 MB changes took `etcd/` to 500 MB. etcd ended, and then had no room to start. Each etcd also took 1.4 GB of memory.

**Cause** etcd's limits are times and counts, not bytes. It deletes spent log files every 30 s, and only while it runs. It keeps 5,000 entries in memory, with no flag for that before 3.6.
By reading, its database also grew to `log_limit_bytes` behind one slow archive, which counted as keeping up for as long as it moved.

**Fix**

- The agent deletes the files that etcd has unlocked, at each probe. If there is too little room to start, it deletes those before the last snapshot, and etcd's temporary files.
  A restart in place asks for 96 MiB, since one log file is there already.
- The root follows each 8 MiB of writes with 1,024 entries that do nothing, in one Raft message. 5,000 entries then hold about 40 MiB, and a snapshot comes every 8 MiB.
- Past 48 MiB in the database the slowest archive is not waited for. Past 96 MiB writes are slowed, and past 160 MiB refused.

After 6 GB of such changes on disks of 544 MiB, in one run, no etcd had taken over 239 MB of disk or 203 MB of memory.

**Test** `tests/cases/store/etcd-log-fills-disks-for-good` and `full-disk-of-etcd-logs-bars-its-start`. No run reached the limits on the database; `EtcdBacklog.*` tests only their arithmetic.

**Cost** A member that is 40 MiB behind is sent the database. With fewer than two working archives, writers stop after 160 MiB and not at `log_limit_bytes`.
While an agent alone is paused, its etcd's log is bounded only by the disk. It recovers when the agent goes on.
