# A host on a slow link never finished a checkpoint

**Symptom** At 500 kbit/s, with a checkpoint of 0.6 MB that loads replaced every second, a host got none in 45 s and reported `replica-failed`. At 2 Mbit/s it kept 0.37 of the first 1.2 MB that its link carried.

**Cause** A source that took over 1.5 s for a chunk was left, then one that took 3 s, and so on up to 24. Each time part of a chunk was lost, and so was the stream that pinned the file at its source.
The next checkpoint's fetch began at 1.5 s again. The host also went on fetching a load that the checkpoint had replaced.

**Fix** After two slow sources a member blames its own link (`own_link.hpp`), and keeps a source for as long as bytes come, for later files too. A host drops an unfinished load once the log is trimmed past its replica.
The same run then had a checkpoint after 20 s. Its first fetch was still lost, and reported.

**Test** The case of this name, and `OwnLinks`. `checkpoint-on-a-slow-link-silences-its-host` counts the files.

**Cost** A member with a good link that meets three slow sources in a row stays with the third.
