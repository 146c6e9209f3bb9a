"""Streams random bytes through `seqlink pipe` while its connections are cut and its packets corrupted."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import IO

import network
from deployment import Deployment
from history import MEBIBYTE, PipeTransfer
from processes import run_program

RECEIVER_IP_ADDRESS = "127.4.0.1"
CHUNK_BYTES = MEBIBYTE // 4
EXIT_TIMEOUT_S = 60


def write_input(stream: IO[bytes], data: bytes) -> None:
    with suppress(BrokenPipeError), stream:
        for offset in range(0, len(data), CHUNK_BYTES):
            stream.write(data[offset : offset + CHUNK_BYTES])
            time.sleep(0.02)


def run_transfer(deployment: Deployment, outcome: str) -> None:
    directory = deployment.directory / "cluster" / "pipe"
    program = str(deployment.binary_directory / "seqlink")
    run_program(program, "credentials", directory, "sender", "receiver")
    address = f"{RECEIVER_IP_ADDRESS}:{next(deployment.ports)}"
    common = ["--credentials", str(directory), "--timeout", "8"]
    data = deployment.random.randbytes(deployment.random.randrange(60 * MEBIBYTE, 70 * MEBIBYTE))
    receive = [
        program,
        "pipe",
        "receive",
        address,
        "--name",
        "receiver",
        "--from",
        "sender",
        "--data-directory",
        str(directory / "data"),
    ]
    receiver = subprocess.Popen(receive + common, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    send = [program, "pipe", "send", "receiver", address, "--name", "sender"]
    sender = subprocess.Popen(send + common, stdin=subprocess.PIPE, stderr=subprocess.PIPE)
    assert sender.stdin and sender.stderr and receiver.stdout
    with ThreadPoolExecutor(3) as executor:
        executor.submit(write_input, sender.stdin, data)
        output, message = executor.submit(receiver.stdout.read), executor.submit(sender.stderr.read)
        table = network.add_filter(["127.0.0.0/8"], [RECEIVER_IP_ADDRESS], network.CORRUPT_SOME, True)
        for _ in range(10):
            time.sleep(0.2)
            network.destroy_sockets(RECEIVER_IP_ADDRESS)
        network.remove_filter(table)
        if outcome != "complete":
            (sender if outcome == "sender_killed" else receiver).kill()
        deployment.wait_for(
            "both ends of the pipe exit", lambda: None not in (sender.poll(), receiver.poll()), EXIT_TIMEOUT_S
        )
        sender.kill()
        receiver.kill()
    result = len(output.result()), data.startswith(output.result()), sender.wait(), receiver.wait()
    deployment.history.pipe_transfers.append(
        PipeTransfer(outcome, len(data), *result, message.result().decode())
    )


def run_transfers(deployment: Deployment) -> None:
    for outcome in ("complete", "sender_killed", "receiver_killed"):
        run_transfer(deployment, outcome)
        deployment.history.required_observations.append(f"pipe_{outcome}")
