"""Times the Python module and `seqlink pipe` between two processes on loopback, with encryption.

Usage: PYTHONPATH=build/release/python /usr/bin/python3 benchmarks/interfaces/measure_interfaces.py
Prints the median and range of five runs of each case.
"""

import multiprocessing
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path

import seqlink

SEQLINK = str(Path(__file__).parents[2] / "build/release/bin/seqlink")
RUN_COUNT = 5


def run_server(directory: Path, connection: Connection) -> None:
    """Echoes messages on channel 1, and counts payload bytes until the session ends."""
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
                payload = event.payload
                byte_count += len(payload)
                if event.channel == 1:
                    event.session.send(payload, is_dependent=True)


def time_python(directory: Path, payload_bytes: int, message_count: int, mode: str) -> float:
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
        if mode == "batch":
            for _ in range(message_count // 1000):
                client.send_batch(session, [payload] * 1000)
        elif mode == "round_trip":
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
            + [f"--data-directory={directory}/data"],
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


def print_case(name: str, unit: str, measure_value: Callable[[], float]) -> None:
    values = [measure_value() for _ in range(RUN_COUNT)]
    print(f"{name:28} {statistics.median(values):10,.0f} {unit} ({min(values):,.0f} to {max(values):,.0f})")


def measure_cases(directory: Path) -> None:
    subprocess.run([SEQLINK, "credentials", directory, "server", "client"], check=True, capture_output=True)
    time_messages = partial(time_python, directory)
    print_case("Python, 64 B", "messages/s", lambda: 300_000 / time_messages(64, 300_000, "send"))
    print_case(
        "Python, 64 B, send_batch", "messages/s", lambda: 300_000 / time_messages(64, 300_000, "batch")
    )
    print_case("Python, 4 KiB", "messages/s", lambda: 100_000 / time_messages(4096, 100_000, "send"))
    print_case("Python, 1 MiB", "MiB/s", lambda: 1000 / time_messages(1 << 20, 1000, "send"))
    print_case(
        "Python, 64 B round trip", "us", lambda: time_messages(64, 10_000, "round_trip") * 1e6 / 10_000
    )
    print_case("pipe, 1 B", "ms", lambda: time_pipe(directory, 1) * 1e3)
    print_case("pipe, 512 MiB", "MiB/s", lambda: 512 / time_pipe(directory, 512 << 20))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        measure_cases(Path(temporary_directory))
