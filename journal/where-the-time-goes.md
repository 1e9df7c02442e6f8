# Where the time goes

## The question for separate machines

A hundred hosts on 32 cores wait for each other's cores, and share one clock interrupt, one memory bus and one disk. So a local run cannot say which hosts are last
in a fleet, or why. It also cannot say whether a healthy wait leaves out healthy hosts that lose time to other tenants. About 110 machines with one core each are the fewest
that give the tree its third level with real links. Eight machines first rehearse the scripts.
