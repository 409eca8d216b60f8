# R36: one slow mount delays the boots of healthy hosts

**Found by** an independent review by a model, of the read history. It is open.

**Symptom.** In a cluster of four hosts, each read of one host's mount took 4 s. Every open on a healthy host then took 4 to 8.2 s, and up to 20 s with cold misses on all hosts.

**Cause.** With fewer than six answers, a boot waits for every host whose mount has not hung for 5 s. The slow host finishes its read in progress before it starts the
one for this boot. If its node is marked as stalled meanwhile, the same wait starts again at its agent.

**Failed attempt.** Ending a peer's read after 5 s in total still gave opens of up to 8.6 s, in one run, and was reverted. Not waiting for the slow host would let a boot get
an outdated version if that host has the only current mount.

**Test.** The fault case `slow_mount_delays_other_hosts_boots` is expected to fail.

## A slow link

A later review by a model limited one node's link to 1 to 1.5 Mbit/s. Opens on the other hosts took 5.6 to 10.1 s with four or seven hosts, and none was delayed with eight.
From the code, that node's catalog reply waits behind its blocks. No fix was tried, and `slow_link_delays_boots` is expected to fail.
