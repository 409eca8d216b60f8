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
| SplitMix64 in `cluster/ownership.cc` and in the workload generator | The first is part of the protocol. |

## Open

- `ReadinessWatcher` uses `boost::asio::detail`, so a Boost upgrade may break its build.
- `bootcache` and `bootcache-bench` declare options through separate layers over CLI11.
- `--log-level debug` equals `info`, because no event has that level.
- Error messages quote commands with either backticks or single quotes, and a few disk tier and
  transfer log events do not quote their `error=` field.
- In `bench/peers`, "peer" means a competing system; in `src/cluster` it means another daemon.
- Only tests call `read_catalog`.
