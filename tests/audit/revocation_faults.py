"""Revokes grants and certificates, and runs processes that still hold them."""

import shutil
import time

from daemon_faults import run_command
from deployment import Deployment, Node

# The time in which every daemon must learn of a revocation.
REVOCATION_DELAY_S = 3


def revoke_access(deployment: Deployment, kind: str, client: Node) -> None:
    certificate_path = deployment.directory / "cluster" / client.name / "credentials" / f"{client.name}.crt"
    arguments = (
        ["revoke", client.name, "key/"]
        if kind == "grant_removal"
        else ["revoke-certificate", str(certificate_path)]
    )
    with deployment.record_fault(kind, [client]) as fault:
        deployment.run_seqlink("auth", *arguments, "--timeout", 60)
        fault.is_verified = client.process.is_running()


def run_revoked_daemon(deployment: Deployment, daemon: Node, is_cluster_member: bool) -> None:
    """Renews and revokes a daemon's certificate, and runs a second process with the old one.

    The history omits that process, so any delivery or reset that it causes is a violation.
    """
    directory = deployment.directory / "cluster" / daemon.name / "credentials"
    old_directory = shutil.copytree(directory, deployment.make_path(daemon, "credentials"))
    node = Node(
        daemon.name, daemon.program, daemon.ip_address, data_directory=deployment.make_path(daemon, "data")
    )
    node.settings = daemon.settings | {"credentials_directory": str(old_directory)}
    node.options = daemon.options | {"is_cluster_member": is_cluster_member}
    with (
        deployment.reserve_nodes(deployment.monitors, len(deployment.monitors)),
        deployment.record_fault("certificate_renewal", [daemon]) as fault,
    ):
        deployment.run_seqlink("cluster", "renew", daemon.name)
        run_command(deployment, daemon, "reload_credentials")
        deployment.run_seqlink(
            "auth", "revoke-certificate", old_directory / f"{daemon.name}.crt", "--timeout", 60
        )
        time.sleep(REVOCATION_DELAY_S)
        deployment.start_node(node)
        del deployment.history.processes[node.process.history.process_id]
        for peer in [] if is_cluster_member else deployment.daemons:
            if peer is not daemon and (sample := peer.process.find_last_event("sample")):
                run_command(
                    deployment, node, "update_peer", peer=peer.name, ip=peer.ip_address, port=sample["port"]
                )
        time.sleep(4)
        if node.process.find_last_event("joined"):
            deployment.history.failures.append(f"{daemon.name} joined with a revoked certificate")
        fault.is_verified = bool(node.process.find_last_event("sample")) and node.process.kill()
