# One large record deposed the root

**Found by** The audit's `cluster-brief`, `cluster-silence` and `cluster-caches` on three cores, once a record could have 8 MiB.

**Symptom** With three coordinators and no fault, updates stopped for 2.5 to 7 s, the root stepped down, and writers were refused as busy.

**Cause** Three parts each took a record as one small step.

1. The batch was one write to etcd, which the root repeated about every 200 ms while it had no answer. etcd's leader missed its heartbeats by 600 ms, and the root went unconfirmed for `store_timeout`. A store that needed 2.4 s for the write could never keep a root.
2. The root's event loop copied the batch three times and encrypted it, for every child in one turn. That took up to 490 ms on two cores, and a standby waits 550.
3. A host took one large record for overload. It filled the window, two filled `pending_limit`, and one that waited counted as a surge.

**Fix**

1. A batch of over twice the usual size is stored in pieces of 512 KiB, which grow if distance is what makes a write slow. Each piece is a conditional write that confirms the root, and only the last moves the log's end. A claim erases a deposed root's pieces.
2. Links share the batch's bytes, and encrypt 512 KiB in each turn.
3. A host's first uncommitted large run lies outside its window, large runs have room beside `pending_limit`, and a record counts for at most 256 KiB of a surge.

**Test** `ProtocolLargeBatch.*` and `Links.SendALongMessageInSlicesWithoutCopyingIt`. The simulator's chaos draws small values of `batch_bytes`, so it stores pieces too.

**On the way** With the first fix alone, `cluster-brief` passed six runs of six, but a standby still took over in two. With the second, none did in three runs on two cores.

**Cost** Later records still wait for a large one: its commit takes 0.2 to 0.7 s when the whole cluster shares two cores. An archive that has batches to copy reads the head once more.
