# The heap's side table lies in slices

**Problem.** A replacement reads or swaps three states: the old block's, the new one's, and that of the block it frees. Each span had 1 MiB of the table, enough for blocks of 16 bytes, and rules of 256
used its first 64 KiB. So the states of a 12 GB table lay on 84,000 small pages, spread over 5 GB of addresses, and each cost a nested page walk. The profile gave them a fifth of the applier's time.

| Option | Outcome |
|---|---|
| Huge pages under the table as it was | Sixteen times the memory |
| The state in the block, or in its span | A late swap could then hit a user's data |
| Hand out states as spans are formatted | One more load for each state, and a span's states would move under a late swap |
| Cut each span's states into slices of 8,192, and put all the first slices side by side | Two multiplications more. Chosen |

`Domain::reserve` now puts the first slices on huge pages with their spans. With 16 million rules, in turn on a busy machine, a replacement went from 569 to 452 ns, and from 429 to 369.

**Cost.** Blocks above 256 bytes leave part of their slice unused: at most 3% of the reserve, which is 60 MB for the coordinator of 43 million rules. Blocks below 256 bytes keep their later slices on small pages.

**Older segments.** The two layouts differ only in two strides, and a header keeps the version that its segment was made with. So an upgraded segment keeps its layout, and its speed, and no state is moved.
