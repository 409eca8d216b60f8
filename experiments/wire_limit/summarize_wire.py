#!/usr/bin/python3
"""Usage: summarize_wire.py FILE... Prints each step of wire_limit over all hosts' output files."""

import json
import sys
from pathlib import Path

import numpy as np

hosts = [
    [json.loads(line) for line in Path(name).read_text().splitlines()] for name in sys.argv[1:]
]
for steps in zip(*hosts):
    text = " ".join(
        f"{key}={steps[0][key]}" for key in ("unit_size", "depth", "rate_mb_s", "probe_size")
    )
    if steps[0]["depth"] > 0:
        rates = [step["received_mb"] / step["elapsed_s"] for step in steps]
        cpu_s_per_gb = (
            sum(step["busy_s"] for step in steps)
            / sum(step["received_mb"] for step in steps)
            * 1000
        )
        text += f" | MB/s p50, p10, min {np.percentile(rates, [50, 10, 0]).round()}"
        text += f" | CPU s/GB {cpu_s_per_gb:.1f}"
    for key in ("probe_p50_mean_p99_ms", "hedged_p50_mean_p99_ms"):
        if steps[0][key]:
            medians = np.median([step[key] for step in steps], axis=0)
            text += f" | {key}, median host {medians.round(1)}"
    print(text)
