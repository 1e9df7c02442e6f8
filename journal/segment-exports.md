# Exports in place of judging copies

**The problem.** Up to 0.7.0 a copy of a segment's file was a backup, and the opener [judged from traces](segment-copies.md) whether it was torn: scattered flecks, a closing mark, a count of chunks with data, and a second
tripwire. About thirty bugs each added a trace, and three had no fix. In two of those the torn file was, byte for byte, a sound backup of another domain. No backup opened after a reboot either.

**The decision.** There were two questions, and only one has an exact answer. *Is this copy whole?* has none, so it is no longer asked. *Are these the file's own bytes?* has one, in what no copy takes along: the inode's stamp,
a tripwire past the end, the length, and the handles' locks. Those signs stay, in 0.7.0's form, so both releases can share a segment. A file that fails them is refused, and a backup is an export, made under the lock that every opener needs.

**The export** is the pages that are not all zeros, with a running CRC-64. Walking the heap and writing its blocks would be a second format to keep in step with the first, and references are offsets that must not move anyway.
The CRC is written out, since the host library links only the C++ runtime and hwloc.

**An import** builds an unnamed file and links it, so a kill leaves nothing. It declares every thread dead, and the usual adoption then finishes their swaps and frees. It clears every time of the old boot's clock.
We first meant to make the tree afresh, as an upgrade does. But the operator's word for a copy in place uses the same code, and a kill there would have lost the newest grace period's number and the membership.

The number of cores is part of the layout. On a larger machine, cores must share records, and their readers would take turns with each other for nothing. So there they never yield.

## Two copies that cannot be told

A segment of 0.3.0 or earlier has no stamp, so nothing at all separates it from a copy of it. Refusing both would break the promise that every earlier release's segment opens. The first opening stamps it.

The tripwire needs a file system that keeps blocks past a file's end, which tmpfs and ext4 do and XFS may not. Elsewhere, a copy that empties the file and writes an earlier state back leaves the same inode with consistent bytes.
An extended attribute named after each opening would catch `cp` and `cp -a`. But `rsync -X` removes it, ramfs has none, and segments that 0.7.0 last opened lack it, so it would be one more partial sign. A copy that was made in use is still refused there,
by its held sentinel. Domains are in `/dev/shm` unless a program says otherwise.

## Can a live segment be kept from being overwritten?

Not while it is a file that other processes must open for writing. [Seals, leases, mandatory locks and modes were tried](bugs/reader-sees-a-restore-before-it-is-aborted.md). These were weighed, and not built:

| Option | Why not |
|---|---|
| The immutable or append-only flag | It needs a capability, and also bars the next opener |
| inotify or fanotify, which tell of each `write` | They tell afterwards, so a reader can still come first. A user has 128 instances by default, which a domain's processes would use up |
| dnotify, which has no such limit | It needs a signal, and waiting for one takes it from the program |
| The data in a second, hidden file | That file can be overwritten too, and 0.7.0's readers could not open the domain |
| System V memory, which has no path | The only real cure. But 0.7.0's readers could not open it, containers would need one IPC namespace, and the proofs of death, the size limit of `/dev/shm` and `Options::directory` all rest on the file |

So such a write stays among the things that are trusted, and the manual no longer has any step that makes one. Detection is quicker than it was. A backup's record of a reader's place says that it is out of the tree, and its newest grace period is older.
Both send the reader to a slow path, which now looks at the sentinel's word. So it is aborted before its next section, where it used to read on for up to a second. The inlined guard and safe point are unchanged.
