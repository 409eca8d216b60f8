# 1,000 machines with full-size boots

## The question for 1,000 machines

[The simulation](thousand-hosts.md) has run 140 hosts with the load plan and agent groups, and real processes only 8 MiB boots. With 990 hosts, 150 nodes and 30 versions: is a prepared storm within 2 s of its limit,
and a profiled one within twice that? How long does the site take to recover when every daemon restarts? Connections per node, and the load on each plan's owner, grow with the host count, so no smaller site answers it.
