"""Times the Python module, `seqlink pipe` and the operator's commands on loopback, with encryption.

Usage: PYTHONPATH=build/release/python /usr/bin/python3 benchmarks/interfaces/measure_interfaces.py
Prints the median and range of each case, over RUN_COUNT (5) runs.
"""

import argparse
import multiprocessing
import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path

import seqlink

SEQLINK = os.environ.get("SEQLINK_PROGRAM", str(Path(__file__).parents[2] / "build/release/bin/seqlink"))
RUN_COUNT = int(os.environ.get("RUN_COUNT", "5"))
LISTED_KEY_COUNT = 100_000


def run_server(directory: Path, connection: Connection) -> None:
    """Echoes the messages of channel 1, and counts payload bytes until the session ends."""
    credentials = seqlink.Credentials.load(directory, "server")
    with seqlink.Messenger(
        "server", credentials, data_directory=directory / "data", listen_address="127.0.0.1:0"
    ) as server:
        connection.send(server.listen_address)
        byte_count = 0
        while True:
            for event in server.receive_batch():
                if isinstance(event, seqlink.ResetNotice):
                    connection.send(byte_count)
                    return
                assert isinstance(event, seqlink.Delivery)
                payload = event.payload
                byte_count += len(payload)
                if event.channel == 1:
                    event.reply(payload)


def time_python(
    directory: Path, payload_bytes: int, message_count: int, is_round_trip: bool = False
) -> float:
    connection, child_connection = multiprocessing.Pipe()
    server = multiprocessing.get_context("spawn").Process(
        target=run_server, args=(directory, child_connection)
    )
    server.start()
    credentials = seqlink.Credentials.load(directory, "client")
    with seqlink.Messenger("client", credentials, peer_addresses={"server": connection.recv()}) as client:
        session = client.open_session("server")
        session.send(b"")
        session.flush()
        payload = bytes(payload_bytes)
        start_time = time.perf_counter()
        if is_round_trip:
            for _ in range(message_count):
                session.send(payload, channel=1)
                client.receive()
        else:
            for _ in range(message_count):
                session.send(payload)
        session.flush()
        elapsed_seconds = time.perf_counter() - start_time
    assert connection.recv() == payload_bytes * message_count
    server.join()
    return elapsed_seconds


def time_pipe(directory: Path, byte_count: int) -> float:
    """Times the sender's whole process. The input is in the page cache, and the output is discarded."""
    with (
        subprocess.Popen(
            [SEQLINK, "pipe", "receive", "127.0.0.1:0", "--name=server", f"--credentials={directory}"]
            + ["--from=client", f"--data-directory={directory}/data"],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            text=True,
        ) as receiver,
        tempfile.TemporaryFile(dir=directory) as input_file,
    ):
        input_file.write(bytes(byte_count))
        input_file.seek(0)
        assert receiver.stderr is not None
        address = receiver.stderr.readline().split()[-1]
        start_time = time.perf_counter()
        subprocess.run(
            [SEQLINK, "pipe", "send", "server", address, "--name=client", f"--credentials={directory}"],
            stdin=input_file,
            check=True,
        )
        elapsed_seconds = time.perf_counter() - start_time
    assert receiver.returncode == 0
    return elapsed_seconds


def run_command(directory: Path, *arguments: str) -> tuple[float, float]:
    """Returns the milliseconds and the peak resident MiB of a command on the cluster in `directory`."""
    start_time = time.perf_counter()
    # GNU time measures the memory, because a child of this process would inherit its peak.
    result = subprocess.run(
        ["/usr/bin/time", "--format=%M", SEQLINK, *arguments, f"--directory={directory}"],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
        check=True,
    )
    return (time.perf_counter() - start_time) * 1e3, int(result.stderr.split()[-1]) / 1024


def time_calls(call: Callable[[int], object], call_count: int, thread_count: int = 1) -> float:
    """Returns the seconds that call(0) to call(call_count - 1) take."""

    def run_calls(first_index: int) -> None:
        for index in range(first_index, call_count, thread_count):
            call(index)

    start_time = time.perf_counter()
    with ThreadPoolExecutor(thread_count) as executor:
        list(executor.map(run_calls, range(thread_count)))
    return time.perf_counter() - start_time


def print_values(name: str, unit: str, values: Sequence[float]) -> None:
    median = statistics.median(values)
    value_range = f" ({min(values):,.0f} to {max(values):,.0f})" if len(values) > 1 else ""
    print(f"{name:40} {median:10,.0f} {unit}{value_range}", flush=True)


def print_case(name: str, unit: str, measure_value: Callable[[], float]) -> None:
    print_values(name, unit, [measure_value() for _ in range(RUN_COUNT)])


def measure_sessions(directory: Path) -> None:
    time_messages = partial(time_python, directory)
    print_case("Python, 64 B", "messages/s", lambda: 300_000 / time_messages(64, 300_000))
    print_case("Python, 4 KiB", "messages/s", lambda: 100_000 / time_messages(4096, 100_000))
    print_case("Python, 1 MiB", "MiB/s", lambda: 1000 / time_messages(1 << 20, 1000))
    print_case("Python, 64 MiB", "MiB/s", lambda: 1024 / time_messages(64 << 20, 16))
    print_case(
        "Python, 64 B round trip", "us", lambda: time_messages(64, 10_000, is_round_trip=True) * 1e6 / 10_000
    )


def measure_pipe(directory: Path) -> None:
    print_case("pipe, 1 B", "ms", lambda: time_pipe(directory, 1) * 1e3)
    print_case("pipe, 512 MiB", "MiB/s", lambda: 512 / time_pipe(directory, 512 << 20))


def measure_running_cluster(directory: Path) -> None:
    def print_command(name: str, *arguments: str) -> None:
        durations, sizes = zip(*(run_command(directory, *arguments) for _ in range(RUN_COUNT)), strict=True)
        print_values(name, f"ms in {max(sizes):.0f} MiB", durations)

    with seqlink.MonitorClient(directory / "admin.0/seqlink.toml") as client:

        def put_value(index: int) -> None:
            client.put_value(f"list/{index}", "v" * 1024)

        put_rate = LISTED_KEY_COUNT / time_calls(put_value, LISTED_KEY_COUNT, thread_count=64)
        print_values("Python put_value, 1 KiB, 64 threads", "calls/s", [put_rate])
        print_case("Python put_value, 1 KiB", "us", lambda: time_calls(put_value, 200) * 1e6 / 200)
        print_case(
            "Python get_value, 1 KiB",
            "us",
            lambda: time_calls(lambda index: client.get_value(f"list/{index}"), 1000) * 1e6 / 1000,
        )

        page = client.list_keys("list/")
        print_case(
            "Python page.entries[i], 1,000 entries",
            "ns",
            lambda: time_calls(lambda index: page.entries[index % 1000], 2000) * 1e9 / 2000,
        )

    value_path = directory / "value"
    value_path.write_bytes(os.urandom(16 << 20))
    print_command("status", "status")
    print_command("sessions", "sessions", "daemon.0")
    print_command("kv put, 1 B", "kv", "put", "small", "v")
    print_command("kv get, 1 B", "kv", "get", "small")
    print_command("kv put, 16 MiB", "kv", "put", "large", f"--file={value_path}")
    print_command("kv get, 16 MiB", "kv", "get", "large")
    print_command("kv get --json, 16 MiB", "kv", "get", "large", "--json")
    print_command(f"kv list, {LISTED_KEY_COUNT:,} x 1 KiB", "kv", "list", "list/")
    print_command(f"kv list --json, {LISTED_KEY_COUNT:,} x 1 KiB", "kv", "list", "list/", "--json")


def measure_init(directory: Path) -> None:
    print_case(
        "cluster init, 2,400 daemons",
        "ms",
        lambda: run_command(Path(tempfile.mkdtemp(dir=directory)), "cluster", "init", "--daemons=2400")[0],
    )


def measure_cluster(directory: Path) -> None:
    print_values("cluster up, 8 daemons", "ms", [run_command(directory / "cluster", "cluster", "up")[0]])
    try:
        measure_running_cluster(directory / "cluster")
    finally:
        print_values("cluster down", "ms", [run_command(directory / "cluster", "cluster", "down")[0]])


def main() -> None:
    groups = {
        "sessions": measure_sessions,
        "pipe": measure_pipe,
        "init": measure_init,
        "cluster": measure_cluster,
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--group", choices=groups, action="append", help="default: all")
    group_names = parser.parse_args().group or groups
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run(
            [SEQLINK, "credentials", directory, "server", "client"], check=True, capture_output=True
        )
        for name in group_names:
            groups[name](Path(directory))


if __name__ == "__main__":
    main()
