# Spare gateways

## The problem

On [100 machines in five sites](seating-by-distance.md#on-separate-machines), a paused rack held both gateways of three sites. The other hosts waited 2.3 to 2.9 s for a change, and three were reported as silent.
Every way out of the site needed a new link, and TCP and TLS take two round trips before the first message. The root's beckoning pays that too, and then each level of the site paid it again.

## The options

Only the last was built. The others were compared by counting their trips over a round trip of 250 ms.

| Option | Why or why not |
|---|---|
| Seats that follow a rack label | It makes the case rare, but only for operators who give labels, and it does nothing for gateways that fail together for another reason |
| The root keeps links to a few hosts of each site, and beckons them | The root must first miss a report. That makes five one-way trips until the site has a batch |
| The root sends those hosts news of its batches | It costs the root's core a message for each site in each few batches, and an idle log gives no news |
| Every host keeps a link to the root | That is 10,000 links, and all the stranded hosts would become its children |
| **Two hosts of each site keep idle links to the coordinators, and stranded hosts call them** | The silence is noticed inside the site, so the site loses one round trip. It costs a coordinator two messages for each site in 3 s, and needs no new message |

The spare gateways hang from the root, and not from the site above, since the same rack may have held that site's hosts too. The price is that the root may get two children for each stranded site.

## Simulated

These are the tests of `spare_gateway_test.cpp`: 60 hosts in five sites, up to 250 ms from the root, with a writer in each. A link that has been idle needs its handshakes. With no fault the farthest writer's wait is 500 ms.
Cells are the worst time in ms. The figures without spare gateways are of one seed, and the others are the range of eight.

| Fault | Readers, without | With | Healthy wait, without | With |
|---|---|---|---|---|
| Both gateways of the farthest site pause | 1,689 | 573 to 585 | 1,666 | 805 to 820 |
| Both gateways of the root's site pause, and two sites hang from them | 1,060 | 676 to 686 | 1,072 | 770 to 797 |
| Every gateway is killed | 1,027 | 521 to 533 | 1,291, with ten false reports | 739 to 881 |
| The top quarter of every site pauses | 1,227 | 573 to 585 | 1,732 | 905 to 1,005 |

In the last row more than half of the hosts are late at once. The root then takes the wave for one that is slow everywhere, and gives the failed hosts half as long again.

## What went wrong on the way

- **A gateway that resumed took its children back at once.** Their old requests were waiting in its sockets, and it answered them though it was 3 s behind. The hosts then waited 1.2 s. A member now turns down an answer from a relay whose log is behind its last request.
- **A distant root sent nothing until the first report,** which cost another round trip when the gateways were killed. The readers' worst time fell from 780 to 530 ms once the request opened the window.
- **Two stranded gateways could adopt each other.** A relay now refuses a member that it is itself asking.
- The first tests had the writers in the last seats. Their links to the root were open anyway, so the tests passed without the idle links. The planted bug showed that.

## What is not hidden

- A failure of both gateways together with both spare gateways.
- More than 48 stranded hosts in one site, beyond those that come along below another. They search as before.
