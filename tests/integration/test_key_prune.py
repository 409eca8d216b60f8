"""`key prune` asks every daemon that still takes part in the cluster."""


def test_prune_waits_for_a_running_agent_that_has_yet_to_confirm_its_removal(cluster):
    [agent] = cluster.register_host(roles=["agent"])
    agent_key_path = cluster.directory / "agent.key"
    agent_key_path.write_bytes(cluster.key_file.read_bytes())
    agent.environment["BOOTCACHE_KEY_FILE"] = str(agent_key_path)
    cluster.run_command("host", "remove", agent.name)
    agent.start()
    cluster.run_command("key", "rotate")
    result = cluster.run_command("key", "prune", expected_code=1)
    assert f"not confirmed by {agent.name} agent" in result.stderr

    agent.stop()
    cluster.run_command("key", "prune")
