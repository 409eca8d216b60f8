"""Like restore_forgets_seen_data_directory, but the restore also loses the record that added the host again."""

from restore_forgets_seen_data_directory import check_prune_after_restore


def run_check():
    return check_prune_after_restore(is_addition_in_backup=False)
