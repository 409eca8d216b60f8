"""A copy of a snapshot's memory is refused after a later write, also without libvirt's metadata and the hook's monitor."""

import copied_memory_snapshot_resumes


def run_check():
    return copied_memory_snapshot_resumes.run_check(has_evidence=False)
