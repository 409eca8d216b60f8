"""A saved guest does not start on a clean disk after an offline migration, also without its agent and monitor."""

import offline_migration_without_source_agent


def run_check():
    return offline_migration_without_source_agent.run_check(has_monitor=False)
