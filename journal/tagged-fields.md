# Tagged fields in the protocol

**Problem** Up to format 3 a message was its fields in a row. Any addition was a new format, which no running member could read, so
every upgrade stopped every agent.

| Option | Why or why not |
|---|---|
| `.proto` files and generated classes | A second definition of every struct, and a copy into and out of it on each message |
| A tag beside each member in `fields` | Explicit, but formats 1 to 3 need the order anyway, so there would be two numberings to keep |
| **The place in `fields` is the tag**, written with protozero | One list serves the old stored formats and the new. Fields can only be appended |

Skipping is not always safe: a member that skipped a new kind of entry would hold another ledger than its root. So the receiver
refuses unknown entries, enumerators and tags from 1,024 on, and the release that adds something chooses which it is.

Records stay packed inside their run, so the cost is for each message and not for each record. Best of nine on one busy core, with
14-byte updates:

| | Bytes, 3 then 4 | Encode, ns | Decode, ns |
|---|---|---|---|
| A batch of 1 record | 73, 83 | 226, 195 | 331, 252 |
| Of 200 | 3,059, 3,071 | 384, 555 | 3,634, 3,245 |
| Of 5,000 | 75,060, 75,074 | 26,783, 26,813 | 84,156, 76,594 |
| A report | 47, 51 | 242, 271 | 259, 273 |

protozero moves a nested message once it knows its length, which is the 170 ns at 200 records.
