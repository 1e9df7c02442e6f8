# Copying an archive, and a read that fetched everything

## The problem

Under ThreadSanitizer, a coordinator with a new disk copied the log at about 4 MB a second, while a writer added 1.6. Each copy left a
longer log for the next: 1, 9, 14 and 29 s, and then over the test's minute. Roots were lost meanwhile. In the audit, keepers that
replayed the log gained nothing on a writer of 12 MB a second.

## What the profile showed

There were four causes, and we found the largest last.

| Cause | Evidence | Change |
|---|---|---|
| **Every read-only request returned all of the log that etcd held** | Reads of an empty range took 70 to 690 ms, and the archive's part 1 to 12. etcd's warning gave 101 keys and 36 MB for the key `head` | An empty `range_end` is no longer sent. etcd takes it to mean every later key |
| A page of 2 MB was one message through both event loops | It shared a connection with the root's heartbeats, and was thrown away after 2 s while the source went on making it | One stream carries the whole gap, a batch a frame, and fails only if it stops moving |
| A root repeats a read after 200 ms, and each repeat was done afresh | One page of 1.4 MB was read four times at once | Repeats share the first one's answer |
| Large strings were grown and copied | Page faults took 26% of all CPU time, and growing strings 19% | Streams write 64 KiB at a time; responses are parsed where they arrive; a failure keeps the loaded certificates |

The first was new since 0.3.0. It changed no answer, since the head sorts first, so no test saw it.
Writes were spared because etcd encodes them again for its log, which drops the empty field. The client now fails a read that returns
more than one head.

The copy never started again after "cannot archive the log". That line was one page's timeout, and the copy went on from where it was.
But it could fail to end: an archive counted only once etcd still held its next batch, and others did not wait for it until then. Now
they also wait for one whose last transfer took under 2 s.

With the last three changes the test took 52 s, beside the old code, which was stopped after 100. With all four it passed 10 times of
10, two at a time among compilers on 26 cores: 33 to 41 s at a load near 100, and 63 to 74 s at 200 to 500. In the one of those slower
runs that we read, the longest copy took 3.1 s. On cores with no idle time roots still change, up to 8 times more than the test's faults explain.

## Keepers must gain on the log

The root rested for up to 50 ms after each half page for keepers, and small batches make a small page. The rest now also ends when the log has grown
by a quarter of that page. In `cluster-long-log`, keepers passed the point of the restart after 7.25 s with that rule and 8.25 s without,
one run each on a crowded machine. Without it they moved no faster than the writers until those stopped.

| Option | Verdict |
|---|---|
| Pages of up to 128 batches, sized by the last page's mean | Tried and withdrawn. After small batches, one page of large ones could be 128 MB |
| A keeper replays its own archive | Not built. It spares the root after a restart, but a new disk and a paused keeper need the root's pages anyway |

## Wrong guesses

- That the sanitizer's page faults were the cause. They were mostly the cost of receiving 30 MB that nobody had asked for.
- That keepers were slow because their threads give way. They were waiting for the root's reads.
