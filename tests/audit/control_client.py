"""A Python client of the monitors. Runs the workloads that its options name, and prints each result as JSON.

It stops at the end of standard input. The workload `observe` then reads the final state.
"""

import itertools
import json
import os
import random
import shutil
import subprocess
import sys
import threading
import time
import traceback
from collections.abc import Callable
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

import seqlink

DATA_KEYS = [f"data/{directory}/{index}" for directory in "ab" for index in range(3)]
LEASE_TTL_S = 2
LOCK_KEY = "lock/control"
DAEMON_NAME = "daemon.fencing"

options = json.loads(sys.argv[1])
config_path = options["config_path"]
stop_request = threading.Event()
output_lock = threading.Lock()
numbers = itertools.count()
Fields = dict[str, Any]


def write_event(name: str, **fields: Any) -> None:
    with output_lock:
        os.write(1, json.dumps({"event": name, "time_ns": time.monotonic_ns(), **fields}).encode() + b"\n")


def make_id() -> str:
    return f"{options['process_id']}.{next(numbers)}"


def record_call(name: str, call: Callable[[], Fields], **request: Any) -> Fields:
    """Records the request first, because the process may be killed during `call`."""
    request = {"id": make_id(), "start_ns": time.monotonic_ns()} | request
    write_event(f"{name}_request", **request)
    try:
        result = {"error": None} | call()
    except seqlink.Error as error:
        result = {"error": error.code, "message": str(error)}
        stop_request.wait(0.05)
    write_event(name, **request, **result)
    return result


def create_client(client_index: int = 0) -> seqlink.MonitorClient:
    return seqlink.MonitorClient(
        config_path, request_timeout=options["request_timeout_s"], client_index=client_index
    )


def encode_entry(entry: seqlink.KeyValue | None) -> list[Any] | None:
    return [entry.version, entry.value.decode()] if entry else None


def read_prefix(client: seqlink.MonitorClient, prefix: str) -> Fields:
    page = client.list_keys(prefix, limit=10_000)
    entries = list(page.entries)
    while page.has_more:
        page = client.list_keys(prefix, start_after=entries[-1].key, limit=10_000)
        entries += page.entries
    return {"index": page.index, "entries": {entry.key.decode(): encode_entry(entry) for entry in entries}}


def encode_map(cluster_map: seqlink.ClusterMap | seqlink.MapChange) -> Fields:
    return {
        "epoch": cluster_map.epoch,
        "values": {item.key: item.value and [item.epoch, item.value.decode()] for item in cluster_map.values},
        "blocklist": {
            entry.client_id: entry.epoch if entry.duration else None for entry in cluster_map.blocklist
        },
        "daemons": {
            daemon.name: [daemon.state, daemon.incarnation, daemon.unresponsive_cause, daemon.is_available]
            for daemon in cluster_map.daemons
        },
    }


def read_events(client: seqlink.MonitorClient) -> Fields:
    events = client.list_events().events
    return {"events": [[e.number, e.kind, e.subjects, e.change, e.actor, e.map_epoch] for e in events]}


def run_transaction(client: seqlink.MonitorClient, known_entries: Fields) -> None:
    """Each transaction also puts `done/ID`, so the final store shows whether and when it has applied."""
    transaction_id = make_id()
    conditions: list[list[Any]] = []
    for key in random.sample(DATA_KEYS, random.choice([0, 0, 0, 1, 2])):
        version, value = known_entries.get(key) or (0, "")
        conditions.append(random.choice([["version", key, version], ["value", key, value]]))
    operations: list[list[Any]] = []
    for index in range(random.randint(1, 6)):
        kind = random.choices(["get", "put", "delete", "delete_prefix"], [4, 6, 1, 0.4])[0]
        key = random.choice(DATA_KEYS)
        value = [f"{transaction_id}.{index}"] if kind == "put" else []
        operations.append([kind, key[:-1] if kind == "delete_prefix" else key, *value])
    operations.append(["put", f"done/{transaction_id}", ""])
    types: dict[str, Any] = {
        "version": seqlink.KeyVersionEquals,
        "value": seqlink.KeyValueEquals,
        "get": seqlink.GetValue,
        "put": seqlink.PutValue,
        "delete": seqlink.DeleteKey,
        "delete_prefix": seqlink.DeletePrefix,
    }

    def commit() -> Fields:
        result = client.commit_transaction(
            [types[kind](*arguments) for kind, *arguments in operations],
            conditions=[types[kind](*arguments) for kind, *arguments in conditions],
        )
        return {
            "index": result.index,
            "failed_condition": result.failed_condition_index,
            "is_applied": result.is_applied,
            "gets": [encode_entry(entry) for entry in result.entries],
        }

    record_call("transaction", commit, id=transaction_id, conditions=conditions, operations=operations)


def run_transactions(client: seqlink.MonitorClient) -> None:
    while not stop_request.wait(0.02):
        snapshot = record_call("snapshot", lambda: read_prefix(client, "data/"))
        for _ in range(3):
            run_transaction(client, snapshot.get("entries", {}))


def follow_prefix(client: seqlink.MonitorClient, prefix: str) -> None:
    """Starts at a listed version, as a cache does, and lists again after `not_found`."""
    while not stop_request.wait(0.05):
        with suppress(seqlink.Error):
            version = client.list_keys(prefix).index
            watch, watch_id = client.watch_prefix(prefix, after_version=version), make_id()
            write_event("watch_start", id=watch_id, prefix=prefix, version=version)
            while not stop_request.is_set():
                with suppress(seqlink.UnavailableError):
                    if change := watch.wait_for_change(0.2):
                        value = None if change.value is None else change.value.decode()
                        row = [change.version, change.key.decode(), value, change.is_last_in_batch]
                        write_event("key_change", id=watch_id, change=row)
            write_event("watch_stop", id=watch_id, version=watch.version)


def run_leases(client: seqlink.MonitorClient) -> None:
    """Records the times until which the keys must exist, and then revokes the lease or lets it expire."""
    while not stop_request.wait(0.1):
        with suppress(seqlink.Error):
            lease = client.grant_lease(LEASE_TTL_S)
            keys = [f"lease/{lease.id}/{index}" for index in range(3)]
            client.commit_transaction([seqlink.PutValue(key, "x", lease_id=lease.id) for key in keys])
            for _ in range(random.randint(1, 15)):
                time.sleep(0.2)
                check_ns = time.monotonic_ns()
                if lease.is_valid:
                    write_event("lease_valid", lease_id=lease.id, until_ns=check_ns)
            if random.random() < 0.3:
                lease.revoke()
                continue
            lease.detach()
            start_ns = time.monotonic_ns()
            client.renew_lease(lease.id)
            write_event("lease_valid", lease_id=lease.id, until_ns=start_ns + LEASE_TTL_S * 10**9)


def call_daemon(client: seqlink.ClusterClient, min_map_epoch: int, timeout_s: float = 0.5) -> None:
    def call() -> Fields:
        client.receive(0)  # A new session opens only after the reset notice of the last.
        client.open_session(DAEMON_NAME).call(b"", min_map_epoch=min_map_epoch, timeout=timeout_s)
        return {}

    record_call("daemon_call", call, client_id=client.client_id, min_map_epoch=min_map_epoch)


def run_early_calls(_: seqlink.MonitorClient) -> None:
    """Names epochs that do not exist yet. Some appear within the daemon's timeout of 4 s."""
    with closing(seqlink.ClusterClient(config_path, client_index=2_000_000)) as client:
        while not stop_request.wait(0.5):
            call_daemon(client, client.get_map_epoch() + random.choice([0, 1, 3, 1000]), 6)


def use_lock(client: seqlink.MonitorClient, cluster: seqlink.ClusterClient, is_hanging: bool) -> None:
    """Takes over as docs/guides/fencing.md describes, and keeps writing if the lock is lost."""
    with client.acquire_lock(LOCK_KEY, ttl=LEASE_TTL_S, timeout=5) as lock:
        token = lock.fencing_token
        write_event("lock_token", token=token)
        conditions = [seqlink.KeyVersionEquals(LOCK_KEY, token)]
        result = client.commit_transaction([seqlink.GetValue("lock/holder")], conditions=conditions)
        if not result:
            return
        epoch = 0
        if (holder := result.entries[0]) and (target := holder.value.decode()) != client.client_id:
            write_event("fence_started", target=target)
            epoch = client.blocklist_client(target, 3600)
            version = client.put_value("lock/barrier", "").index
            write_event("client_fenced", target=target, epoch=epoch, version=version)
        client.commit_transaction([seqlink.PutValue("lock/holder", client.client_id)], conditions=conditions)
        for index in range(40 if is_hanging else 3):
            if is_hanging and index == 2:
                client.commit_transaction([seqlink.DeleteKey(LOCK_KEY)], conditions=conditions)
            call_daemon(cluster, epoch)
            result = client.commit_transaction([seqlink.PutValue("lock/data", "")], conditions=conditions)
            write_event("locked_write", token=token, version=result.index, is_applied=result.is_applied)
            version = client.put_value("lock/unconditional", "").index
            write_event("holder_write", client_id=client.client_id, version=version)


def run_locks(_: seqlink.MonitorClient) -> None:
    """Each turn has a new client ID, because the next holder fences it."""
    for client_index in itertools.count(1):
        if stop_request.wait(0.5):
            return
        cluster = seqlink.ClusterClient(config_path, client_index=client_index)
        with closing(cluster), create_client(client_index) as client:
            try:
                use_lock(client, cluster, random.random() < 0.5)
            except seqlink.Error as error:
                write_event(f"holder_{error.code}", client_id=client.client_id)
            for _call in range(4):
                time.sleep(0.2)
                call_daemon(cluster, 0)


def change_map(client: seqlink.MonitorClient) -> None:
    snapshot = record_call("map_read", lambda: encode_map(client.get_map()))
    if snapshot["error"]:
        return
    key, value = random.choice("xyz"), None if random.random() < 0.1 else make_id()
    value_epoch = (snapshot["values"].get(key) or [0])[0]
    conditions: Fields = random.choice(
        [{}, {"expected_map_epoch": snapshot["epoch"]}, {"expected_value_epoch": value_epoch}]
    )

    def set_value() -> Fields:
        result = client.set_map_value(key, value, **conditions)
        return {"epoch": result.epoch, "is_applied": result.is_applied}

    record_call("map_write", set_value, key=key, value=value, conditions=conditions)
    if random.random() < 0.1:
        target = f"client.absent@{random.getrandbits(64):016x}"
        record_call("short_fence", lambda: {"epoch": client.blocklist_client(target, 2)}, target=target)


def run_map_writes(client: seqlink.MonitorClient) -> None:
    while not stop_request.wait(random.uniform(0, 0.6)):
        change_map(client)


def follow_map(_: seqlink.MonitorClient) -> None:
    with seqlink.ClusterClient(config_path, client_index=1_000_000) as client:
        epoch = 0
        while not stop_request.is_set():
            with suppress(TimeoutError):
                client.wait_for_map(0.2, min_epoch=epoch + 1)
                snapshot = encode_map(client.get_map())
                write_event("followed_map", **snapshot)
                epoch = snapshot["epoch"]


def use_quota(client: seqlink.MonitorClient) -> None:
    key, value = f"quota/{random.randrange(20)}", make_id().ljust(random.randint(20, 400))
    if random.random() < 0.15:
        record_call("quota_delete", lambda: {"index": client.delete_key(key).index})
    else:
        record_call("quota_put", lambda: {"index": client.put_value(key, value).index}, value=value)
    record_call("quota_keys", lambda: read_prefix(client, "quota/"))


def run_quota(client: seqlink.MonitorClient) -> None:
    while not stop_request.wait(0.1):
        use_quota(client)
        with suppress(seqlink.Error):
            client.grant_lease(1).detach()
        with suppress(seqlink.Error):
            write_event("quota_leases", count=len(client.list_leases()))


def restore_backup(path: Path) -> Fields:
    """Starts a cluster of one monitor from the file, and reads it."""
    directory, programs = path.with_suffix(".cluster"), Path(options["binary_directory"])
    arguments = [
        "cluster",
        "init",
        "--restore",
        str(path),
        "--monitor",
        "127.5.0.1:7100",
        "-d",
        str(directory),
    ]
    subprocess.run([programs / "seqlink", *arguments], check=True, capture_output=True)
    command = [str(programs / "seqlink-monitor"), "run", "--config", f"{directory}/monitor.0/seqlink.toml"]
    with subprocess.Popen(command, stdout=sys.stderr) as monitor:
        try:
            with seqlink.MonitorClient(directory / "admin.0/seqlink.toml", request_timeout=20) as client:
                return {
                    "entries": read_prefix(client, "data/")["entries"],
                    "done": read_prefix(client, "done/")["entries"],
                    "values": encode_map(client.get_map())["values"],
                }
        finally:
            monitor.kill()
            monitor.wait()
            shutil.rmtree(directory)


def run_backups(client: seqlink.MonitorClient) -> None:
    path = Path(config_path).with_name("store.backup")
    while not stop_request.wait(3):
        start_ns = time.monotonic_ns()
        try:
            version = client.write_backup(path).version
        except seqlink.Error as error:
            write_event("backup_failed", message=str(error))
            continue
        write_event("backup", start_ns=start_ns, index=version, **restore_backup(path))


def read_history(client: seqlink.MonitorClient, epoch: int) -> int:
    for change in client.list_map_changes(epoch):
        write_event("map_epoch", **encode_map(change))
        epoch = change.epoch
    return epoch


def observe(client: seqlink.MonitorClient) -> None:
    epoch = 0
    for count in itertools.count():
        if stop_request.wait(0.1):
            break
        with suppress(seqlink.UnavailableError):
            epoch = read_history(client, epoch)
            if count % 30 == 0:
                write_event("event_list", **read_events(client))
    time.sleep(LEASE_TTL_S + 3)
    read_history(client, epoch)
    events = read_events(client)  # After the history, so the list covers each recorded epoch.
    write_event(
        "final_state",
        **events,
        **{name: read_prefix(client, f"{name}/")["entries"] for name in ("done", "data", "lease", "quota")},
        stored_bytes={usage.name: usage.stored_bytes for usage in client.list_quotas().usages},
    )


WORKLOADS: dict[str, Callable[[seqlink.MonitorClient], None]] = {
    "transactions": run_transactions,
    "data_watch": lambda client: follow_prefix(client, random.choice(["data/", "data/a/"])),
    "lease_watch": lambda client: follow_prefix(client, "lease/"),
    "lock_watch": lambda client: follow_prefix(client, LOCK_KEY),
    "early_calls": run_early_calls,
    "leases": run_leases,
    "locks": run_locks,
    "map_writes": run_map_writes,
    "map_follower": follow_map,
    "quota": run_quota,
    "backups": run_backups,
    "observe": observe,
}


def exit_on_exception(arguments: threading.ExceptHookArgs) -> None:
    traceback.print_exception(arguments.exc_value)
    os._exit(1)


def main() -> None:
    threading.excepthook = exit_on_exception
    random.seed(options["seed"])
    with create_client() as client:
        threads = [threading.Thread(target=WORKLOADS[name], args=[client]) for name in options["workloads"]]
        for thread in threads:
            thread.start()
        write_event("started")
        sys.stdin.read()
        write_event("stopping")
        stop_request.set()
        for thread in threads:
            thread.join()


if __name__ == "__main__":
    main()
