# The lone log

## The problem

With one coordinator the log was a SQLite file. SQLite takes a bad checksum in its write-ahead log for the end, so one zeroed sector, or a deleted file, gave
an older table with exit 0. No single copy can do better: damage to the last commit looks like a commit that a power loss cut short.

## Options

| Design | Fate |
|---|---|
| Keep SQLite, and flush a lower bound to another file | Notices damage and mends none, for two flushes |
| Each commit in sectors of its own, twice | Not built. A waiting writer's commit is about 200 bytes and would take 8 KiB, so a log at its limit would fill 15 GB |
| A small ring of such commits, packed into larger files later | Not built: two formats, and every byte written again |
| **A packed stream in checksummed sectors, twice in one file, under one flush** | Chosen |

Files are written out ahead with every sector valid. A power loss leaves a sector old or new, and so valid; an invalid one is damage. The end of the log is
therefore proven, not inferred from finding nothing. A commit rewrites the last, partly filled sector, as etcd and PostgreSQL do. A disk that garbles the same
sector in both copies gets the log refused, never shortened.

Times of one 4 KiB commit on ext4 in a busy virtual machine, 1,000 of each in turn:

| Way | p50, µs |
|---|---|
| One copy, `O_DIRECT` | 262 |
| One copy, buffered | 300 |
| **Two copies, buffered, one `fdatasync`** | 358 |
| Two, `O_DIRECT`, submitted together with `RWF_DSYNC` | 367 |
| The same with one `fdatasync` after | 520 |
| Two, `O_DIRECT`, in turn | 551 |

Write-back submits both copies together, so plain calls overlap them as well as asynchronous ones do. Their price is that recovery reads the page cache, which
may hold a record whose flush failed. It writes the last record again before anything reads it.

Which files must exist is in the name of an empty file, since a name changes atomically and has no sector to lose. Trimmed files are renamed and reused, which
saves writing each byte a second time as a blank.

## What the fuzzer found

Recovery first left a torn commit's sectors in place, since they fail the record's checksum. Seed 116 of 300 tore the next commit too, which has the same
number. One copy's stale sector then hid the other's whole record, which came back when the first copy was damaged. That record was never confirmed, but recovery now
erases torn sectors, and all 900 runs pass.

## What it does not do

It reads the whole log at a start, and mends only then. A file that is put back to an older copy of itself looks sound.
