# F22: A blocked log stopped desktops

**Found by** an independent review by a model.

**How it showed.** With the agent's stderr on a full pipe, boot 47 of 60 hung, and a running desktop on that thread got none of 16 replies.

**Cause.** Each event loop wrote its own log lines, under one mutex.

**Fix.** A daemon passes its lines to spdlog's thread. Commands still write directly, which keeps their lines in order with their other output.
spdlog's own overflow policies either block or drop lines without a trace in the log, so `write_log_line` bounds the queue, and the sink reports the count.
The sink uses `write`, because a thread that is blocked in stdio holds the stream's lock.

A fatal message waits 1 s for the queued lines and 2 s for stderr. Waiting longer was rejected: the service manager could not restart an agent whose log stays blocked.

**Cost.** One thread and under 1 MiB. `SIGKILL` or a crash by a signal loses the lines that are still queued.

**Tests.** The fault case `blocked_log_stalls_desktops`, and `LogOutputDeathTest`.
