"""A RecordedCluster whose first two hosts are beside the array, and whose other three are at a remote site."""

import itertools

from history_cluster import NO_PREFETCH_OPTIONS, RecordedCluster, get_array_slot
from history_network import BridgedNetwork

MAIN_HOSTS = range(2)
REMOTE_HOSTS = range(2, 5)


def list_daemons(hosts):
    return list(itertools.product(("node", "agent"), hosts))


class RemoteSiteCluster(RecordedCluster):
    def __init__(self, name, network=None):
        host_count = len(MAIN_HOSTS) + len(REMOTE_HOSTS)
        super().__init__(name, host_count, host_count, 15000, ["--no-preload"], NO_PREFETCH_OPTIONS,
                         network or BridgedNetwork())
        for host in REMOTE_HOSTS:
            self.run_command("host", "add", f"host{host}", "--site", "north")

    def set_link_cut(self, is_cut):
        """The link also carries the remote site's path to the array."""
        for senders, receivers in itertools.permutations([list_daemons(MAIN_HOSTS), list_daemons(REMOTE_HOSTS)]):
            if is_cut:
                self.network.drop_packets("link", senders, receivers)
            else:
                self.network.restore_packets("link", receivers)
        for daemon in list_daemons(REMOTE_HOSTS):
            self.array.set_fields(get_array_slot(*daemon), is_hung=int(is_cut))

    def list_block_reads(self):
        return [read for read in self.load_array_reads() if read.fingerprint and read.status == "ok"]
