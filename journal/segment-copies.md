# Telling a copy from its segment

A segment whose processes died must open, and a copy made in use must not. Their bytes can be the same: the kernel leaves a place
unmarked after an exec by a second thread, past 2,048 mutexes, or after the OOM reaper. So the evidence has to lie outside the bytes. Device, inode and birth
time serve for a new file, but `cp backup segment` keeps them.

**Decision.** The file has a seal: 128 KiB allocated past its end. A copy does not take those blocks along, and `cp`, `cat`, `dd` and
`rsync --inplace` drop them as they set the length. An opener that is alone allocates one of the eight pieces again, and if the file
grows, the seal was gone. It takes no lock, so a paused opener holds up no other. A broken seal is recorded in the segment, which is then
treated as any other copy. Only tmpfs and ext4 are sealed, since XFS may trim such blocks by itself.

A second sign needs no seal: uses are counted at the file's start and then at its end, so a copy whose later count is ahead was overtaken. A use is an opening
other than an observer's, or the taking or leaving of a place.

The third is the witness, a page in a file of its own, which belongs to the segment's device, inode and birth time. It has the same count,
which housekeepers also raise twice a second, and which a new id moves up to the clock, so that it never goes back within one file. And it
has twins of the places' mutexes, which record a death when nothing else runs. Only a segment that is behind its witness is taken for a copy, so a witness
that is lost or old costs only evidence.

With no witness, a restore of a copy that was made in use is told by [the holes that it fills](bugs/torn-restore-trusted-without-witness.md).

**Rejected.** The bytes between the file's end and the end of its page would need no second file, but one shape in 16 has none, and ext4
clears them. `write` clears a set-user-id bit, but not for root, and `chown` clears it too. An extended attribute needs Linux 6.6 on tmpfs, is put back by `cp -a`, and is unchanged if nobody opens the domain between
backup and restore. Modification times move with page faults. Refusing every unmarked place would lose a domain to an exec.
Refusing only a housekeeper's unmarked place was tried, and lost domains to `process_mrelease`; see
[bugs/reaped-kill-makes-domain-a-torn-copy.md](bugs/reaped-kill-makes-domain-a-torn-copy.md).

**What is left.** Where the seal says nothing, a restore is missed if the witness was restored too, if it is gone and the holes say nothing, if only processes of 0.4.0
have used the domain since the backup began, or if the reaper took all its users within half a second of that. Under ThreadSanitizer
threads hold no twins, so there any kill counts as such. A file system without a seal cannot tell
whether a restore skipped zeros. A copy of an earlier version's segment has no sign at all.
A writer that is killed while a copy to a new file is between the header and the roster, the first few hundred kilobytes, leaves no sign.

**Format.** The counts and the seal's record lie in padding, so the version stays 3, and processes of 0.4.0 can share a segment.
