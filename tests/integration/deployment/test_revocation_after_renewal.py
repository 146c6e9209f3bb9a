"""A revocation names a process's current certificate, while its connections are older than that."""

import subprocess

import pytest
import seqlink
from processes import BINARY_DIRECTORY, SEQLINK, wait_until
from test_deployment import init_cluster, run_json, start_monitors


def test_revoked_administrator_cannot_write(process_group, tmp_path, capfd):
    cluster = init_cluster(tmp_path / "cluster")
    start_monitors(process_group, cluster)
    run_json(cluster, "cluster", "issue", "admin.1")
    with seqlink.MonitorClient(cluster / "admin.1/seqlink.toml", request_timeout=30) as client:
        client.put_value("key", "before")
        run_json(cluster, "cluster", "renew", "admin.1")
        wait_until(lambda: "reloaded the credentials" in capfd.readouterr().err)
        client.put_value("key", "renewed")
        certificate_path = cluster / "admin.1/credentials/admin.1.crt"
        run_json(cluster, "auth", "revoke-certificate", certificate_path, "--timeout=100")
        with pytest.raises(seqlink.Error):
            client.put_value("key", "revoked")
    assert run_json(cluster, "kv", "get", "key", "--timeout=100")["value"] == "renewed"


def test_file_with_the_old_and_the_new_certificate_is_refused(process_group, tmp_path):
    cluster = init_cluster(tmp_path / "cluster")
    start_monitors(process_group, cluster)
    run_json(cluster, "cluster", "issue", "admin.1")
    credentials = cluster / "admin.1/credentials"
    old_certificate = (credentials / "admin.1.crt").read_text()
    run_json(cluster, "cluster", "renew", "admin.1")
    path = tmp_path / "leaked.crt"
    path.write_text(old_certificate + (credentials / "admin.1.crt").read_text())
    result = subprocess.run(
        [SEQLINK, "auth", "revoke-certificate", path, "-d", cluster, "--timeout=100"],
        capture_output=True,
        text=True,
    )
    assert result.returncode == 2
    assert 'certificate 2 of the file, that of "admin.1"' in result.stderr
    assert run_json(cluster, "auth", "list", "--timeout=100")["revoked_certificates"] == []

    path.write_text(old_certificate + (credentials / "ca.crt").read_text())
    assert run_json(cluster, "auth", "revoke-certificate", path, "--timeout=100")["name"] == "admin.1"


def test_revoked_leader_is_replaced(process_group, tmp_path):
    cluster = init_cluster(tmp_path / "cluster", monitor_count=3)
    monitors = start_monitors(process_group, cluster)
    leader_name = run_json(cluster, "status", "--wait=100")["leader"]
    leader = monitors[int(leader_name.split(".")[1])]
    run_json(cluster, "cluster", "renew", leader_name)
    wait_until(lambda: "reloaded the credentials" in leader.read_errors())
    certificate_path = cluster / leader_name / f"credentials/{leader_name}.crt"
    # The command may lose its answer together with the leader.
    process_group.start_program(
        SEQLINK, "auth", "revoke-certificate", certificate_path, "-d", cluster, "--timeout=100"
    )
    others = [monitor for monitor in monitors if monitor is not leader]
    wait_until(lambda: any(f"{leader_name} is revoked" in monitor.read_errors() for monitor in others))
    run_json(cluster, "kv", "put", "key", "value", "--timeout=100")


def test_revoked_daemon_loses_its_peer(process_group, tmp_path):
    cluster = init_cluster(tmp_path / "cluster", daemon_count=2)
    start_monitors(process_group, cluster)

    def start_daemon(index, *replica_names):
        config_path = cluster / f"daemon.{index}/seqlink.toml"
        return process_group.start_program(BINARY_DIRECTORY / "replicated_log", config_path, *replica_names)

    replica, primary = start_daemon(1), start_daemon(0, "daemon.1")
    primary.write_input(b"first\n")
    replica.wait_for_output_size(6)
    run_json(cluster, "cluster", "renew", "daemon.0")
    wait_until(lambda: "reloaded the credentials" in primary.read_errors())
    certificate_path = cluster / "daemon.0/credentials/daemon.0.crt"
    run_json(cluster, "auth", "revoke-certificate", certificate_path, "--timeout=100")
    wait_until(lambda: "daemon.0 is revoked" in replica.read_errors())
