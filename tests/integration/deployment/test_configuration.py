"""Errors in configuration files, reloads, and certificates from an operator's own authority."""

import shutil
import subprocess
import time
import urllib.request

import pytest
from processes import BINARY_DIRECTORY, SEQLINK, find_free_address, run_program, wait_until
from test_deployment import SEQLINK_MONITOR, init_cluster, run_json, start_monitors

COMMANDS = {
    "daemon.0": [BINARY_DIRECTORY / "seqlink-load"],
    "monitor.0": [SEQLINK_MONITOR, "run"],
    "admin.0": [SEQLINK, "status", "--timeout=0.1"],
}


def append_text(path, text):
    path.write_text(path.read_text() + text)


def replace_authority(cluster, subject, days, string_mask="utf8only"):
    config_path = cluster / "request.cnf"
    config_path.write_text(f"[req]\nstring_mask = {string_mask}\ndistinguished_name = name\n[name]\n")
    run_program(
        *(
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "ec",
            "-pkeyopt",
            "ec_paramgen_curve:P-256",
            "-nodes",
            "-utf8",
        ),
        *("-config", config_path, "-subj", subject, "-days", str(days)),
        *("-addext", "basicConstraints=critical,CA:TRUE"),
        *("-keyout", cluster / "authority/ca.key", "-out", cluster / "authority/ca.crt"),
    )
    run_json(cluster, "cluster", "renew")


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("daemon.0", '[daemon.labels]\nhall = "a"\nroom = "Zürich"'),
        ("daemon.0", '[daemon]\nlabels = { rack = "" }'),
        ("daemon.0", '[daemon]\nclient_address = "0.0.0.0:7300"'),
        ("daemon.0", "[messenger]\nconnection_timeout_s = 9"),
        ("daemon.0", "[messenger]\ninbox_limit_mib = 64\nchannel_max_message_mib = [64]"),
        ("monitor.0", "[messenger]\nmax_message_mib = 4096"),
        ("monitor.0", "[messenger]\nmax_message_mib = 8"),
        ("monitor.0", "[messenger]\nsend_queue_limit_mib = 512\ninbox_limit_mib = 128"),
        ("monitor.0", "[monitor]\nretained_log_mib = 8192"),
        ("admin.0", "[admin]\nrequest_timeout_s = 60"),
    ],
)
def test_invalid_value_names_its_line(tmp_path, name, text):
    path = init_cluster(tmp_path / "cluster", daemon_count=1) / name / "seqlink.toml"
    append_text(path, text + "\n")
    result = subprocess.run([*COMMANDS[name], "--config", path], capture_output=True, text=True, timeout=120)
    assert result.returncode != 0
    assert f"seqlink.toml:{len(path.read_text().splitlines())}:" in result.stderr


@pytest.mark.parametrize("limit", [4096, 6399, 6400])
def test_monitor_warns_of_a_descriptor_limit_below_its_daemons_share(process_group, tmp_path, limit):
    cluster = init_cluster(tmp_path / "cluster")
    monitor = process_group.start_program(
        "prlimit", f"--nofile={limit}", *COMMANDS["monitor.0"], "--config", cluster / "monitor.0/seqlink.toml"
    )
    run_json(cluster, "kv", "list", "--timeout=100")
    monitor.child.terminate()
    monitor.assert_exit_status(0)
    assert (f"is {limit}, and 2400 connections need 6400" in monitor.read_errors()) == (limit < 6400)


def test_invalid_edit_does_not_block_a_renewal(process_group, tmp_path):
    cluster = init_cluster(tmp_path / "cluster")
    [monitor] = start_monitors(process_group, cluster)
    append_text(cluster / "monitor.0/seqlink.toml", "\n[messenger]\nmisspelled = 1\n")
    wait_until(lambda: "was not reloaded" in monitor.read_errors())
    run_json(cluster, "cluster", "renew")
    wait_until(lambda: "reloaded the credentials" in monitor.read_errors())


def reissue_certificate(cluster, name, start_time, end_time):
    """Replaces the certificate by one for the same key. The times are seconds since the epoch."""
    directory = cluster / "authority"
    (directory / "index").write_text("")
    (directory / "ca.cnf").write_text(
        f"[signer]\ndatabase = {directory}/index\nrand_serial = yes\npolicy = policy\n"
        "[policy]\ncommonName = supplied\n"
    )
    stem = cluster / name / "credentials" / name
    request_path = directory / "request.pem"
    run_program("openssl", "req", "-new", "-key", f"{stem}.key", "-subj", f"/CN={name}", "-out", request_path)
    start, end = (time.strftime("%y%m%d%H%M%SZ", time.gmtime(value)) for value in (start_time, end_time))
    run_program(
        *("openssl", "ca", "-batch", "-notext", "-md", "sha256", "-in", request_path),
        *("-config", directory / "ca.cnf", "-name", "signer", "-outdir", directory),
        *("-cert", directory / "ca.crt", "-keyfile", directory / "ca.key"),
        *("-startdate", start, "-enddate", end, "-out", directory / "issued.crt"),
    )
    (directory / "issued.crt").rename(f"{stem}.crt")


@pytest.mark.parametrize("start_offset_days", [-2, 1])
def test_reload_keeps_a_valid_certificate_instead_of_one_outside_its_validity(
    process_group, tmp_path, start_offset_days
):
    cluster = init_cluster(tmp_path / "cluster")
    [monitor] = start_monitors(process_group, cluster)
    start_time = time.time() + start_offset_days * 86400
    reissue_certificate(cluster, "monitor.0", start_time, start_time + 86400)
    wait_until(lambda: "reloaded" in monitor.read_errors())
    run_json(cluster, "kv", "put", "key", "value", "--timeout=100")
    assert "was not reloaded: its chain is valid only from" in monitor.read_errors()
    run_json(cluster, "cluster", "renew", "monitor.0")
    wait_until(lambda: "reloaded the credentials" in monitor.read_errors())
    assert monitor.read_errors().count("its chain is valid only from") == 1


def test_certificate_is_reloaded_when_its_validity_starts(process_group, tmp_path):
    cluster = init_cluster(tmp_path / "cluster")
    [monitor] = start_monitors(process_group, cluster)
    start_time = int(time.time()) + 4
    reissue_certificate(cluster, "monitor.0", start_time, start_time + 86400)
    wait_until(lambda: "reloaded the credentials" in monitor.read_errors())
    assert time.time() >= start_time
    run_json(cluster, "kv", "put", "key", "value", "--timeout=100")


def test_expiry_warning_follows_the_issuing_authority(process_group, tmp_path):
    cluster = init_cluster(tmp_path / "cluster")
    replace_authority(cluster, "/CN=authority", days=10)
    run_json(cluster, "auth", "replace-authority", "prepare")
    [monitor] = start_monitors(process_group, cluster)
    wait_until(lambda: "renew them" in monitor.read_errors())


def test_metrics_have_an_authority_name_in_utf8(process_group, tmp_path):
    address = find_free_address()
    cluster = init_cluster(tmp_path / "cluster")
    config_path = cluster / "monitor.0/seqlink.toml"
    config_path.write_text(f'metrics_address = "{address}"\n' + config_path.read_text())
    replace_authority(cluster, "/CN=Zürich Storage CA", days=3650, string_mask="default")
    start_monitors(process_group, cluster)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{address}/metrics") as response:
        assert 'name="Zürich Storage CA"' in response.read().decode()


@pytest.mark.parametrize("interruption", ["marker_removed", "partly_removed", "complete"])
def test_interrupted_finish_can_be_repeated(tmp_path, interruption):
    cluster = init_cluster(tmp_path / "cluster")
    authority_directory = cluster / "authority"
    for step in ("prepare", "activate"):
        run_json(cluster, "auth", "replace-authority", step)
    saved_directory = shutil.copytree(authority_directory / "next", tmp_path / "next")
    run_json(cluster, "auth", "replace-authority", "finish")
    key = (authority_directory / "ca.key").read_text()
    if interruption == "marker_removed":  # As release 0.3.0 can leave it.
        (saved_directory / "activated").unlink()
        (authority_directory / "finished").unlink(missing_ok=True)
        saved_directory.rename(authority_directory / "next")
    elif interruption == "partly_removed":
        (saved_directory / "ca.crt").unlink()
        saved_directory.rename(authority_directory / "next")

    run_json(cluster, "auth", "replace-authority", "finish")
    assert list(authority_directory.rglob("*.key")) == [authority_directory / "ca.key"]
    run_json(cluster, "auth", "replace-authority", "prepare")
    assert (authority_directory / "next/ca.key").read_text() != key


def test_invalid_edit_does_not_block_a_learner_after_a_renewal(process_group, tmp_path):
    cluster = init_cluster(tmp_path / "cluster")
    [monitor] = start_monitors(process_group, cluster)
    append_text(cluster / "monitor.0/seqlink.toml", "\n[messenger]\nmisspelled = 1\n")
    old_certificate = shutil.copy(cluster / "monitor.0/credentials/monitor.0.crt", tmp_path)
    run_json(cluster, "cluster", "renew")
    wait_until(lambda: "reloaded the credentials" in monitor.read_errors())
    run_json(cluster, "auth", "revoke-certificate", old_certificate, "--timeout=100")
    address = find_free_address()
    run_json(cluster, "cluster", "issue", "monitor.1", "--address", address)
    process_group.start_program(SEQLINK_MONITOR, "run", "--config", cluster / "monitor.1/seqlink.toml")
    run_json(cluster, "monitor", "add", "monitor.1", address, "--wait=60", "--timeout=60")
