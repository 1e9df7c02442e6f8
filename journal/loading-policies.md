# Loading a large real policy

**Problem.** With [the forest](classifier-forest.md), building a table of a ClassBench policy took 2.6 to 5.6 times as long as in 0.5.0.

**Roofline.** The forest is extra work: about 0.6 s of CPU for a million rules, against 0.5 for the index. Only threads can hide it. Switching before the forest is ready would hide all of it, but
`fw1_1m` is then looked up ten times as slowly for a second after each load, so that was not built.

## The forest

These are ms of one thread for `ipc1_1m`, before the change.

| Step | ms | Change |
|---|---|---|
| Copying the rules | 83 | Memory is reserved |
| Sorting numbers, and then whole entries | 67 + 114 | A radix sort of keys, and one gather on several threads. Boost's spreadsort was tried first, and took about half as long as before |
| The root's 20 halvings | 54 + 256 | Each thread halves a run of cells into a place of its own. Deferrals count only after the pass, so any number of threads gives the same trees |
| Measuring and writing the layout | 97 + 127 | The root's children are divided into boughs, which share no leaf. Children are fetched ahead |

The two tries for each later tree also run at once. On all seven sets the trees are as many as before, and their bytes differ by under 0.1%. On four busy cores, and before the radix sort, a build of `fw1_1m` fell from 0.95 to 0.67 s,
and of `ipc1_1m` from 1.01 to 0.65. Sets of 100,000 gained up to a third, or nothing. The steps were not timed one by one afterwards.
Huge pages for the private arrays saved 5 to 20% of the CPU time, in three turns.

## The larger cost was elsewhere

A timeline of `rules load` over a live copy of the same policy showed 2.5 of its 3.7 s in `MatchFinder::find`. A line with no action takes that of the live rule with its match, and each search probed dozens of tuples.
`MatchCopy` reads the live table once into a private hash table instead, when the table has many tuples and the file is at least a sixteenth of its size. The same load then took 1.6 s.

## From text to in force

`gracetree rules load FILE --wait` on a machine of 32 cores that ran nothing else, in turn with 0.5.0, three times. Each run starts a host, loads the file, and loads it twice more. These are ms, before the radix sort.

| Set | First load, 0.5.0 | New | Again, 0.5.0 | New |
|---|---|---|---|---|
| `acl2_100k` | 190, 192, 219 | 344, 348, 257 | 233 to 362 | 257 to 349 |
| `fw1_100k` | 157, 197, 132 | 215, 238, 212 | 204 to 288 | 185 to 244 |
| `fw1_1m` | 493, 421, 440 | 954, 977, 813 | 857 to 997 | 831 to 1,054 |
| `ipc1_1m` | 563, 480, 550 | 874, 949, 725 | 527 to 812 | 919 to 1,095 |

**A first load still takes 1.4 to 2.2 times as long as in 0.5.0.** A reload is level on three sets, and takes 1.5 times as long on `ipc1_1m`. The next step would be to plan the forest while the index is built, since a plan needs only the rules.
