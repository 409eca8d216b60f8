# The dense site

## The question for 40 machines

Does a p99 I/O wait of 10 s hold at each site of `dense`: 6,000 boots of 2.5 GiB on 40 hosts, ten of them behind a link of 1 Gbit/s, shortly after a patch?
[One host](overload.md) shows the cost of hits and writes. It cannot show how 40 hosts learn a patched version's plan together, or what crosses the link meanwhile, and 40 such hosts need 320 cores.
