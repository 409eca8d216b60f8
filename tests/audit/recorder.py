"""Runs the desktops of one host, and records what they send and receive. It checks nothing."""

from .content import get_random_pool
from .desktop import Desktop, RecorderOptions
from .domain_desktop import DomainDesktop
from .file_reader import FileReader
from .lab_desktop import LAB_LABEL, LabDesktop
from .probe_desktop import PROBE_INTERVALS, ProbeDesktop


def run_recorder(options: RecorderOptions) -> None:
    """Run and record the desktops of one host until --end-time, a Unix time."""
    get_random_pool()  # Generated before the forks, so that all processes share it.
    desktops = [Desktop(options, index) for index in range(options.desktop_count)]
    if options.stress_writes and not options.is_upgrade:
        desktops.append(Desktop(options, len(desktops), is_volatile=True))
    if not options.resume_boots:
        for desktop in desktops:
            desktop.record_event("power_off")
    desktops.append(LabDesktop(options, len(desktops)))
    # The agent of release 0.2 forgets an announced start when it restarts.
    for label in () if options.is_upgrade else (LAB_LABEL, "office"):
        desktops.append(DomainDesktop(options, len(desktops), label))
    for selection in PROBE_INTERVALS if options.probe_boots else ():
        desktops.append(ProbeDesktop(options, len(desktops), selection))
    if options.image_files:
        desktops.append(FileReader(options, len(desktops)))
    print("recorder_ready", flush=True)
    for process in [desktop.start_process(desktop.run_boots) for desktop in desktops]:
        process.join()
