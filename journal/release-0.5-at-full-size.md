# Release 0.5.0 at full size

## The questions for separate machines

One machine has no round trip, no tunnel and no steal time, and cannot run 6,000 boots in 240 s.

| Machines | Question | Why that many |
|---|---|---|
| Set A: 150 hosts | What is the whole cold storm's p99, beside release 0.4.0 and the limit, in three alternated runs each? | It is the main job. No earlier series repeated it, and one slow machine can set a p99 |
| Set B: 150 hosts | What did the last changes of the miss path gain? Where does the release stand in the other workloads and states? What does a first boot take without a storm around it? | The number of owners sets the size of a transfer, and the herd's rules start at 100 hosts |
| Set B again | Several cold herds stalled on one starved node, and the only herd of 0.4.0 did not. Is that a regression? | It needs the same machines |
| Set C: 40 hosts with 8 vCPUs | Does `dense` still collapse with the default memory? | The collapse began with single-block transfers from 30 owners, which one host cannot show |
