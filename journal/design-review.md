# Design review

The directories were first written independently of each other. This review read `src/`, `bench/`
and `tests/support` as a whole, and looked for logic that existed twice. A clone detector reported 80
pairs, of which one was identical text. Everything else below was found by reading.

## Merged

| Logic | Copies | Now in |
|---|--:|---|
| Percent-encoding; NBD URIs were spread over five files | 3 | `common/nbd_uri.h`, with Boost.URL |
| An offset and a length | 4 types | `common/byte_range.h` |
| JSON output that tolerates invalid UTF-8 | 5 | `common/json.h` |
| Integer parsing | 6 | `parse_integer` |
| `setsockopt` calls and wrappers | 8 | `set_socket_option` |
| Concurrent tasks that stop at the first error | 3 | `run_until_first_error` |
| Collecting the results of concurrent tasks | 2 | `gather_results` |
| Reading a manifest and its directory pages | 2 | `image/map_reader.h` |
| A libnbd handle and its error text; one copy did not check for null | 2 | `array/libnbd_handle.h` |
| A child process with a log file | 2 | `Subprocess::start_logged_process` |
| The sum of a metric over its labels | 2 | `sum_metric` |
| Control method names, and the JSON of the version users query | 2 | `agent/control/control_messages.h` |

Also:

- Removed: error paths for a network constructor that cannot fail, unused NBD constants, a test hook,
  a query field that nothing read, and CMake branches for directories without sources.
- Five files with two jobs were split, and one-function files joined their topics.
- `common`, `cli`, `cluster`, `agent` and `repository` had 30 to 60 files in one directory, and now
  have subdirectories.

Merging changed four details. `image warm` now checks a manifest's size against the catalog, as a
boot does. Export, warm-up and transfers report their first error instead of their last. The errors
for a UTF-16 key file and a failed port reservation have new text. The benchmark's daemon logs have
mode 0644.

## Kept separate

| Similar code | Reason |
|---|---|
| The benchmark's NBD server and the product's | A defect must not hide by being on both sides of a test. |
| The benchmark's NBD client and libnbd | libnbd makes a system call for each field of a reply. |
| `SocketStream`, `AsyncSocket` and `ByteStream` | The first makes no extra system call per guest request, the second holds no buffer for an idle peer, and the third generates and checks bytes in place. |
| `ThreadPool`, `DetachablePool` and `InlineExecutors` | They are layers, for blocking calls, calls that may never return, and calls that rarely block. |
| The headers and checksums of the catalog, segments, overlays, desktop records and profiles | Each recovers from a torn write differently. They share `ByteReader` and `compute_checksum`. |
| libnbd on an event loop (`array/`) and under blocking threads (`repository/source/`) | Only the handle is common. |
| The map traversal of `image verify` | It continues after a damaged page. |
| Signal handling in the daemons and in the benchmark | Only the daemons need a forced exit after a timeout. |
| SplitMix64 in `cluster/membership/ownership.cc` and in the workload generator | The first is part of the protocol. |

## The optimizations of 0.1.1

A second, independent review read every later change under `src/`.

| Finding | Consequence | Fix |
|---|---|---|
| RPC methods were deferred, so an idle daemon ran them on a connection thread | A slow method delayed that thread's heartbeat replies and memory hits | They are posted |
| The time of a cache-only fetch did not count toward the failover deadline | A guest read that joined one could wait for a silent node, and then for another 6 s | It counts |
| Boot admission used the fair share's 30 ms latency filter instead of 60 ms, and `JitterDelaysNoBoot` had been relaxed (found by the audit) | Jitter could delay a young boot's reads by 2 s | Each has its own filter, and the test is restored |
| The test of `run_on_loop` did not check on which loop the task and its caller run | | It pauses each loop in turn |
| No test created a `ReadinessWatcher` on another thread, where the order of its first operations decides whether an event is lost | | A test on one core, which detected the wrong order in 5 of 5 runs. Without affinity and idle intervals: 0 of 10 |

Each of the first three has a test that failed before the fix. The longer filter leaves boot times
within 2%, and costs the array's other users up to 1.4 ms. These are p99 values for seeds 1 and 2 of
`simulate_storm --scale full --workload long-tail --images 1 --boot-size 60MiB --tail-fraction 0.5
--think-time 2s --desktops 600 --window 15s`:

| `--network` | Boot, 30 ms filter | Boot, 60 ms | Background read, 30 ms | Background read, 60 ms |
|---|--:|--:|--:|--:|
| `10gbit` | 5.97, 6.49 s | 6.08, 6.50 s | 6.6, 6.7 ms | 8.0, 7.9 ms |
| `virtual` | 12.08, 12.32 s | 12.05, 12.33 s | 5.5, 5.6 ms | 5.6, 5.8 ms |

These suspicions about [deferred callbacks](thread-handoff.md#deferred-callbacks) were wrong:

- **Lost wake-ups and deadlocks.** Every unlock rechecks the queue under its mutex. A thread holds one
  loop's lock at most, and never waits for another loop's.
- **Asio.** With concurrency hint 1, its reactor and timers still lock, and only a thread that runs the
  `io_context` uses a private queue. Six storms with faults gave no ThreadSanitizer report.
- **Per-thread state.** OpenSSL's and libnbd's errors are read in the callback that causes them. A
  compiler may keep the address of `errno` across a suspension, but the release binary does not.
  `cluster up` defers nothing to its main loop, so no worker starts a child with a parent-death signal.

Releases 0.1.0 and 0.1.1 were mixed on real processes:

| Check | Result |
|---|---|
| Nine small storms with old agents and new nodes, and nine with the reverse, including faults, `patch`, vhost-user and 20 hosts | Every byte correct |
| Three hosts with written desktops, upgraded and then downgraded one daemon at a time, with a publish and new boots after each step; nodes or agents first, by `SIGTERM` or `SIGKILL` | Every version and write kept; 2,048 array reads for 2,048 data blocks in each of the four runs |

## Open

- `ReadinessWatcher` uses `boost::asio::detail`, so a Boost upgrade may break its build.
- `bootcache` and `bootcache-bench` declare options through separate layers over CLI11.
- Error messages quote commands with either backticks or single quotes, and a few disk tier and
  transfer log events do not quote their `error=` field.
- In `bench/peers`, "peer" means a competing system; in `src/cluster` it means another daemon.
- A thread that holds another loop's lock also runs callbacks that are posted meanwhile, and checks
  its 500 µs limit only between them. A slow main loop callback can thus delay one desktop loop or
  worker loop. The longest that the review found is `status`, at 200 ms if the key file hangs.
- Cache-only readahead is sent in the boot class, because such a request cannot be promoted. A node
  therefore counts it as a use, and queues its reply with those of demand reads.
