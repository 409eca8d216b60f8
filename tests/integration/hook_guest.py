"""A domain whose hook calls the test makes itself, without a libvirt daemon."""

import uuid

from local_cluster import connect_nbd


class HookGuest:
    def __init__(self, cluster, desktop_id, xml=None):
        self._cluster = cluster
        self._id = desktop_id
        self._agent = cluster.agents[0]
        domain_uuid = uuid.uuid5(uuid.NAMESPACE_DNS, desktop_id)
        self.xml = xml or cluster.run_desktop_command(
            "config", desktop_id, "--domain", "-",
            input_text=f"<domain><uuid>{domain_uuid}</uuid></domain>").stdout

    @property
    def uri(self):
        return f"nbd+unix:///{self._id}?socket={self._agent.run_directory}/{self._id}.sock"

    def move_to_host(self, agent):
        """Real hosts have equal run directories, so their XML would not change."""
        self.xml = self.xml.replace(str(self._agent.run_directory), str(agent.run_directory))
        self._agent = agent

    def run_steps(self, steps, **options):
        """A step is "open", "write", or an operation with an optional ":" and shutoff reason."""
        result = None
        for step in steps.split():
            operation, _, reason = step.partition(":")
            if operation in ["open", "write"]:
                with connect_nbd(self.uri) as disk:
                    if operation == "write":
                        disk.pwrite(b"written", 0)
            else:
                result = self._cluster.run_command(
                    "hook", "libvirt", self._id, operation, "begin", reason or "-",
                    "--run-directory", self._agent.run_directory,
                    "--data-directory", self._agent.data_directory,
                    input_text=self.xml, **options)
        return result

    def has_write(self):
        with connect_nbd(self.uri) as disk:
            return disk.pread(7, 0) == b"written"
