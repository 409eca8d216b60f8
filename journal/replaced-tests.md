# Replaced tests

**Checked by** an independent review by a model, which wrote none of these changes. It read each change since 0.3.0 to an assertion,
limit, timing, workload or seed of an existing test, and asked whether the old test was wrong and whether the new one is as strict.
Added tests and changed signatures are not listed. Rows that were added after that review name their own.

## Looser than before

| Test | Commit | Reason | Verdict |
|---|---|---|---|
| The audit's array log | 313b85e | A probe now reads the start of any block | Looser without need: every read below 64 KiB escaped P4. **Restored:** only a probe's two lengths are exempt |
| The simulation's P4 check | 313b85e | The same | Looser without need: it ignored every read of 4 KiB. **Restored** for runs without faults. With faults, a last block of exactly 4 KiB stays unchecked |
| `WeeklyPatchTest`: 72 instead of 64 MiB | b6f7795 | It required erasing blocks that desktops had just read (R12) | That assertion contradicts the fix, but the larger memory dropped the others too. **Restored:** at 64 MiB, one version is incomplete until its predecessor's removal, and every other assertion holds |
| `LibvirtModelTest`: a power-on may be refused after an unreported managed save was removed | ec43558 | The evidence equals that after an unreported `virsh save` (D5) | Necessary. The old test was right, and the refusal is the fix's cost. It needs lost hook calls, and the writes must stay |
| `WriterCrashTest.PublishLeavesTheOldOrTheCompleteNewVersion` | 545468c, c8cbcfb | It required deleting files that no record had released, the cause of C1 and C6 | Necessary. The checks of versions are unchanged, and the file count is exact after a repetition. A crashed publish that is never repeated can now keep its space |
| The simulation's liveness check | b2d4089 | Four new faults affect parts of the array | Unchanged for the earlier faults. During a new one, the array is no source even for intact blocks, which only unit tests and fault cases check. Seeds now draw other faults |
| `ArraySourceTest.SlowReadIsIssuedOnce` | 313b85e | A late read starts probes | Necessary. The block is still read exactly once, and the probes have a limit |
| `FailoverDeadlineIncludesEarlierFetches...` | 4815fd0 | It required an agent's array read although the successor could deliver (R5) | The old test asserted the bug. The limit of 2 s stays; the exact duration became 1.5 to 2 s |
| `test_write_lost_by_failed_writeback...` | ea7ae87 | A revocation must outlast a delete (D12) | The old test asserted the bug. Only the client list may remain |
| `BlockThatHangsBeyondItsProbedPart...`: three nodes instead of two | 0d7553a | Only a third node's read tells a bad sector from two faulty mounts (R35) | Necessary. The old limit contradicted `ReadsArriveIfOnlyWholeBlocksHangOnTwoHosts`, and three is the least possible. Every host now reads for 5 minutes, and the counts are exact |
| The rule `single-fallback` of `recorded_storm` | 06eca9b | It required an agent to fetch a block from another while either was cut off (R13) | Looser, because it now exempts those pairs. A review by a model that did not write it accepted that no request could avoid them. Release 0.3.0 failed five of six seeds; the sixth had only two such pairs. A later review saw the original rule pass once |
| `copied_xml_starts_saved_guest` | 65a98d6 | The search for a saved guest called every agent, and was reverted (D4) | Looser: a case that passed became an expected failure, and its variant with a stopped source agent was deleted. Its assertions are unchanged |
| `test_agent_makes_the_placeholder...` | 65a98d6 | The placeholder got the socket group | Looser: it no longer checks the group's write bit |
| The restores of `tests/fixtures/make_fixture.py` | 9e86847 | No daemon answers them, so the fixture's pending removal could not complete (C3) | No assertion changed, but with `--confirm-hosts` the fixture has no restore that may lack hosts |
| `ignored_reboot_keeps_disk` | 1e5df81, 0828464 | Its power-off follows the reboot by a second, which no rule can tell from a slow reboot (D42) | An independent review by a model found it looser: it passed only with a `--reboot-timeout` of 0.1 s. **Restored** as an expected failure. That variant is `ignored_reboot_expires` |
| `HistoryKeepsBlocksThatNoProfileListsAcrossAPatchAndARestart`, `test_read_history_is_kept_when_another_image_is_added` | 4e00bd8 | The read history is deleted | An independent review by a model found the first replacement looser, because its patch had no stored profile. **Restored** under the name `LearnedBlocksArePreloadedAcrossAPatchAndARestart`, and the product fixed. The second test and a part of `agent_files_fuzzer` only checked the file |
| `OverlayTest.RecordsOfAFailedAppend...` | 1c600a6 | Zero filling is deleted | An independent review by a model removed the commit that follows a failed append, and no overlay test failed. **Tightened:** a `JournalTest` of the same name does |
| The audit's loss of dirty pages | aa9f5c0 | Without zero filling, writeback allocates blocks, which ext4 retries until the device works | An independent review by a model found it looser but necessary: the fault ends after 1 s, so it can lose no page. No check changed, and `test_local_disk.py` and `writeback_error_restart` still require a real loss |

## As strict, or stricter

| Test | Commit | Reason | Verdict |
|---|---|---|---|
| `DemandReadSkipsTheSuccessor...` | 4815fd0 | R5, as above | The old test asserted the bug. The count is exact, with the same time limit |
| `FailoverDeadlineIncludesTheIdleOnlyFetch...` | 4815fd0 | The same | Stricter: every node's path hangs, and it has an upper limit |
| `CatalogReaderTest.LargeClusterPolls...` | b6d0607 | Reading no bytes caused R2 | The old test asserted the bug. Exactly one frame, at the same rate |
| `ForcedResetRevokesAClient...` | a1909b4 | A revocation needs no space now | Stricter: it must revoke on a full disk |
| `test_partial_sector.py` | 181cc05 | It required the truncated export of D21 | The old test asserted the bug. The comparison is exact |
| Three sync counts of `OverlayTest` | 380d26b | An unsynced header caused D13 | The old tests asserted the bug. The counts are exact |
| `test_live_migration_without_the_run_label...` | 85187cc | Its setup used a second hidden writer (D6) | As strict: the assertions are unchanged |
| `LibvirtModelTest`: protection, and pairs of faults | ec43558, 60117e6 | D5 | Stricter: an unreported save is protected, and the disabled test runs |
| `LargestRecordFitsOneSector...` | ec43558 | The host's boot ID is stored in binary | As strict for a UUID, which the kernel's ID is. It checks more fields |
| `RemovedKeyLosesItsOpenConnections` | 50da3fd | F12 | Stricter: the first call must fail |
| `test_start_checks.py` | 2e7c1a6 | `diagnose` runs the hook | As strict, with a real program |
| The mixed-release tests | d70f3de | They were always skipped | Stricter |
| Two fuzzers of sources | e4b38bb | New parsers | Stricter: more inputs reach them |
| The audit's P4 and D9 checks | 32099de | [They had been loosened](restored-tests.md) | Stricter. The 6 s exclude an agent's measured starvation, and the short audit still has no latency limit |
| The simulation's request limit | 928054e | The same | Stricter: 6 instead of 10 s |
| The array load tests | 9451b27 | They ran on one seed | Stricter: 16 seeds with the same limits, and five expected failures |
| `StarvedNodesAndASlowArray...` | 4da5327 | Its input had been eased | Stricter: the easier input stays, and the original is an expected failure |
| The integration tests' shutdown timeout | 4029726 | None met the default | Stricter: 10 instead of 110 s, though some tests now use tmpfs |
| The audit's restart of a recorder | 71a2d65 | A race in the harness | The old harness was wrong. No check changed |
| `crash_and_restart` of the fault cases | 1aa01d5 | The case's own process outlived a simulated host crash | The old harness was wrong. No check changed |
| `--drive value` as a sign of QEMU | f40f20b | QEMU refuses that value, and tools have such options | The old test was wrong. The new one uses values that QEMU accepts |
| Three fault cases that kill an agent | 40bd067 | The same race as in `crash_and_restart` | The old cases were wrong. No trigger, limit or assertion changed |
| `FallbackReadIsAnsweredWhenTheNodesReturn` and `test_cached_block_is_served_when_its_node_returns...` | 16a9733, 258f448 | Another agent now answered the read, so the tests pause or stop it | A review by a model that did not write it found it as strict: only the setup changes. |
| `test_previous_release_follows_a_restore...` | 9a8ef86 | Release 0.3.0 reports its last poll, which can fall inside the restore | The old test was wrong. The new one waits for the same output |
| `WritesBeforeADisconnectRequestApplyUnless...` | 5a0802e, 5836cb1 | It required that the writes are dropped beside an idle client (F10) | The old test contradicted the NBD specification. The new pair is as strict in the front end: it requires all writes, and checks the order that the old count protected. End to end, it is as strict only with `first_write_reorders_draining_connection` and `guest_exit_reorders_draining_connection` |
| The control of `bind_mount_hides_missing_data_disk` | 29c6152 | It required a start although the bind mount's source was missing (C4) | A review by a model that did not write it found it as strict: the source now exists, and no assertion changed |
| `test_lost_host_keeps_its_desktop...` and `test_content_in_use_is_kept...` | 86ad4fb, c2387c7 | They required a removal after a restore that no daemon saw (C3) | A review by a model that did not write it found the old tests wrong. The restore now has `--confirm-hosts`, and no assertion changed |
| The simulation's expected failure for R10 | 716272c | Its seed 4341 was fixed, and its next seed, 1563, later passed too, which the test did not report | A review by a model that did not write it found that the test checked nothing, and proposed the new form: seed 1027 must fail, and both earlier seeds must pass |
| `timer_skips_removal_of_former_pilot` | dbfc47d | Its fix was reverted, which changed the message that its control asserts (C20) | A review by a model that did not write it found the change necessary, and the case as strict for its bug. One check moved to `timer_ignores_repeated_assignment`, and one of the reverted behavior was dropped |
| `full_queue_blocks_cached_read` | 8913b41 | One of its blocks needed no array read, so the queue never filled | The old case did not reach its trigger. All pending reads now name one block, and no limit or assertion changed |
| `slow_link_delays_boots` | ff42657 | It promised 6 s but asserted 7 s, and passed at 6.5 s (R36) | An independent review by a model found it stricter: 6 s, also for its control. It is still an expected failure |
| Two planted bugs | 84bdb54, e60817a | Their patches no longer applied | They plant the same bugs |
| `test_snapshot_revert_is_refused...`, and one assertion of `test_libvirt.py` | 1e5df81 | The placeholder is now shareable, so libvirt refuses the snapshot or the revert before the hook does (D62) | An independent review by a model found both as strict. The first keeps every assertion with the XML of 0.4.0, and `test_snapshots_and_block_jobs_are_refused` covers today's XML |
| The live migration in `test_libvirt.py` | 1e5df81 | libvirt now refuses it as unsafe before it calls the hook (D62) | An independent review by a model found it as strict: with `--unsafe`, it still requires the hook's refusal |
| `pending_version_boots_after_confirmation` | fb5cda7 | Its control required that a host boots a version after confirming its removal, which is now refused (C16) | An independent review by a model found the replacements stricter. `confirmed_host_refuses_pending_version` requires the refusal, also after crashes and with a stale mount. `old_agent_confirmation_accumulates` keeps the old assertion for an agent that still boots the version |
| `test_paused_agent_prevents_removal` | fb5cda7 | The same (C16) | An independent review by a model found it as strict: the version must still boot on the host that has not confirmed. The refusal on the other host is an upgrade step in the changelog |
| The control of `timer_skips_removal_of_former_pilot` | fb5cda7 | It required the message that described the bug (C20) | An independent review by a model found it as strict: both removals must promise completion, and the property is unchanged |
| The simulation's expected failure for R10 | 4e00bd8 | The load plan altered the events of seed 1027, which then passed | An independent review by a model found the new seed as strict, but nothing kept seed 1027 passing. **Tightened:** `RequestsMeetTheirLimitUnderOverlappingFaults` has it |
| `RefreshReflectsEveryReceivedBoot`, `StoredProfileKeepsThePrefixThatFitsOneBlock` | 4e00bd8 | An application is now in the shared branch, and a stored profile is no longer cut at 1 GiB | An independent review by a model accepted both. The first requires the same blocks in the same order, but an application's are now in the shared list. The second is stricter |
| The unit tests of the learner, aggregator, live profile, predictors and scheduler | 4e00bd8 | Those classes are deleted | An independent review by a model found that they tested deleted mechanisms. `HungVersionIsBoundedAndBlocksNoOther` keeps the bound on hung prefetches, and no assertion of `BaseImageTest` changed |
| Two assertions of `test_desktop_threads.py` | 41e6559 | They required two threads per core, and that no desktop thread is ever pinned ([core pinning](core-pinning.md)) | An independent review by a model found them as strict: the memory limit holds with more threads, and the unit's system call filter now also meets the pinning |
| `logged_save_of_continued_guest_resumes` | a81e255 | A monitor that saw its snapshot relabelled the run, so the image was refused with another message | An independent review by a model disabled the monitor, and changed no assertion. The case now always reaches the check that it tests. Under load, it passed 6 of 6 runs, and the old one 2 of 6 |
| `NamedVersionBootsWithoutAMountAfterARestart` | 8e3e769 | It required the boot that [lost writes](review-0.5-features.md#findings) | Its desktop now has no label, and no assertion changed. The review that found the loss made this change. A second independent review by a model accepted it: `MissedOrderDiscardsNoLaterWrite...` covers the labelled desktop |
| The setup that `writeback_error_restart`, `emptied_run_directory_hides_lost_write` and `evicted_inode_hides_lost_write` share, and `lose_unflushed_write` of `test_local_disk.py` | 6a383c1, aa9f5c0 | Flushed pages now stay dirty, and no zero filling allocates the file | An independent review by a model found both as strict. Only the setup changes. The old case no longer reaches its fault, and the new one does. `FailedWritebackLosesNoFlushedWrite` covers the dirty flushed pages |
| `CommitDurationTest`, and half the seeds of the overlay's two models | 1c600a6 | Zero filling and the timing of commits are deleted | An independent review by a model found that the first tested deleted mechanisms. Those seeds now use the journal, with the same assertions |
| The simulation's operator and network, the fixture's maker, and the fuzzers of methods and profiles | fb5cda7, 4e00bd8 | Changed interfaces and formats | An independent review by a model found them as strict. Only the read history's parts are gone |
| The last assertion of `test_boot_teaches_the_plan_even_if_the_page_cache_has_its_blocks`, and the unmount in `test_removed_mount_is_reported_until_the_agent_restarts` | df32a45 | The first expected 50 cached blocks after 10 reads, which was the former prefetcher's window. The second waited for a lazy unmount, which a concurrent test's mount namespace can delay | An independent review by a model found both as strict. The first keeps reading, and still requires 40 blocks beyond those read. The second forces the unmount, and makes the same assertions |
| The boot records in `test_persistent_desktop_is_saved_reverted_copied_and_published` | dedf8b5 | libvirt 11 reverts a snapshot in a new QEMU that has a boot's command line, so the agent records a boot | An independent review by a model found it slightly looser, and necessary for libvirt 11. It allows one more record, only at the revert, and requires the exact list before and after |
| The simulation's expected failure for R10, again | 75de2d3 | Seed 2775 passed after further changes to prefetch | An independent review by a model found the assertions as strict. Seed 493 has no degraded network, so the test was renamed. The slow open of seed 1027 has no expected failure any more |
| The simulated crash in `test_volatile_writes_need_no_disk_and_are_refused_after_a_host_crash` | a5da27e | Its client survives the crash, so a kill before the stored disconnect rightly made `desktop reset` refuse | An independent review by a model found it as strict: it waits for that disconnect, and no assertion changed |
| The write in `test_every_version_is_an_immutable_file_as_soon_as_it_is_published` | With this row | The mount is no longer `ro` ([VM managers](vm-managers.md)), so a user other than root gets `EACCES` from the file's mode, not `EROFS` | An independent review by a model found it as strict: the write must still fail, root must still get `EROFS`, and a new test checks that for 13 kinds of change |
| The setup of `test_snapshot_revert_is_refused_and_keeps_the_writes[True]` | With this row | libvirt 11 makes an internal snapshot with `snapshot-save`, which the hook's monitor now blocks (D63) | An independent review by a model found it as strict: it runs without the monitor, so that it still reaches the hook's refusal, and no assertion changed. `test_libvirt_snapshot_blocker.py` covers the monitor |
| The log check of `test_second_plain_qemu_is_refused` | With this row | A thread writes the log, and the test read it before the line was there | An independent review by a model found it as strict: it waits for the same text |
| `StoppedNodesDelayAllVersionsOnlyOnce`, now `StoppedNodesDelayNoVersion` | 87c5dac | It required a delay of the deleted map failover | An independent review by a model found it stricter: the same end state, after 20 instead of 45 s |
| The unit tests that name a read class | f46a2c4 | Seven classes became three, with two fields | An independent review by a model found each mapped to the equal priority, with the same limits |
| The simulation's liveness check with `--sites` | 9cb011a | No host may depend on another remote site | An independent review by a model found seeds without sites unchanged: they draw the same events, and have no remote host. With sites, it excuses only the sources that the manual excludes |
| `test_clone_is_saved_reverted_migrated...` | d08c854 | It now migrates during a storm | An independent review by a model found it stricter. No assertion was removed |
| The system test's machines, and its `--record` | 7060cc7, 4966def | The kernels boot with `clearcpuid=cx16` after [a panic](system-test.md#findings). The manual's first publish runs without its new `--record`, as it did before: the default guest cannot start on a 2 GiB host, and with 128 MiB the recorder refuses the tiny guest. `test_record_guest.py` covers it | An independent review by a model found that it runs the same commands as before, with the same assertions and timeouts. No test runs `--record` from the installed package |
| `ClientFollowerTest`: 128 instead of 1,600 replies, and `clone` instead of `fork` | 9852d6b, 8185f1b | Only a thread that was seen asleep is followed. ThreadSanitizer starts a second thread after `fork` | An independent review by a model found it stricter: the same rate limit, a positive case that must still move, and one more negative case |
| `WriterReadsFarAheadWhileItsGuestComputes`, now `WriterReadsFarAheadOnlyWhileManyHostsFollowIt` | 3e42096 | Its lone writer no longer reads far ahead | An independent review by a model accepted it: that policy was replaced, and the new test bounds the hosts that read ahead from both sides. It requires 20 instead of 120 blocks, and no longer bounds the distance |
| The simulation's expected failure for R10, a third time | 23d427c | Seed 493 passed after changes to fetches | An independent review by a model found seed 1393 as strict: a first read takes 7.6 s under overlapping node faults and isolations, with the same assertions. **Tightened:** seed 493 must keep passing |
| The audit's P4 check before the first client | | It took a node for live before its first start, so another node's preloading could "bypass" it. That failed 2 of 21 runs under AddressSanitizer | An independent review by a model found it looser with reason: a node that has not started is no live owner, and every read after the first client is checked as before. The exemption ends 3 s after that start, or when the clients start if that is earlier |
| `old_command_breaks_removal_state` | With leases by default | Commands of 0.4.0 refuse to write a repository that 0.5.0 has created, so 0.4.0 now creates it. The assertions are unchanged | An independent review by a model found it as strict. An added test covers the refusal |
| `test_previous_release_follows_a_restore_that_reserves_numbers` | The same | The agent of 0.4.0 may skip record 2, which enables leases, and no other | An independent review by a model accepted it: only that record is exempt, and it precedes the backup |
| `BootSharesARecentCheckUntilAPublishHasReturned`, and `LEASE_SECONDS` of `test_outage_boots.py` | The same | The first waits for the agent's identity check, which a lease now needs. The second is 1 s, because a peer's read can also be 0.5 s old | An independent review by a model found both as strict: each wait only establishes the state that the unchanged assertions need |
| `RepositoryThatAwaitsClusterRestoreStopsOutageBoots` | With reported lease holders | It booted at the instant of the file's replacement, when peers may answer from reads of the last 500 ms. It now boots after that time, with the same assertion | An independent review by a model found it looser by 500 ms, with reason: a lease covers that time, and `cluster restore` waits longer |
| `test_storm_without_faults_reads_no_block_twice`, without `--versions 3` | 1723e99 | Two blocks of later versions were read twice | An independent review by a model found it looser without need. `image publish` reads a later version's partition table on a second connection, which the array counted. **Restored:** the storm discards the reads from before its daemons start |
| The count of blocks read twice in `bootcache-bench storm` | With `--separate-probes` | Under ThreadSanitizer on busy cores, the `eviction` storm had 1 to 18 such blocks. The array counted 4 KiB health probes, which P4 and the audit exclude | An independent review by a model found P4 checked as strictly, because every block read of these storms has 64 KiB. At its request, probes count with the repository's reads, and the test of `merge` has the option too. Twelve more runs, most with up to four probes, read no block twice |
| `WriterReadsFarAheadOnlyWhileManyHostsFollowIt`, deleted | e9ddd27 | 2c475df deleted the wide readahead | An independent review by a model accepted it: it tested only that mechanism, and no promise |
| `test_series_completes_although_a_host_is_missing` | | A third array machine, and a restart | An independent review by a model found it stricter: it checks each array's rate and role |
| `site_link_failure` | With leases by default | Its desktop of the current version booted under a lease from just before the cut, in 10 of 10 runs. It now starts 1 s after the cut, which lasts 1 s longer | An independent review by a model found the test wrong, since an unexpired lease is proof, and the new one as strict. Neither publishes during the cut |

The changed simulation still detects all six planted bugs of P4 and P5, but three of them on only 1 to 3 of 150 seeds.

## Changed with the unconditional wait for leases

Every changing command now [waits for the leases](power-on.md#every-command-waits). No fault case changed.

| Test | Before | Now |
|---|---|---|
| `PublishThatEveryDaemonConfirmsWaitsForNoLease`, now `...TakesLessThan700Milliseconds` | Such a publish took less than 500 ms | It takes less than 700 ms. The next boot must still get the new version |
| `ConfirmationOfPreviousReleaseDoesNotExcludeALease` | It tested the lists of lease holders | Deleted with them |
| `restore_ignores_new_order` | Its 60 orders take the serials ahead of the clock | Unchanged, but slower orders leave it a smaller lead. `OrdersAfterARestoreFollowLostSerialsThatAreAheadOfTheClock` needs no timing |

## Changed with the failover policy

An owner now [delegates its reads](failover-policy.md) instead of being avoided. An independent review by a model gave the verdicts.

| Test | Before | Now | Verdict |
|---|---|---|---|
| `OwnerOnAHostWhoseArrayPathHangs...` | Every agent marks the node as failed; 6 s; readmission | No agent does; 3 s; no repeated read. `MissesAvoidItsNodeOnlyWhileTheFileHangs` still tests the recovery | Stricter in time, but nothing tested the recovery of a whole path. **Restored** as `OwnerReadsItsBlocksAgainOnceItsPathRecovers` |
| `ReadFallsBack...WhenEveryNodesArrayPathHangs` | Two failed nodes; 6 s | No failed node; 4 s | Stricter |
| `ArrayOutageSoonAfterAFailoverCausesNoOtherFailover` | One failed node, before and after | No failed node, repeated read or fallback | Stricter |
| `BlockWithoutAnIntactCopyFails...` | Two failovers | One, because the owner asks the other nodes | As strict: the error is the same, and the count was that of a deleted mechanism |
| `FailoverDeadlineIncludesEarlierFetches...` | `failover_duration` is 1.5 to 2 s | The elapsed time is. The owner acts, so the agent counts none of it | As strict about the wait. `FailoverDeadlineIncludesTheIdleOnlyFetchThatADesktopJoins` still bounds `failover_duration` |
| `DamagedBlockReachesOnlyEightNodes` | At most eight nodes read the block, which was R28's cause. They made 180 reads | At most 180 reads, on any nodes | Accepted: it now bounds the array's load itself. The policy makes 166 reads |
| `WarmUpUsesTheSuccessorsOfANode...` (two) | The node is reported as failed | No node is, and all blocks are cached as before | As strict: that node now keeps its share |
| Five expected failures of R4, R10, R28 and R35 | Must fail | Must pass | Stricter, as are the two fault cases that left `expected_failures.txt`. No test covered a single read among failing mounts, which [hung](review-failover.md#failover) |

## Deleted with the support for daemons before 0.4.0

Release 0.5.0 works together only with 0.4.0. The cases in which an earlier release only stores data keep their assertions.
An independent review by a model ran each deleted case with 0.4.0 as the earlier release, and all passed. It restored those whose promise had no other test, and accepted the other changes.

| Test | Change | It ran |
|---|---|---|
| `start_fails_during_upgrade_from_0_2`, `used_desktop_fails_during_upgrade_from_0_2` | Deleted. Both were expected failures (D48). `test_agent_is_killed_or_upgraded_before_a_hook_call` has the promise for 0.4.0 | A current hook with an agent of 0.2.0 |
| `old_agent_refuses_save_after_snapshots` | Deleted. It was an expected failure (D1) | A current hook with an agent of 0.3.0 |
| `old_agent_ignores_ownerless_assignment`, and the second half of `uncertain_assignment_is_silent` | The warning is deleted, with its half. **Restored** with 0.4.0: the first case, which also checks a current agent | An agent of 0.3.0 beside a current one |
| `restore_prune_deletes_version_of_old_agent` | **Restored** with 0.4.0, because a prune deletes data. For 0.3.0, `test_removal_refuses_the_answer_of_an_unsupported_agent` requires that such an agent prevents every removal | A host of 0.3.0 beside a current one |
| `upgrade_unprotects_saved_guest`, `printed_restore_command_lacks_quoting` | Their setup waits for the agent of 0.1.0 with that release's `status` | The current `status` |
| `previous_agent_waits_for_hung_read` | **Restored** with 0.4.0: no other case has P5 during an upgrade | An agent of 0.3.0 with current nodes |
| `restore_forgets_host_of_previous_release` | **Restored** with 0.4.0, because `restore_forgets_stopped_host` has no host that keeps running | A host of 0.3.0 beside current ones |
| `order_resets_desktop_created_later_on_previous_release` | **Restored** under its name with 0.4.0, and the same assertions. It no longer passes if the order is refused. The command's wait for the next second, which only agents of 0.2.0 needed, stays deleted; the next row's test covers that release's stored records | A host of 0.2.0 beside a current one |
| `test_previous_release_keeps_serving_and_applies_the_order_after_its_upgrade` | Its agent of 0.2.0 now stops before the order. The upgraded agent must still apply it to that release's record. **Restored:** that release's commands must refuse to write | The same |
| `test_previous_release_follows_a_restore...`, `test_agent_is_killed_or_upgraded_before_a_hook_call` | They run 0.4.0 instead, with the same assertions | Daemons of 0.2.0 and 0.3.0 |
