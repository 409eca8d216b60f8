# D7: An unquoted number in the configuration file became other text

**Found by** an independent review by a model, of upgrades and configuration.

**How it showed.** `label = 2.10` gave a desktop the label `2.1`, so an order for that other lab discarded its writes.
`image = 24.10` became `24.1`, and `target-version = 9.0` was refused as `9`.

**Cause.** The file's values are converted to text before any option parses them, and a TOML number was formatted from its
value. Integers had the same mistake: `1_01` became `101`, and `0x10` became `16`.

**Fix.** A setting keeps each number both as written and in decimal. Counts, sizes, durations and flags get the decimal form, so
`15_000` still works. Every other option gets the characters of the file, as it would from the command line.

**Rejected.** Refusing numbers for text options would break `label = 101`, which worked. Trying the written form first and the
decimal one after a refusal would turn `image = +5` into the image `5`.

**Cost.** None at run time. A desktop that an earlier release created from such a file keeps the altered label.

**Tests.** The case `unquoted_label_selects_other_lab`, `TextOptionGetsAnUnquotedNumberAsWritten` and
`NumericOptionAcceptsEveryNotationOfANumber`.
