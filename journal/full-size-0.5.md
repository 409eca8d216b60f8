# Where the time goes with the load plan

## The question for 150 machines

The load plan, per-owner transfers and a thread per desktop have run only on one machine and in the simulation, which has no steal time and gives large transfers no discount.
At full size, with vhost-user: how far are the cold storm and the herd from the limit now, which wait is the largest, and do transfers reach their intended size?
It needs the brief's 150 hosts, because transfer size, the herd's lockstep and the slowest machines all depend on that number.

## The question for the second series

The flush journal, the shared catalog check and larger rounds came after the first series. What is the p99 of the whole cold storm now, do the prepared targets hold, and
have the cold herd and `campus` become faster or slower than with 0.4.0 on the same machines? The first series ran 0.4.0 only on `recorded`.
