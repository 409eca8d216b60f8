"""A saved guest does not start on a clean disk from a copy of its XML, also while its host's agent is stopped."""

import copied_xml_starts_saved_guest


def run_check():
    return copied_xml_starts_saved_guest.run_check(is_source_silent=True)
