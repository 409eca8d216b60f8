"""The steps of a series, and the times that every machine derives from them."""

import argparse
import re
from dataclasses import dataclass

WORKLOADS = ["recorded", "campus", "long-tail", "herd", "write-heavy", "hot", "dense"]
HERD_WORKLOADS = ["herd", "write-heavy"]
FRONTENDS = ["vhost-user", "nbd"]

# For each state, the default seconds before the first power-on and after the last one.
SETUP_SECONDS = {"cold": 20, "profiled": 20, "prepared": 180, "control": 5, "limit": 25}
TIMEOUT_SECONDS = {"cold": 60, "profiled": 60, "prepared": 45, "control": 45, "limit": 30}
# Both are so much longer in `dense`, whose boots are five times as large.
DENSE_EXTRA_SECONDS = 45
NUMERIC_KEYS = ["first", "setup", "timeout", "restart", "patch", "desktops", "scan", "update"]
INSTANT_FAULTS = ["kill-tenth", "restart-all"]
# No machine applies `external`: it marks the operator's own fault in the schedule and the report.
LASTING_FAULTS = ["pause-array", "pause-nodes", "external"]
# From the restart of a prepared step's daemons to its patch, or else to its first power-on.
RESTART_SECONDS = 45
# From the start of the publish of a prepared `dense` step's patch to its first power-on.
PATCH_SECONDS = 600
# For a replay to write its results and delete its desktops.
CLEANUP_SECONDS = 4
# A `dense` replay computes for so much longer, both before its storm and after it.
DENSE_COMPUTATION_SECONDS = 10
# All daemons of the previous step have been killed by then, so none passes on a block or profile.
DAEMON_START_DELAY_SECONDS = 2


@dataclass(frozen=True, order=True)
class Fault:
    """Its times are in seconds since 1970."""

    start_time: int
    end_time: int
    name: str


@dataclass(frozen=True)
class Step:
    """One storm. Its times are in seconds since 1970."""

    number: int
    state: str
    workload: str
    product: str
    frontend: str
    workload_arguments: list[str]
    setup_time: int
    restart_time: int
    patch_time: int | None
    start_time: int
    stop_time: int
    faults: list[Fault]
    pilot_host_count: int

    @property
    def name(self) -> str:
        variant = "" if self.state == "limit" else f"-{self.product}-{self.frontend}"
        faults = "".join(f"-{fault.name}" for fault in self.faults)
        return f"{self.number:02}-{self.state}-{self.workload}{variant}{faults}"

    @property
    def end_time(self) -> int:
        return self.stop_time + CLEANUP_SECONDS + self.computation_seconds

    @property
    def computation_seconds(self) -> int:
        return DENSE_COMPUTATION_SECONDS if self.workload == "dense" else 0

    @property
    def image_set(self) -> str:
        """The other workloads all have the images of `campus`."""
        return self.workload if self.workload in ("recorded", "dense") else "campus"

    @property
    def starts_daemons(self) -> bool:
        return self.state not in ("control", "limit")


def parse_step_fields(text: str, products: list[str]) -> dict[str, str]:
    """Parse STATE,WORKLOAD[,PRODUCT][,FRONTEND][,KEY=VALUE]..., whose order is arbitrary."""
    choices = {"state": [*SETUP_SECONDS], "workload": WORKLOADS, "frontend": FRONTENDS,
               "product": products}
    keys_by_word = {word: key for key, words in choices.items() for word in words}
    fields = {}
    for word in text.split(","):
        key, _, value = word.partition("=")
        if word in keys_by_word:
            fields[keys_by_word[word]] = word
        elif (key in NUMERIC_KEYS + INSTANT_FAULTS and value.isdecimal()
              or key in LASTING_FAULTS and re.fullmatch(r"\d+\+\d+", value)):
            fields[key] = value
        else:
            raise ValueError(f"step '{text}': unknown field '{word}'; expected one of "
                             f"{', '.join(keys_by_word)}, "
                             f"{'=N, '.join(NUMERIC_KEYS + INSTANT_FAULTS)}=N, "
                             f"{'=N+N, '.join(LASTING_FAULTS)}=N+N")
    if "state" not in fields:
        raise ValueError(f"step '{text}' has no state; expected one of {', '.join(SETUP_SECONDS)}")
    return fields


def get_workload_arguments(options: argparse.Namespace, fields: dict[str, str]) -> list[str]:
    values = {"scale": options.scale, "workload": fields["workload"], "hosts": options.hosts,
              "satellite-hosts": options.satellite_hosts, "window": f"{options.window}s",
              "array-reads-per-second": options.array_reads_per_second,
              "desktops": fields["desktops"], "desktop-scan-size": f"{fields['scan']}MiB",
              "desktop-update-size": f"{fields['update']}MiB"}
    if options.versions:
        values["versions"] = options.versions
    if fields["workload"] in HERD_WORKLOADS:
        values |= {"desktops": int(fields["desktops"]) // 3, "herd-fraction": 1}
    else:
        values["first"] = f"{fields['first']}s"
    return [*(f"--{name}={value}" for name, value in values.items()), *options.workload_argument]


def list_faults(fields: dict[str, str], start_time: int) -> list[Fault]:
    faults = []
    for name in fields.keys() & (INSTANT_FAULTS + LASTING_FAULTS):
        offset, _, duration = fields[name].partition("+")
        fault_time = start_time + int(offset)
        faults.append(Fault(fault_time, fault_time + int(duration or 0), name))
    return sorted(faults)


def plan_step(options: argparse.Namespace, fields: dict[str, str], previous: Step | None) -> Step:
    state, is_dense = fields["state"], fields["workload"] == "dense"
    has_patch = is_dense and state == "prepared" and options.versions != 1
    if "patch" in fields and not has_patch:
        raise ValueError("patch requires the state prepared, and dense with several versions")
    extra_seconds = DENSE_EXTRA_SECONDS if is_dense else 0
    patch_seconds = int(fields.get("patch", PATCH_SECONDS)) if has_patch else 0
    default_setup_seconds = SETUP_SECONDS[state] + patch_seconds
    if is_dense:
        default_setup_seconds += (extra_seconds if state in ("prepared", "limit")
                                  else DENSE_COMPUTATION_SECONDS)
    setup_time = previous.end_time if previous else options.start_at
    start_time = setup_time + int(fields.get("setup", default_setup_seconds))
    window_seconds = 0 if fields["workload"] in HERD_WORKLOADS else int(fields["first"])
    timeout_seconds = int(fields.get("timeout", TIMEOUT_SECONDS[state] + extra_seconds))
    step = Step(
        number=previous.number + 1 if previous else 1, state=state, workload=fields["workload"],
        product=fields["product"], frontend=fields["frontend"],
        workload_arguments=get_workload_arguments(options, fields), setup_time=setup_time,
        restart_time=start_time - patch_seconds - int(fields.get("restart", RESTART_SECONDS)),
        patch_time=start_time - patch_seconds if has_patch else None, start_time=start_time,
        stop_time=start_time + window_seconds + timeout_seconds,
        faults=list_faults(fields, start_time),
        pilot_host_count=min(options.versions or 1, options.hosts - options.satellite_hosts))
    if state == "prepared" and step.restart_time <= setup_time:
        raise ValueError("setup must be longer than restart and patch together")
    if step.faults and state == "limit":
        raise ValueError("a limit has no daemon or array for a fault")
    if any(fault.end_time >= step.stop_time for fault in step.faults):
        raise ValueError(f"a fault must end before the step, at {step.stop_time - start_time} s")
    return step


def plan_steps(options: argparse.Namespace) -> list[Step]:
    """Schedule options.steps in a row from options.start_at, or raise ValueError."""
    steps: list[Step] = []
    fields: dict[str, str] = {}
    for text in options.steps:
        given_fields = parse_step_fields(text, [*options.products])
        defaults = {"workload": "recorded", "product": next(iter(options.products)),
                    "frontend": FRONTENDS[0], "first": str(options.window),
                    "desktops": str(options.desktops), "scan": "0", "update": "0"}
        if given_fields["state"] == "control":
            defaults = {key: fields[key] for key in defaults if key in fields}
            if not steps or steps[-1].state == "limit" or any(
                    given_fields.get(key, fields[key]) != fields[key]
                    for key in ("workload", "product")):
                raise ValueError(f"step '{text}' must follow a storm of its workload and product")
        fields = defaults | given_fields
        try:
            steps.append(plan_step(options, fields, steps[-1] if steps else None))
        except ValueError as error:
            raise ValueError(f"step '{text}': {error}") from None
    return steps
