#!/usr/bin/python3
"""Measures a boot's reads with an empty page cache, and the cost of filling it in advance."""

import re
import time

from harness import (
    BUILD_DIRECTORY,
    TRACE_PATH,
    compare_variants,
    mount_images,
    replay_trace,
    run_command,
)

VARIANTS: dict[str, tuple[list[str], list[str]]] = {  # image_server options, replay options
    "readahead 128 KiB": ([], []),
    "readahead 0": (["--readahead=0"], []),
    "FADV_RANDOM in the reader": ([], ["--random"]),
    "O_DIRECT": ([], ["--direct"]),
    "after STORE": ([f"--store={TRACE_PATH}"], []),
    "after WILLNEED": ([], []),
}


def measure_variant(name: str, is_logged: bool = False) -> dict[str, float]:
    server_options, replay_options = VARIANTS[name]
    with mount_images("misses", *server_options, *["--log"] * is_logged) as server:
        figures = {}
        if name == "after STORE":
            figures["cpu_us_per_block"] = float(
                re.findall(r"per_block=(\S+)", server.log_path.read_text())[0]
            )
        if name == "after WILLNEED":
            start_time = time.monotonic()
            run_command(BUILD_DIRECTORY / "page_cache", "willneed", server.image_path, TRACE_PATH)
            figures["fill_s"] = time.monotonic() - start_time
        start_offset = server.log_path.stat().st_size
        result = replay_trace(server.image_path, "--skip-writes", *replay_options)
        figures.update(read_us=result["read_us"], wait_s=result["wait_s"])
        if is_logged:
            reads = re.findall(
                r"^read pid=(\d+) handle=(\d+) offset=(\d+) size=(\d+)",
                server.log_path.read_text()[start_offset:],
                re.M,
            )
            blocks = {
                block
                for *_, offset, size in reads
                for block in range(int(offset) >> 16, (int(offset) + int(size) + 65535) >> 16)
            }
            print(
                f"{name:36} requests={len(reads)} blocks={len(blocks)} "
                f"pids={sorted({read[:2] for read in reads})}",
                *[
                    run_command(
                        BUILD_DIRECTORY / "page_cache", command, server.image_path, TRACE_PATH
                    )
                    for command in ("count", "folios")
                ],
            )
        return figures


for name in VARIANTS:
    measure_variant(name, is_logged=True)
compare_variants(measure_variant, VARIANTS, run_count=5)
