# Journal

Each entry records a design decision or an investigation: the problem, the options with their measurements, and what failed.
Its figures describe the build on which they were measured. [Performance](../docs/performance.md) has the current figures, and
[experiments/](../experiments/README.md) has the code of the alternatives.

| Entry | Question |
|---|---|
| [Fingerprint map](fingerprint-map.md) | How does an agent find a block's fingerprint without loading the whole map from the array? |
| [Catalog](catalog.md) | How does every boot see the latest publish, with the array as the only shared component? |
| [A failed repository mount](hung-mount.md) | How does a host boot, and a daemon exit, while its mount is missing, stale or hung? |
| [Weekly patches](weekly-patches.md) | How do versions share space, and get removed while a host is off? |
| [Publishing](publish.md) | How are images hashed and copied quickly, and a changing source detected? |
| [Partitioning](partitioning.md) | How do agents agree on a block's owner without a coordinator? |
| [Miss coalescing](miss-coalescing.md) | How do thousands of concurrent misses become one array read? |
| [Peer health](peer-health.md) | How does an agent distinguish a failed node from a slow one? |
| [Restarting every daemon](mass-restart.md) | How does a site reconnect without collapsing, and how many nodes should it have? |
| [Read liveness](read-liveness.md) | How does a read find whichever source works, and how is a hung source isolated? |
| [Surviving a lost owner](lost-owner.md) | Should a lost node's blocks be reread, replicated or refilled from host caches? |
| [Wire costs](wire-costs.md) | What does a fetch cost, and where is a block compressed? |
| [Array scheduling](array-scheduling.md) | How do uncoordinated readers keep the array busy without delaying its other clients? |
| [Speculation at the nodes](speculation.md) | How do owners use idle array time without delaying a boot or evicting a used block? |
| [Boot sets](boot-sets.md) | What does an agent keep on its disk, and how does it get there unnoticed? |
| [Node preloading](node-preloading.md) | How does each node load its share of a version without a coordinator? |
| [Eviction](eviction.md) | Which policy keeps boot blocks cached during scans, and how is a scan detected? |
| [Disk tier](disk-tier.md) | Which on-disk layout suits a node, and what happens when its disk is slow or hung? |
| [Pending requests](pending-requests.md) | How does a node bound the memory of its misses without starving an agent? |
| [Predictors and one scheduler](prefetch-scheduler.md) | How does a cold boot spend idle array time, and what limits it on separate machines? |
| [Readahead](readahead.md) | How much should a boot without a profile read ahead? |
| [Boot profiles](boot-profiles.md) | How are profiles learned and shared, and which boots lead? |
| [Learned profiles](learned-profiles.md) | How does one boot reach every host, what does a profile list, and how is one recorded? |
| [The slowest cold boots](cold-miss.md) | Where does their time go, and which changes shorten it? |
| [Fan-out](fan-out.md) | Why does a first boot slow down when 150 hosts follow it? |
| [Thread handoffs](thread-handoff.md) | What do wake-ups and CPU scheduling add to a miss? |
| [First touch of cache memory](first-touch.md) | What do page faults cost in a first storm, and how much memory is taken in advance? |
| [The memory limit](memory-limit.md) | How does a daemon stay within its limit, whatever else takes memory? |
| [Overlay](overlay.md) | Which format makes a desktop's writes durable and cheap? |
| [Desktop isolation](desktop-isolation.md) | How is one desktop kept from taking the others' disk space and memory? |
| [Event loop](event-loop.md) | Should NBD hits use epoll, io_uring or splice? |
| [vhost-user-blk](vhost-user.md) | What does a shared ring gain over NBD? |
| [Client's core](client-core.md) | How does a hit avoid two wake-ups across cores? |
| [Desktop threads](desktop-threads.md) | Do fewer threads, a short time slice, preallocation or splice lower the CPU time per request? |
| [Hit path](hit-path.md) | Where does a warm agent's CPU time go? |
| [Guest requests](guest-requests.md) | Should the disk advertise an optimal I/O size, so that a guest sends fewer reads? |
| [Labs](labs.md) | How does one command reset desktops that are running, or on a host that is off? |
| [libvirt](libvirt.md) | How does a guest get NBD reconnection, and what ties a disk to one virtual machine through every hook sequence? |
| [Upgrade from 0.2.0](upgrade.md) | What does a package upgrade during a storm do to running and saved guests? |
| [Platform differences](platform.md) | How do daemons cope with Debian 13's QEMU, DNS outages, partial sectors and oversized requests? |
| [Baseline](baseline.md) | How did the first end-to-end build perform? |
| [Competing systems](peers.md) | How does bootcache compare with tuned caches built from QEMU? |
| [Benchmark fidelity](benchmark-fidelity.md) | How do generated blocks compress like real ones, and why does each replayed desktop have a thread? |
| [Cold and fault workloads](fault-workloads.md) | Which workloads meet their targets at one-tenth scale? |
| [Slow nodes](slow-nodes.md) | How is one slow node kept from slowing every boot? |
| [Stale catalogs](stale-catalog.md) | Which copies of the catalog may supply the version of a boot? |
| [Separate machines](separate-machines.md) | How do storms perform with each host on its own machine? |
| [Herd](herd.md) | What limits a cold herd on 150 hosts, and what do slow machines cost? |
| [Cluster size](cluster-size.md) | Which resources grow with the host count? |
| [1,000 hosts](thousand-hosts.md) | How does a simulated 1,000-host site perform, and what does boot admission gain? |
| [Deterministic simulation](simulation.md) | How are overlapping faults simulated, and which bugs did that find? |
| [Measuring release 0.3.0](release-0.3.md) | How does it compare with 0.2.0 and the baseline on the same machines? |
| [Audit](audit.md) | Do the guarantees hold on real processes, through power loss and a soak test? |
| [System test](system-test.md) | What did Debian's own kernels, AppArmor and NFS server reveal? |
| [Specification review](specification-review.md) | Where did the code differ from the NBD, vhost-user, TLS and NFS specifications? |
| [Design review](design-review.md) | Which duplicated logic was merged, and which was kept separate? |
| [The read path](read-path.md) | Which of its mechanisms were merged, and why did it not shrink? |
| [The one-machine storm](one-machine-storm.md) | What does each mechanism gain by itself, and why is the CPU target missed? |
