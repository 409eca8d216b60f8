# F13: Text was not escaped in a log event, or quoted in a printed command

**Found by** an independent review by a model (installation, upgrade and access).

**How it showed.** When the final flush of three desktops failed, `overlay_flush_failed` continued on lines without a time or an event name.
For a domain named `lab 02`, the command that a refused restore printed did nothing.

**Cause.** `write_log_event` escaped nothing, and the error was several messages joined by line ends. The printed command had the domain's name
without quotes, so `02` became the hook's operation.

**Fix.** The log functions escape `"` and `\` in every text argument, and control characters in the whole line, so no caller can break the format.
The printed command quotes the name for the shell.

**Cost.** A copy of each text argument of an event whose level is enabled.

**Tests.** The fault cases `log_event_spans_several_lines` and `printed_restore_command_lacks_quoting`, and `LogTest.ValueEndsNeitherTheLineNorItsQuotes`.
