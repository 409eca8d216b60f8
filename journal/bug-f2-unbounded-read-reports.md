# F2: Cache hits stalled the agent

**Found by** an independent review by a model, of the front ends.

**How it showed.** Six desktops with random cached reads delayed another desktop's miss by over 30 s, and the agent's RSS reached 2.4 GiB.

**Cause.** Desktop threads posted their reads to the main loop's prefetcher through an unbounded queue, faster than it could observe them.

**Fix.** Hits post a report only while the desktop has fewer than four in the queue, and a report has at most 1,024 reads. Further hits go
unreported. Misses carry their own reports, and were already bounded by each connection's request limit. In one run of the case on a shared
machine, the miss took at most 0.05 s and the peak RSS was 90 MiB.

**Rejected.** Making the hit wait for the main loop would let a prediction slow down a read.

**Cost.** A profile can lack cached blocks that a desktop read while the main loop was that far behind.

**Tests.** The cases `cache_hits_stall_agent` and `cache_hits_stall_agent_nbd`.
