"""A revocation names a process's current certificate, while its connections are older than that."""

import os
import re
import shutil
import ssl
import subprocess
import textwrap
import tomllib

import pytest
import seqlink
from known_issues import check_promise, proven_limit
from processes import BINARY_DIRECTORY, SEQLINK, SOURCE_DIRECTORY, run_program, wait_until
from test_deployment import SEQLINK_MONITOR, init_cluster, read_usage_error, run_json, start_monitors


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


@pytest.mark.parametrize("form", ["authority_flag", "missing_newline", "indented", "der"])
def test_second_certificate_is_refused_in_any_form(tmp_path, form):
    cluster = init_cluster(tmp_path / "cluster", daemon_count=2)
    first, second = (path.read_text() for path in cluster.glob("daemon.*/credentials/daemon.*.crt"))
    authority_path = cluster / "authority/ca.crt"
    if form == "authority_flag":
        second = run_program(
            *("openssl", "req", "-x509", "-key", cluster / "daemon.1/credentials/daemon.1.key"),
            *("-subj", "/CN=daemon.1", "-config", os.devnull, "-addext", "basicConstraints=CA:TRUE"),
            *("-CA", authority_path, "-CAkey", authority_path.with_suffix(".key")),
        )
    elif form == "missing_newline":
        first += authority_path.read_text().strip()
    elif form == "indented":
        second = textwrap.indent(second, "  ")
    path = tmp_path / "leaked.crt"
    path.write_bytes(
        first.encode() + (ssl.PEM_cert_to_DER_cert(second) if form == "der" else second.encode())
    )
    assert "of the file" in read_usage_error(cluster, "auth", "revoke-certificate", path)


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


# A copy of the directory from before the revocation stands for a monitor on another machine.
@pytest.mark.parametrize("directory_name", ["cluster", pytest.param("earlier_copy", marks=proven_limit)])
def test_monitor_that_missed_a_revocation_refuses_the_certificate(process_group, tmp_path, directory_name):
    cluster = init_cluster(tmp_path / "cluster", monitor_count=3)
    monitors = start_monitors(process_group, cluster)
    run_json(cluster, "status", "--wait=100")
    run_json(cluster, "cluster", "issue", "admin.1")
    monitors[2].kill_process()
    for name in ("monitor.2", "admin.1"):
        shutil.copytree(cluster / name, tmp_path / "earlier_copy" / name)
    certificate_path = cluster / "admin.1/credentials/admin.1.crt"
    run_json(cluster, "auth", "revoke-certificate", certificate_path, "--timeout=100")
    for monitor in monitors:
        monitor.kill_process()
    directory = tmp_path / directory_name
    process_group.start_program(SEQLINK_MONITOR, "run", "--config", directory / "monitor.2/seqlink.toml")
    command = [SEQLINK, "status", "--json", "--timeout=1", "--config", directory / "admin.1/seqlink.toml"]

    def is_refused():
        output = subprocess.run(command, capture_output=True, text=True).stdout
        check_promise('"applied_index"' not in output, f"monitor.2 has answered: {output}")
        return "revoked" in output

    wait_until(is_refused)


def run_revocation_runbook(cluster, page_name):
    page = (SOURCE_DIRECTORY / "docs/operating" / page_name).read_text()
    command = re.findall(r"^.*seqlink auth revoke-certificate[^&\n]*", page, re.MULTILINE)[-1]
    environment = {"PATH": f"{BINARY_DIRECTORY}:{os.environ['PATH']}", "SEQLINK_DIRECTORY": str(cluster)}
    run_program("env", "--chdir", cluster, "sh", "-c", f"{command} --timeout=100", environment=environment)


def test_runbook_revokes_a_daemons_certificate_from_before_its_renewals(process_group, tmp_path):
    cluster = init_cluster(tmp_path / "cluster")
    start_monitors(process_group, cluster)
    run_json(cluster, "cluster", "issue", "daemon.7")
    shutil.copytree(cluster / "daemon.7", tmp_path / "deployed")
    for _ in range(2):
        run_json(cluster, "cluster", "renew", "daemon.7")
    options = ["--config", tmp_path / "deployed/seqlink.toml", "--timeout=100"]
    command = [SEQLINK, "kv", "put", "daemon.7/key", "value", *options]
    run_program(*command)
    run_revocation_runbook(cluster, "renewing-certificates.md")
    assert "revoked" in subprocess.run(command, capture_output=True, text=True).stderr


def test_runbook_revokes_every_certificate_of_a_removed_monitor(process_group, tmp_path):
    cluster = init_cluster(tmp_path / "cluster")
    start_monitors(process_group, cluster)
    address = tomllib.loads((cluster / "admin.0/seqlink.toml").read_text())["monitors"][0]["address"]
    run_json(cluster, "cluster", "issue", "monitor.2", f"--address={address.split(':')[0]}:7199")
    run_json(cluster, "cluster", "renew", "monitor.2")
    for step in ("prepare", "activate"):
        run_json(cluster, "auth", "replace-authority", step)
    wait_until(lambda: subprocess.run([SEQLINK, "auth", "list", "-d", cluster]).returncode == 0)
    run_revocation_runbook(cluster, "replacing-a-monitor.md")
    revocations = run_json(cluster, "auth", "list", "--timeout=100")["revoked_certificates"]
    assert [revocation["name"] for revocation in revocations] == ["monitor.2"] * 3


@pytest.mark.parametrize("is_missing", [False, True])
def test_renewal_replaces_a_damaged_certificate(tmp_path, is_missing):
    path = init_cluster(tmp_path) / "admin.0/credentials/admin.0.crt"
    path.write_text("damaged")
    if is_missing:
        path.unlink()
    run_json(tmp_path, "cluster", "renew")
    assert "BEGIN CERTIFICATE" in path.read_text()
