# R29: Daemons aborted at the thread limit

**Found by.** An independent review by a model (export), as a lead that was reproduced later.

**Symptom.** While `RLIMIT_NPROC` allowed no further thread, the first read of an image ended both the node and the agent with
`SIGABRT`.

**Cause.** Threads start on demand. A pool without any thread passed the exception on, and so did the buffer arena and the inline
executor.

**Fix.** A pool keeps its work queued, and one thread, which each daemon starts at once, retries every 50 ms. The arena and the inline
executor work without their threads. Retrying in the caller was rejected, because it would block cache hits on the event loop.

**Cost and limits.** One idle thread per daemon. Commands also aborted. A thread that its caller cannot work without, such as the first
of an event loop pool, is now awaited: by a daemon without limit, and by a command for 5 s, after which it exits with code 1 (`command_aborts_at_thread_limit`).

**Tests.** `daemons_abort_at_thread_limit`, which covers the pools. The arena and the inline executor have no test of their own.

**The file server.** `bootcache-files` also waits 5 s for a thread and then exits, and its daemon starts another. With its limit lowered, 32 of 32 reads
completed after 5.1 s. Only `bootcache-bench` still starts threads without a guard.
