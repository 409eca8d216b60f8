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
| [Pins](pins.md) | How does a version stay while overlays outside of bootcache need it? |
| [Memory growth](memory-growth.md) | Does a daemon's RSS grow without bound? |
| [Publishing](publish.md) | How are images hashed and copied quickly, and a changing source detected? |
| [Partitioning](partitioning.md) | How do agents agree on a block's owner without a coordinator? |
| [Miss coalescing](miss-coalescing.md) | How do thousands of concurrent misses become one array read? |
| [Peer health](peer-health.md) | How does an agent distinguish a failed node from a slow one? |
| [Restarting every daemon](mass-restart.md) | How does a site reconnect without collapsing, and how many nodes should it have? |
| [Failover policy](failover-policy.md) | Who reads a block when the owner's path to the array is late or fails? |
| [Failover regressions](failover-regressions.md) | In which faults was that policy slower than release 0.4.0, and why? |
| [Read liveness](read-liveness.md) | How does a read find whichever source works, and how is a hung source isolated? |
| [Surviving a lost owner](lost-owner.md) | Should a lost node's blocks be reread, replicated or refilled from host caches? |
| [The load plan](load-plan.md) | What replaced five kinds of profile, and who extends it? |
| [The first boots](first-boots.md) | What does a plan's writer wait for, how far does it read ahead, and which boot leads? |
| [Delivery costs](delivery-costs.md) | What does a host spend on each block of a cold storm, and what would owners by extent gain? |
| [1,000 machines](thousand-machines.md) | What do prepared and profiled storms of 30 versions, and a restart of every daemon, cost on 990 hosts? |
| [Faults at full size](faults-at-full-size.md) | How far is the cold storm from its limit now, and what do faults at its peak cost? |
| [Release 0.5.0 at full size](release-0.5-at-full-size.md) | How does the release compare with 0.4.0 and the limit on 150 machines, and what stands in the way of each target? |
| [The dense site](dense-site.md) | Do 150 large boots per host, a satellite and a late patch meet their target on 40 machines? |
| [Bulk delivery](bulk-delivery.md) | How do planned blocks travel in large transfers, although consecutive ones have different owners? |
| [Inheriting a plan](plan-inheritance.md) | How does a patched version get the plan of its predecessor, whose files have moved? |
| [Full size with the load plan](full-size-0.5.md) | Where does the time go on 150 machines after the load plan and the faster requests? |
| [Full size with paced readahead](full-size-paced.md) | How far is the whole cold storm from its limit and from 0.4.0, on the same machines? |
| [One machine and 0.5.0](one-machine-0.5.md) | How do warm hosts, slow flushes and the cold storm compare with 0.4.0 and with their targets? |
| [Opening a disk](power-on.md) | What does a power-on wait for in a herd, and in an outage of the array? |
| [Miss costs](miss-costs.md) | Which wake-ups, system calls and packets of one block are avoidable? |
| [Wire costs](wire-costs.md) | What does a fetch cost, and where is a block compressed? |
| [Array scheduling](array-scheduling.md) | How do uncoordinated readers keep the array busy without delaying its other clients? |
| [Speculation at the nodes](speculation.md) | How do owners use idle array time without delaying a boot or evicting a used block? |
| [Boot sets](boot-sets.md) | What does an agent keep on its disk, and how does it get there unnoticed? |
| [One loader](loader.md) | What do preloading and `image warm` share, what does a prepared storm still fetch, and is the array kept busy? |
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
| [Group commit](group-commit.md) | How do a host's flushes share one sync, and can a write be a copy into memory? |
| [Write path](write-path.md) | What do a write, a flush and a discard cost, and what can be removed? |
| [Desktop isolation](desktop-isolation.md) | How is one desktop kept from taking the others' disk space and memory? |
| [Event loop](event-loop.md) | Should NBD hits use epoll, io_uring or splice? |
| [vhost-user-blk](vhost-user.md) | What does a shared ring gain over NBD? |
| [Client's core](client-core.md) | How does a hit avoid two wake-ups across cores? |
| [Desktop threads](desktop-threads.md) | Do fewer threads, a short time slice, preallocation or splice lower the CPU time per request? |
| [Core pinning](core-pinning.md) | Does polling, a thread per core or a pinned thread bring a hit closer to a local file's? |
| [Overload](overload.md) | What gives first on a dense host, and under scans and updates on every desktop? |
| [Hit path](hit-path.md) | What does a hit cost, and how close can two processes come to a local file? |
| [Guest requests](guest-requests.md) | Should the disk advertise an optimal I/O size, so that a guest sends fewer reads? |
| [Labs](labs.md) | How does one command reset desktops that are running, or on a host that is off? |
| [State machine and disk](desktop-state-machine.md) | Which part of a desktop decides, and which stores? What else could be deleted? |
| [Domain settings](domain-settings.md) | Whose image and label does a desktop have after a domain moves? |
| [The cause of a slow boot](boot-report.md) | How does a report tell a guest without CPU time from slow storage? |
| [libvirt](libvirt.md) | How does a guest get NBD reconnection, and what ties a disk to one virtual machine through every hook sequence? |
| [Upgrade from 0.2.0](upgrade.md) | What does a package upgrade during a storm do to running and saved guests? |
| [Platform differences](platform.md) | How do daemons cope with Debian 13's QEMU, DNS outages, partial sectors and oversized requests? |
| [Baseline](baseline.md) | How did the first end-to-end build perform? |
| [Competing systems](peers.md) | How does bootcache compare with tuned caches built from QEMU? |
| [Benchmark fidelity](benchmark-fidelity.md) | How do generated blocks compress like real ones, and why does each replayed desktop have a thread? |
| [Cold and fault workloads](fault-workloads.md) | Which workloads meet their targets at one-tenth scale? |
| [Agent groups](agent-groups.md) | How do few nodes feed many hosts? |
| [Hedging](hedging.md) | How is a node with steal time detected, and why does a second request not shorten boots? |
| [Slow nodes](slow-nodes.md) | How is one slow node kept from slowing every boot? |
| [Outage boots](outage-boots.md) | How can the current version boot without the array, and never be an outdated one? |
| [Sites](sites.md) | How does each block cross a slow link once, without delaying a desktop or the main site? |
| [Stale catalogs](stale-catalog.md) | Which copies of the catalog may supply the version of a boot? |
| [Separate machines](separate-machines.md) | How do storms perform with each host on its own machine? |
| [Herd](herd.md) | What limits a cold herd on 150 hosts, and what do slow machines cost? |
| [Cluster size](cluster-size.md) | Which resources grow with the host count? |
| [1,000 hosts](thousand-hosts.md) | How does a simulated 1,000-host site perform, what grows with 30 versions, and where does a saturated array's queue form? |
| [Deterministic simulation](simulation.md) | How are overlapping faults simulated, and which bugs did that find? |
| [Measuring release 0.3.0](release-0.3.md) | How does it compare with 0.2.0 and the baseline on the same machines? |
| [Audit](audit.md) | Do the guarantees hold on real processes, through power loss and a soak test? |
| [System test](system-test.md) | What did Debian's own kernels, AppArmor and NFS server reveal? |
| [Specification review](specification-review.md) | Where did the code differ from the NBD, vhost-user, TLS and NFS specifications? |
| [Faults of ordinary use](ordinary-use.md) | Which faults of 0.4.0 does an ordinary site meet, and what shows that each is fixed? |
| [Design review](design-review.md) | Which duplicated logic was merged, and which was kept separate? |
| [The size of the source](source-size.md) | What could be deleted without loss to users, and what does the rest pay for? |
| [Review of the features of 0.5.0](review-0.5-features.md) | Could a user lose data or read wrong bytes through image files, pins, the load plan or the flush journal? |
| [Review of failover, leases and groups](review-failover.md) | Do real daemons keep the promises of those features under faults, also beside 0.4.0? |
| [The read path](read-path.md) | Which of its mechanisms were merged, and why did it not shrink? |
| [The one-machine storm](one-machine-storm.md) | What does each mechanism gain by itself, and why is the CPU target missed? |
| [Measuring release 0.4.0](release-0.4.md) | What do its fixes cost? |
| [Checks of release 0.5.0](release-0.5.md) | Which formats are new, and what did the upgrade, the system test and fresh Debian roots find? |
| [Where the time goes](where-the-time-goes.md) | What do 150 machines do during a storm on 0.4.0, and how far is it from their limit? |
| [Measuring where the time goes](time-tables.md) | How does the benchmark attribute waits, run the limit and coordinate separate machines? |
| [A FUSE front end](file-front-end.md) | What does a mounted image under qcow2 cost, and does it survive its server? |
| [Image files](image-files.md) | Who holds the mount, what does it cost, and how do boots stay visible behind the page cache? |
| [VM managers](vm-managers.md) | How do Nova, Proxmox VE and iSCSI use image files, and what has been tested? |
| [Limits of prediction](prediction-limits.md) | How few misses can a first boot have, and how few bytes can a host receive? |
| [Leads](leads.md) | Which suspected bugs were reproduced? |
| [Restored tests](restored-tests.md) | Which checks had been loosened, and what fails with their original limits? |
| [Replaced tests](replaced-tests.md) | Which tests were wrong or required a bug, and what replaced them? |

## Bugs

Each entry says how a bug showed, its cause, the fix with its cost, and the tests. The [known issues](../docs/known-issues.md) list what is still open.

- **Reads and caching:** [R1](bug-r1-stale-mounts.md) stale mounts; [R2](bug-r2-diverged-catalog.md) diverged catalog; [R3](bug-r3-shared-no-copy-digest.md) shared `--no-copy` digest;
  [R4](bug-r4-bad-block-disables-nodes.md) bad block disables nodes; [R5](bug-r5-array-pause-herd.md) array pause herd; [R6](bug-r6-no-copy-failed-mount.md) `--no-copy` failed mount;
  [R7](bug-r7-slow-catalog.md) slow catalog; [R8](bug-r8-replaced-mount.md) replaced mount; [R9](bug-r9-probes-take-request-slots.md) probes take request slots;
  [R10](bug-r10-degraded-node-deadline.md) degraded node deadline; [R11](bug-r11-unmounted-no-copy-source.md) unmounted `--no-copy` source; [R12](bug-r12-hot-blocks-discarded.md) hot blocks discarded;
  [R13](bug-r13-needless-array-fallback.md) needless array fallback; [R14](bug-r14-warm-counts-deleted-segments.md) warm counts deleted segments;
  [R15](bug-r15-preloading-stops-or-crawls.md) preloading stops or crawls; [R16](bug-r16-boot-set-preloading-exceeds-rating.md) boot set preloading exceeds rating;
  [R17](bug-r17-damaged-profile-fails-warm.md) damaged profile fails warm; [R18](bug-r18-second-owner-rereads.md) second owner rereads;
  [R19](bug-r19-republish-leaves-reads-hung.md) republish leaves reads hung; [R20](bug-r20-drain-evicts-current-version.md) drain evicts current version;
  [R21](bug-r21-warm-evicts-own-blocks.md) warm evicts own blocks; [R22](bug-r22-warm-evicts-earlier-version.md) warm evicts earlier version;
  [R23](bug-r23-unavailable-source-stalls-warm-up.md) unavailable source stalls warm-up; [R24](bug-r24-unavailable-source-stalls-boot-sets.md) unavailable source stalls boot sets;
  [R25](bug-r25-drain-skips-blocks-of-paused-disk.md) drain skips blocks of paused disk; [R26](bug-r26-paused-disk-not-read-again.md) paused disk not read again;
  [R27](bug-r27-nbd-repository-needs-dns.md) NBD repository needs DNS; [R28](bug-r28-third-node-not-asked.md) third node not asked; [R29](bug-r29-abort-at-thread-limit.md) abort at thread limit;
  [R30](bug-r30-warm-repeats-outdated-error.md) warm repeats outdated error; [R31](bug-r31-disabled-disk-tier-keeps-segments.md) disabled disk tier keeps segments;
  [R32](bug-r32-undetected-stale-node.md) undetected stale node; [R33](bug-r33-hung-file-hangs-sharing-version.md) hung file hangs sharing version;
  [R34](bug-r34-missing-source-starves-warm-up.md) missing source starves warm-up; [R35](bug-r35-file-hangs-on-some-nodes.md) file hangs on some nodes;
  [R36](bug-r36-slow-mount-delays-boots.md) slow mount delays boots;
  [R37](bug-r37-cancelled-fallback.md) cancelled fallback.
- **Desktops and their guests:** [D1](bug-d1-outdated-memory.md) outdated memory; [D2](bug-d2-early-order.md) early order; [D3](bug-d3-order-before-label.md) order before label;
  [D4](bug-d4-saved-guest-migration.md) saved guest migration; [D5](bug-d5-unreported-save.md) unreported save; [D6](bug-d6-second-qemu.md) second QEMU;
  [D7](bug-d7-unquoted-number.md) unquoted number; [D8](bug-d8-lost-order.md) lost order; [D9](bug-d9-live-lifecycle-action.md) live lifecycle action;
  [D10](bug-d10-failed-reset-applies.md) failed reset applies; [D11](bug-d11-failed-start-hides-writes.md) failed start hides writes; [D12](bug-d12-forgotten-client.md) forgotten client;
  [D13](bug-d13-damage-reads-as-image.md) damage reads as image; [D14](bug-d14-full-btrfs.md) full Btrfs; [D15](bug-d15-failed-save.md) failed save;
  [D16](bug-d16-second-desktop-not-created.md) second desktop not created; [D17](bug-d17-forgotten-save.md) forgotten save; [D18](bug-d18-refused-resume.md) refused resume;
  [D19](bug-d19-second-desktop-checks.md) second desktop checks; [D20](bug-d20-interrupted-reset.md) interrupted reset; [D21](bug-d21-export-output.md) export output;
  [D22](bug-d22-replaced-overlay.md) replaced overlay; [D23](bug-d23-descriptor-limit.md) descriptor limit; [D24](bug-d24-export-hangs.md) export hangs;
  [D25](bug-d25-desktop-stops-another.md) desktop stops another; [D26](bug-d26-failed-forced-reset.md) failed forced reset; [D27](bug-d27-space-not-freed.md) space not freed;
  [D28](bug-d28-hot-plug-after-resume.md) hot plug after resume; [D29](bug-d29-invalid-configuration.md) invalid configuration; [D30](bug-d30-resume-without-version.md) resume without version;
  [D31](bug-d31-partial-reset.md) partial reset; [D32](bug-d32-equal-desktop-ids.md) equal desktop IDs; [D33](bug-d33-label-cancels-assignment.md) label cancels assignment;
  [D34](bug-d34-change-during-save.md) change during save; [D35](bug-d35-tool-hides-save.md) tool hides save; [D36](bug-d36-ignored-read-errors.md) ignored read errors;
  [D37](bug-d37-replaced-data-disk.md) replaced data disk; [D38](bug-d38-ordered-sector-size.md) ordered sector size; [D39](bug-d39-power-on-in-outage.md) power-on in outage;
  [D40](bug-d40-label-of-numeric-domain.md) label of numeric domain; [D41](bug-d41-hibernated-guest.md) hibernated guest; [D42](bug-d42-ignored-reboot.md) ignored reboot;
  [D43](bug-d43-label-stored-changed.md) label stored changed; [D44](bug-d44-reconnection-dropped.md) reconnection dropped; [D45](bug-d45-leftover-desktop-image.md) leftover desktop image;
  [D46](bug-d46-config-after-snapshot.md) config after snapshot; [D47](bug-d47-hot-attach-as-missing-hook.md) hot attach as missing hook;
  [D51](bug-d51-open-waits-for-orders.md) open waits for orders; [D52](bug-d52-restart-loses-reservation.md) restart loses reservation; [D53](bug-d53-agent-limits.md) agent limits;
  [D54](bug-d54-unfinished-start-confirmed.md) unfinished start confirmed; [D55](bug-d55-read-only-placeholder.md) read-only placeholder; [D56](bug-d56-lost-run-label.md) lost run label;
  [D57](bug-d57-power-on-waits-for-recovery.md) power-on waits for recovery; [D58](bug-d58-missing-reservation.md) missing reservation; [D59](bug-d59-image-reset-keeps-old-label.md) image reset keeps old label;
  [D60](bug-d60-refused-restore-blocks-power-on.md) refused restore blocks power-on; [D61](bug-d61-order-discards-saved-guest.md) order discards saved guest;
  [D62](bug-d62-placeholder-operations.md) operations on the placeholder; [D63](bug-d63-qmp-snapshot-load.md) QMP snapshot load;
  [D49](bug-d49-unwritten-second-desktop.md) unwritten second desktop; [D50](bug-d50-power-on-after-failed-restore.md) power-on after failed restore;
  [D48](bug-d48-start-during-upgrade-from-0-2.md) start during upgrade from 0.2.
- **Catalog, backup, removal and keys:** [C1](bug-c1-publish-deletes-its-source.md) publish deletes its source; [C2](bug-c2-incomplete-backup.md) incomplete backup;
  [C3](bug-c3-restore-forgets-host.md) restore forgets host; [C4](bug-c4-wrong-confirmation.md) wrong confirmation; [C5](bug-c5-reused-version-numbers.md) reused version numbers;
  [C6](bug-c6-timer-during-restore.md) timer during restore; [C7](bug-c7-false-success-around-restore.md) false success around restore; [C8](bug-c8-claim-gap.md) claim gap;
  [C9](bug-c9-cancelled-removal.md) cancelled removal; [C10](bug-c10-repeated-rollback.md) repeated rollback; [C11](bug-c11-trailing-bytes.md) trailing bytes;
  [C12](bug-c12-restore-clock.md) restore clock; [C13](bug-c13-paused-command.md) paused command; [C14](bug-c14-agent-keeps-exiting.md) agent keeps exiting;
  [C15](bug-c15-removal-frees-nothing.md) removal frees nothing; [C16](bug-c16-pending-removal.md) pending removal; [C17](bug-c17-assigned-image-removed.md) assigned image removed;
  [C18](bug-c18-host-remove-without-key.md) host remove without key; [C19](bug-c19-key-prune-races-with-rotate.md) key prune races with rotate;
  [C20](bug-c20-moved-domain-version.md) moved domain version; [C21](bug-c21-restore-loses-group.md) restore loses group; [C22](bug-c22-cancel-by-name.md) cancel by name;
  [C23](bug-c23-key-rotation-drops-acl.md) key rotation drops ACL; [C24](bug-c24-upper-case-key-file.md) upper case key file;
  [C25](bug-c25-restore-reverts-host-commands.md) restore reverts host commands; [C26](bug-c26-dated-catalog-copy.md) dated catalog copy;
  [C27](bug-c27-prune-reports-current-files.md) prune reports current files.
- **Publishing:** [I1](bug-i1-stale-page-cache.md) stale page cache; [I2](bug-i2-changing-source.md) changing source; [I3](bug-i3-backing-chain-leaves-directory.md) backing chain leaves directory;
  [I4](bug-i4-open-repository.md) open repository; [I5](bug-i5-snapshot-without-parent.md) snapshot without parent; [I6](bug-i6-vmdk-extents.md) VMDK extents;
  [I7](bug-i7-wrong-member-part-or-encoding.md) wrong member part or encoding; [I8](bug-i8-truncated-disk.md) truncated disk; [I9](bug-i9-publish-and-verify-hang.md) publish and verify hang;
  [I10](bug-i10-verify-skips-zero-blocks.md) verify skips zero blocks; [I11](bug-i11-record-stops-in-boot-loader.md) record stops in boot loader;
  [I12](bug-i12-trace-loads-any-file.md) trace loads any file; [I13](bug-i13-wrong-cause.md) wrong cause; [I14](bug-i14-second-name-ends-sharing.md) second name ends sharing;
  [I15](bug-i15-trace-output-lost.md) trace output lost;
  [I16](bug-i16-old-repository-world-readable.md) old repository world-readable;
  [I17](bug-i17-premature-end-in-both-passes.md) premature end in both passes;
  [I18](bug-i18-compressed-ova-skips-manifest.md) compressed OVA skips manifest.
- **Front ends and diagnosis:** [F1](bug-f1-partial-sector-status.md) partial sector status; [F2](bug-f2-unbounded-read-reports.md) unbounded read reports;
  [F3](bug-f3-vhost-user-reconnection.md) vhost-user reconnection; [F4](bug-f4-uncancellable-reads.md) uncancellable reads; [F5](bug-f5-pending-reads-hold-buffers.md) pending reads hold buffers;
  [F6](bug-f6-quadratic-block-status.md) quadratic block status; [F7](bug-f7-silent-vhost-user-connection.md) silent vhost-user connection;
  [F8](bug-f8-diagnosis-passes-while-boots-fail.md) diagnosis passes while boots fail; [F9](bug-f9-missing-critical-alerts.md) missing critical alerts;
  [F10](bug-f10-writes-before-disconnect.md) writes before disconnect; [F11](bug-f11-long-reads-hold-the-thread.md) long reads hold the thread;
  [F12](bug-f12-idle-connection-with-removed-key.md) idle connection with removed key; [F13](bug-f13-unescaped-text.md) unescaped text; [F14](bug-f14-full-guest-memory-file.md) full guest memory file;
  [F15](bug-f15-unshared-buffer.md) unshared buffer,
  [F16](bug-f16-qemu-holds-reply.md) QEMU holds a reply;
  [F17](bug-f17-mixed-nfs-versions.md) mixed NFS versions;
  [F18](bug-f18-diagnose-on-duplicate-host.md) diagnose on duplicate host;
  [F19](bug-f19-diagnose-with-hung-disk-reads.md) diagnose with hung disk reads;
  [F20](bug-f20-slow-disk-delays-diagnosis.md) slow disk delays diagnosis;
  [F21](bug-f21-restart-fails-waiting-open.md) restart fails a waiting open;
  [F22](bug-f22-blocked-log.md) blocked log; [F23](bug-f23-diagnosis-ignores-slow-boots.md) diagnosis ignores slow boots.
