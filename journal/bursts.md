# A burst of one moment, that ends

**Problem.** A burst had to be the table at one moment, although a replacement in place ends no epoch. And it had to end, however slow it
was beside the writers. A rule's first cache line was full, and stored tables were to open unchanged.

| Option | Why or why not |
|---|---|
| Stage every replacement | Replacements would no longer run side by side, and 16 of them would outdate a compiled form |
| A counter of replacements that lookups read | Every replacement would write a line that every reader polls, and a killed writer would leave it open |
| A stamp and a predecessor in each version | There is no room, and a stamp and a swap are two steps |
| A starving reader holds writers back | Writers would wait for readers |
| **Mark the old version, and look at the answers twice** | The mark is in a line that the lookup has just read, in bits that meet only zeros in a packet |

Looking twice can itself starve, and so could the ring of 64 unlinked versions. So a burst has three levels. The first try is as before.
The next ones keep one epoch, search a packet at a time, and follow a trail of 32,768 versions in between. From the fourth on, the reader
asks writers to stage their replacements for a number of epochs, which the trail then covers. Changes use those epochs up, so the request
needs no clock, and ends by itself if its reader dies.

A burst still starts again at a switch, if it is descheduled for over 32,768 unlinked versions, or if a change to a rule that would win
one of its packets is undone.
