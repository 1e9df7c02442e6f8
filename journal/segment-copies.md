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

**Rejected.** An extended attribute needs Linux 6.6 on tmpfs, is put back by `cp -a`, and is unchanged if nobody opens the domain between
backup and restore. Modification times move with page faults. Refusing every unmarked place would lose a domain to an exec.
Refusing only a housekeeper's unmarked place was tried, and lost domains to `process_mrelease`; see
[bug-reaped-kill-makes-domain-a-torn-copy.md](bug-reaped-kill-makes-domain-a-torn-copy.md).

**What is left.** A restore that keeps the length, one on another file system, and one of a backup that 0.4.0
made keep the id, and are refused only if they were overtaken. A copy of an earlier version's segment has no sign at all.
A writer that is killed while the copy is between the header and the roster, the first few hundred kilobytes, leaves no sign. Processes
of 0.4.0 do not count their uses.

**Format.** The counts and the seal's record lie in padding, so the version stays 3, and processes of 0.4.0 can share a segment.
