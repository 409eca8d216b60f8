# The first boots of a cold storm

## The question for 150 machines

The first boots of a cold storm waited 5 s for slow reads with one build of the load plan, and 17 s with a later one on other machines ([full size](full-size-0.5.md)).
One machine has no steal time and no round trip, and the simulation has no model of either.

1. Is that a regression? Three builds are alternated on one set of machines.
2. What does a plan's writer wait for: the array's queue, its own link, or the slowest of the owners of its next blocks? Every fetch and wait is traced.

It needs 150 hosts, because the number of owners, the share of starved ones and each node's share of the array all depend on that number.

## The question for 120 machines

A model of one boot predicts that paced and wider readahead saves a writer 2 s, but it has no CPU cost, and the writer's host has two vCPUs. Which width, queueing target, hints and
compression are fastest on real machines? The writer's costs are per host, so three sites of 40 hosts each run every variant once, in different orders.

## The second question for 150 machines

On 40 hosts, steal time hid every difference, and too many hosts were writers at some time. With 150, what do wide readahead, the choice of candidates and followers without readahead gain,
in `recorded`, `campus` and the herd? The herd's wait applies only from 100 hosts on.

## The third question for 150 machines

One candidate was slower than two, and the herd was faster without its wait. How many candidates are best, should they also read around predicted blocks, and does `campus` gain if a leader's next 24 blocks
may use a busy array? The same machines then give [the full-size table](full-size-0.5.md) of the chosen build, beside release 0.4.0 and the limit.
