# The size of the source

`src/` had 69,962 lines, and the goal was 64,000. The failure handling and the desktops have their own entries. This one
covers the 25,500 lines of the commands, the repository, `common`, `image`, `file_mapper`, image files and pins.
The aim was to delete 3,000 of them without loss to users, and without denser or moved code. **The result is 249.**

## Deleted

| Change | Net lines |
|---|--:|
| A table describes the superblocks of 14 file systems, which had a function each. The JSON depth check uses the library's callback parser instead of a SAX class | 70 |
| `--json`, `--run-directory` and `--data-directory` are in the command's context instead of each command's arguments. `print_result` selects the output form. `call_concurrently` replaces the loops that built lists of tasks. `diagnose --all-hosts` has fewer layers | 101 |
| The HTTP connection is an Asio coroutine. Descriptor paths, socket pairs, memory files and the search for holes have one implementation each | 41 |
| The startup gauge is set in one place, the wait for termination uses `AsyncSocket`, and unused includes are gone | 32 |
| The argument of `get_page_share_v1` no longer has the form of release 0.2.0, and two more queries use `call_concurrently` | 5 |

The table and the former functions agreed on 300,000 random headers with inserted signatures, a tenth of them truncated.
The manual page, the shell completion and `config check` print the same bytes as before.

`get_descriptor_path` had two definitions with one signature, of which only one worked if `/proc` belongs to another PID namespace.
That one remains.

## Searches that found almost nothing

| Guess | Method | Result in all of `src/` |
|---|---|---|
| Features have left dead functions | A build at `-O0`, linked with `--print-gc-sections`; constructors, destructors, lambdas and the coroutine and result templates filtered out | `connect_to_tcp`, which the benchmark uses. The method cannot find an unused virtual or inline function |
| Headers export what only their own file or a test uses | A count of identifiers | Two functions that could be private, and four NBD constants of the benchmark and the tests |
| Code was copied | A clone detector, from five lines on | 307 pairs, of which one is identical text. The 60 longest are mostly lists of constants, fields and options |
| Includes have accumulated | The names of each header against those of the file | 79 candidates among 3,438, most of which supply other headers |
| Much code serves daemons before 0.4 | A search for release numbers | 14 comments and messages, 11 of them about stored formats |

The [design review](design-review.md) had already merged the duplicates. Reading the 25,500 lines yielded 1%.

## Rejected

| Idea | Lines, estimated | Reason |
|---|--:|---|
| A trailing argument instead of `.restrict_to_command()`, and one declaring function per file | 250 | Only denser |
| Members of the argument structs that declare their own options | 150 | 14 commands fill the option structs of lower layers, so there would be two ways to declare an option |
| Boost.Describe for the control messages | 80 | Their fields are already listed once for both directions, so this is only denser. Boost.PFR has field names only from 1.84 |
| `qemu-img map` instead of the qcow2 and VMDK table scans | 130 | It gives no offset for a compressed cluster, so a truncated one would pass |
| libblkid for `disk_layout.cc` | 0 | See [publishing](publish.md) |
| libarchive for gzip and Zstandard | 130 | It skips gzip's checksum, and refuses long Zstandard windows |
| One read-only NBD export for sources and recordings | 0 | The shared class is as long as the two adapters |
| Deleting the 34 metrics that the manual does not name | 120 | They are exported, so dashboards can use them |

## What remains

| Directory | Lines | Blank | Comments | Includes and namespaces | Error messages | Command declarations | Other code |
|---|--:|--:|--:|--:|--:|--:|--:|
| `cli` | 9,667 | 1,223 | 447 | 1,002 | 341 | 842 | 5,812 |
| `repository`, without `catalog` and `source` | 3,222 | 429 | 279 | 252 | 107 | 0 | 2,155 |
| `repository/source` | 4,775 | 691 | 307 | 448 | 250 | 0 | 3,079 |
| `common` | 5,664 | 1,065 | 454 | 700 | 66 | 0 | 3,379 |
| `image`, `file_mapper`, `agent/files`, `agent/pins` | 1,988 | 321 | 154 | 211 | 38 | 0 | 1,264 |

3,000 lines are an eighth of these directories. That much can go only with a feature or a guarantee:

| Feature | Lines in its own files |
|---|--:|
| Publishing from compressed files, archives and OVAs | 1,366 |
| `diagnose` | 922 |
| The checks of VMDK, VHD, VHDX and VDI files | 536 |
| `--record` | 485 |
| The exchange of directory IDs, reports of lost hosts and the check of the data mount. Keeping removed files for some days could replace them, but changes when space is freed | 427 |
| The refusal of split, encoded and other non-disk files | 331 |
| `cluster up` | 289 |

## Open

With `CMAKE_UNITY_BUILD=OFF`, some files fail to compile, because they rely on an include of an earlier file in their batch.
