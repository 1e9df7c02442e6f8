# A distant site gave up each file's first chunk

**Found by** the run on 100 machines, where each load took about 18 s.

**Symptom.** Hosts 250 ms away logged that their sources got nothing either. Behind delayed links on one machine, a load of 25,000 rules took 24.6 s, and a change of another table took 13 s to reach those hosts' readers.

**Cause.** A source had 1.5 s for each chunk of 1 MiB. On a new connection, TCP's slow start needs about seven round trips for that. Each coordinator has a tree of sources in the site, and the first host of each gave up.
Those hosts then joined each other's trees at the bottom, so all of them waited for each other for 6 s or more.

**Fix.** A frame that has begun gets eight more round trips, if the source is over 100 ms away. A silent source gets none. The same load then took 4.8 s, and the other change 0.33 s.
Those are single runs on a busy machine, and the builds also differed in other ways. The first hosts can still wait for each other if all three give up for another reason.

**Test.** None that runs by itself, since the symptom is a time. It is the event `load` of `bench/day/run BUILD load --sites 2 --hosts 12 --rate 100 --tables 1 --rules 1000 --load 25000 --writers 1`.

**Cost.** A distant source that is slow is left up to eight round trips later.
