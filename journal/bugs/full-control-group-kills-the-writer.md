# A writer in a full control group was not refused

**Cause** `Segment::commit` expected `ENOMEM` from `MADV_POPULATE_WRITE`. At a control group's limit the kernel may run the OOM killer
instead, as madvise(2) says.

**Fix** Opening a domain finds the groups that can have a limit, in either version of control groups. Before it takes 2 MiB or more, a
process reads their usage, less cached files, and refuses to go into a reserve. Queues and other small records may use the reserve, so frees go on.
A limit that is first set after opening was missed at first, so a process that takes memory now looks for one, at most every 10 ms.

**What is left** The look and the taking are two steps, so the program's own `malloc`, or many writers at once, can still pass the reserve.

**Test** `tests/cases/host/full-control-group-kills-the-writer`. Its group is a mock of the kernel's files, since CI may not be able to
make a real one. The case `many-writers-fill-a-control-group` holds eight writers between the two steps, and is expected to fail.
A fix needs a count of promised memory that all of a group's processes and domains share, and that outlasts their deaths.
