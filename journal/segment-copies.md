# Telling a copy from its segment

0.8.0 keeps only the signs of whose bytes they are, and [refuses every copy](segment-exports.md).

A segment whose processes died must open, and a copy made in use must not. Up to 0.5.0 their bytes could be the same: use showed only in
held places, and the kernel leaves a place unmarked after an exec by a second thread, past 2,048 mutexes, or after the OOM reaper. So that release
looked outside the bytes: at a second file with a count of uses and twins of the places' mutexes, and at which holes were filled. Each had a way to be missing, and
a handle with no place left no sign at all.

**Decision: make the bytes differ.** Each handle has a sentinel, a thread that holds one robust futex word and sleeps. None of the three failures applies to it.
It holds one word. It never execs, so an exec kills it like any other thread. And its robust list is in shared memory, which the reaper does not
remove. A word that is held in a file that nobody has open therefore means a copy made in use.

The words must come before anything that changes, or a user could be killed after the copy had passed the header and before it reached the word. So format 4 moves the
header to the file's end. A handle that opens after the copy has passed shows in the counts of openings at the file's two ends.

**Whose bytes they are** cannot be in the bytes, since a sound backup has the same. It is in what no copy takes along:

| Sign | Sees |
|---|---|
| Device, inode and birth time | A new file |
| A tripwire: 128 KiB allocated past the end, at a place that the id picks | `cp`, `cat`, `dd` and `rsync --inplace`, which drop it as they set the length. Only tmpfs and ext4 get one, since XFS may trim such blocks |
| The file's length, which each opening raises by a byte | `dd conv=notrunc` of an earlier state. This replaces the second file, and cannot be lost, left read-only or given another owner |
| A second tripwire, at a fixed place | `dd conv=notrunc` of a backup with another id |

A restore that keeps the length is whole only if it leaves no hole, and [even then needs the operator's word](bugs/torn-sparse-restore-still-trusted.md). The file has 32 MiB past its mapping, which `mlockall` cannot fill and each opener empties again.

An opener that finds no sign takes no lock. Where a word is held and nothing else says that the file is a copy, the message names both causes, and
`gracetree segments --vouch` takes the operator's word. On Linux we know of no death that leads there, but for a reaped process of an earlier release.

**Cost.** One sleeping thread for each handle of a named domain, an observer's too. The default domain of `<gracetree/rcu.hpp>` has none: it holds no data, and
its process must end with its last thread.

**Rejected.**

| Option | Why |
|---|---|
| Refusing every unmarked place | An OOM kill or an exec would need an operator |
| Letting the housekeeper be the sentinel | Not every handle has one, and it runs the program's code, which may exec or use robust mutexes |
| A thread made with a bare `clone`, which the C library does not count | It would keep its credentials through `setuid` |
| A hole or a time stamp as the sign of a restore | A backup tool that maps the file fills holes, and page faults move the times |
| An extended attribute | It needs Linux 6.6 on tmpfs, and `cp -a` puts it back |
| The set-user-id bit, which `write` clears | Not for root |

**What is left.** Skipped zeros [over a backup that nobody has opened](bugs/sparse-restore-over-an-unopened-backup.md), and a restore
[under running processes](bugs/restore-under-a-running-process.md), have signs of their own, with limits. The other threads of a killed process may outlive its
sentinel by the time that a signal takes to arrive. In formats 1 to 3, a handle with no place left no sign.
