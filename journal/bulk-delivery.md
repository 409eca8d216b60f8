# Bulk delivery

## The question for 12 machines

Loopback cannot show what a transfer costs on a real network: here, single blocks and large transfers both take 2.4 CPU s per GB. With the product's own transport,
which transfer size, send size and window give the least CPU time per delivered GB, and what does each add to a demand fetch? Twelve machines with 2 vCPUs suffice,
because the cost is per host.
