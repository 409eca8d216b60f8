"""The steps of a series, and the times that every machine derives from them."""

import argparse
from dataclasses import dataclass

WORKLOADS = ["recorded", "campus", "long-tail", "herd", "write-heavy", "hot"]
HERD_WORKLOADS = ["herd", "write-heavy"]
FRONTENDS = ["vhost-user", "nbd"]

# For each state, the default seconds before the first power-on and after the last one.
SETUP_SECONDS = {"cold": 20, "profiled": 20, "prepared": 180, "control": 5, "limit": 25}
TIMEOUT_SECONDS = {"cold": 60, "profiled": 60, "prepared": 45, "control": 45, "limit": 30}
NUMERIC_KEYS = ["first", "setup", "timeout", "restart"]
# From the restart of a prepared step's daemons to its first power-on.
RESTART_SECONDS = 45
# For a replay to write its results and delete its desktops.
CLEANUP_SECONDS = 4
# All daemons of the previous step have been killed by then, so none passes on a block or profile.
DAEMON_START_DELAY_SECONDS = 2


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
    start_time: int
    stop_time: int

    @property
    def name(self) -> str:
        variant = "" if self.state == "limit" else f"-{self.product}-{self.frontend}"
        return f"{self.number:02}-{self.state}-{self.workload}{variant}"

    @property
    def end_time(self) -> int:
        return self.stop_time + CLEANUP_SECONDS

    @property
    def image_set(self) -> str:
        """The synthetic workloads all have the same images."""
        return "recorded" if self.workload == "recorded" else "campus"

    @property
    def repository_name(self) -> str:
        return f"{self.product}-{self.image_set}{'-profiled' if self.state == 'profiled' else ''}"

    @property
    def starts_daemons(self) -> bool:
        return self.state not in ("control", "limit")


def parse_step_fields(text: str, products: list[str]) -> dict[str, str]:
    """Parse STATE,WORKLOAD[,PRODUCT][,FRONTEND][,KEY=SECONDS]..., whose order is arbitrary."""
    choices = {"state": [*SETUP_SECONDS], "workload": WORKLOADS, "frontend": FRONTENDS,
               "product": products}
    keys_by_word = {word: key for key, words in choices.items() for word in words}
    fields = {}
    for word in text.split(","):
        key, _, value = word.partition("=")
        if word in keys_by_word:
            fields[keys_by_word[word]] = word
        elif key in NUMERIC_KEYS and value.isdecimal():
            fields[key] = value
        else:
            raise ValueError(f"step '{text}': unknown field '{word}'; expected one of "
                             f"{', '.join(keys_by_word)}, or {'=N, '.join(NUMERIC_KEYS)}=N")
    if "state" not in fields:
        raise ValueError(f"step '{text}' has no state; expected one of {', '.join(SETUP_SECONDS)}")
    return fields


def get_workload_arguments(options: argparse.Namespace, fields: dict[str, str]) -> list[str]:
    arguments = ["--scale", options.scale, "--workload", fields["workload"], "--hosts",
                 str(options.hosts), "--window", f"{options.window}s", "--array-reads-per-second",
                 str(options.array_reads_per_second), *options.workload_argument]
    if fields["workload"] in HERD_WORKLOADS:
        return [*arguments, "--desktops", str(options.desktops // 3), "--herd-fraction", "1"]
    return [*arguments, "--desktops", str(options.desktops), "--first", f"{fields['first']}s"]


def plan_steps(options: argparse.Namespace) -> list[Step]:
    """Schedule options.steps in a row from options.start_at, or raise ValueError."""
    steps: list[Step] = []
    fields: dict[str, str] = {}
    for text in options.steps:
        given_fields = parse_step_fields(text, [*options.products])
        state = given_fields["state"]
        defaults = {"workload": "recorded", "product": next(iter(options.products)),
                    "frontend": FRONTENDS[0], "first": str(options.window)}
        if state == "control":
            defaults = {key: fields[key] for key in defaults if key in fields}
            if not steps or steps[-1].state == "limit" or any(
                    given_fields.get(key, fields[key]) != fields[key]
                    for key in ("workload", "product")):
                raise ValueError(f"step '{text}' must follow a storm of its workload and product")
        fields = defaults | given_fields
        setup_time = steps[-1].end_time if steps else options.start_at
        start_time = setup_time + int(fields.get("setup", SETUP_SECONDS[state]))
        is_herd = fields["workload"] in HERD_WORKLOADS
        last_power_on_time = start_time + (0 if is_herd else int(fields["first"]))
        steps.append(Step(
            number=len(steps) + 1, state=state, workload=fields["workload"],
            product=fields["product"], frontend=fields["frontend"],
            workload_arguments=get_workload_arguments(options, fields), setup_time=setup_time,
            restart_time=start_time - int(fields.get("restart", RESTART_SECONDS)),
            start_time=start_time,
            stop_time=last_power_on_time + int(fields.get("timeout", TIMEOUT_SECONDS[state]))))
        if state == "prepared" and steps[-1].restart_time <= setup_time:
            raise ValueError(f"step '{text}': setup must be longer than restart")
    return steps
