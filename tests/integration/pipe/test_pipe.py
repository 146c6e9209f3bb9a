"""`seqlink pipe` and `seqlink credentials`, as real processes."""

import contextlib
import fcntl
import os
import random
import select
import signal
import socket
import subprocess
import sys
import termios
import threading
from pathlib import Path

import pytest
from processes import SEQLINK, Process, ProcessGroup, run_program, wait_until


class CuttingProxy:
    """Forwards one connection at a time, and closes each after it has carried byte_limit bytes."""

    def __init__(self, target_address: str, byte_limit: int) -> None:
        self.target_port = int(target_address.rsplit(":", 1)[1])
        self.byte_limit = byte_limit
        self.cut_count = 0
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            client, _ = self.listener.accept()
            with client, contextlib.suppress(OSError):
                self.forward_connection(client)

    def forward_connection(self, client: socket.socket) -> None:
        with socket.create_connection(("127.0.0.1", self.target_port)) as server:
            byte_count = 0
            while byte_count < self.byte_limit:
                source = select.select([client, server], [], [])[0][0]
                data = source.recv(65536)
                if not data:
                    return
                (server if source is client else client).sendall(data)
                byte_count += len(data)
            self.cut_count += 1


class Pipe:
    def __init__(self, process_group: ProcessGroup, directory: Path) -> None:
        self.process_group = process_group
        self.directory = directory
        run_program(SEQLINK, "credentials", directory / "keys", "source", "other", "sink")

    def start_receiver(
        self,
        *options: str,
        address: str = "127.0.0.1:0",
        output_path: Path | None = None,
        sender_option: str = "--from=source",
    ) -> tuple[Process, str]:
        receiver = self.process_group.start_program(
            *(SEQLINK, "pipe", "receive", address, "--name=sink", f"--credentials={self.directory}/keys"),
            *(f"--data-directory={self.directory}/data", sender_option, *options),
            output_path=output_path,
        )
        return receiver, receiver.wait_for_listen_address()

    def start_sender(
        self, address: str, *options: str, name: str = "source", data: bytes | None = None
    ) -> Process:
        """Sends `data` from a file or, if it is None, whatever the test writes to the process."""
        input_path = self.directory / f"{name}.input"
        input_path.write_bytes(data or b"")
        with input_path.open("rb") as input_file:
            return self.process_group.start_program(
                *(SEQLINK, "pipe", "send", "sink", address),
                *(f"--name={name}", f"--credentials={self.directory}/keys", *options),
                input_file=None if data is None else input_file,
            )

    def start_idle_transfer(self, sender_option: str = "--from=source") -> tuple[Process, Process, str]:
        """Returns a sender that has sent 5 bytes and waits for input, its receiver, and the address."""
        receiver, address = self.start_receiver(sender_option=sender_option)
        sender = self.start_sender(address)
        sender.write_input(b"first")
        receiver.wait_for_output_size(5)
        return sender, receiver, address


@pytest.fixture
def pipe(process_group: ProcessGroup, tmp_path: Path) -> Pipe:
    return Pipe(process_group, tmp_path)


@pytest.mark.parametrize("byte_count", [0, 1, 256 << 10, (40 << 20) + 1])
def test_output_equals_input(pipe: Pipe, byte_count: int) -> None:
    data = random.Random(1).randbytes(byte_count)
    receiver, address = pipe.start_receiver()
    pipe.start_sender(address, data=data).assert_exit_status(0)
    receiver.assert_exit_status(0)
    assert receiver.read_output() == data


def test_output_equals_input_across_connection_cuts(pipe: Pipe) -> None:
    data = random.Random(2).randbytes(12 << 20)
    receiver, address = pipe.start_receiver("--timeout=20")
    proxy = CuttingProxy(address, byte_limit=1_500_000)
    pipe.start_sender(proxy.address, data=data).assert_exit_status(0)
    receiver.assert_exit_status(0)
    assert receiver.read_output() == data
    assert proxy.cut_count >= 8


def test_idle_sender_reports_progress_when_receiver_restarts(pipe: Pipe) -> None:
    sender, receiver, address = pipe.start_idle_transfer()
    receiver.kill_process()
    restarted_receiver, _ = pipe.start_receiver(address=address)
    sender.assert_exit_status(1)
    assert "reset (peer_" in sender.read_errors()
    assert any(
        f"{confirmed_bytes} bytes confirmed, {5 - confirmed_bytes} more" in sender.read_errors()
        for confirmed_bytes in (0, 5)
    )
    assert restarted_receiver.read_output() == b""


def test_interrupted_receiver_confirms_what_it_wrote(pipe: Pipe) -> None:
    sender, receiver, _ = pipe.start_idle_transfer()
    receiver.child.send_signal(signal.SIGTERM)
    receiver.assert_exit_status(1)
    sender.assert_exit_status(1)
    assert "5 bytes written" in receiver.read_errors()
    assert "reset (peer_closed)" in sender.read_errors()


def test_interrupted_sender_makes_receiver_report_incomplete_output(pipe: Pipe) -> None:
    sender, receiver, _ = pipe.start_idle_transfer()
    sender.child.send_signal(signal.SIGINT)
    sender.assert_exit_status(1)
    receiver.assert_exit_status(1)
    assert "interrupted" in sender.read_errors()
    assert "the output is incomplete, 5 bytes written" in receiver.read_errors()


def test_failed_write_is_never_confirmed(pipe: Pipe) -> None:
    receiver, address = pipe.start_receiver(output_path=Path("/dev/full"))
    sender = pipe.start_sender(address, data=bytes(1 << 20))
    sender.assert_exit_status(1)
    receiver.assert_exit_status(1)
    assert ": 0 bytes confirmed" in sender.read_errors()
    assert "No space left on device" in receiver.read_errors()


def test_second_sender_is_refused_without_confirmation(pipe: Pipe) -> None:
    sender, receiver, address = pipe.start_idle_transfer("--from-any")
    second_sender = pipe.start_sender(address, name="other", data=b"second")
    second_sender.assert_exit_status(1)
    assert ": 0 bytes confirmed" in second_sender.read_errors()
    sender.close_input()
    sender.assert_exit_status(0)
    receiver.assert_exit_status(0)
    assert receiver.read_output() == b"first"
    assert "receiving from source\n" in receiver.read_errors()
    assert "another sender came first" in receiver.read_errors()


def test_from_option_refuses_other_names(pipe: Pipe) -> None:
    receiver, address = pipe.start_receiver()
    pipe.start_sender(address, name="other", data=b"refused").assert_exit_status(1)
    pipe.start_sender(address, data=b"accepted").assert_exit_status(0)
    receiver.assert_exit_status(0)
    assert receiver.read_output() == b"accepted"


@pytest.mark.parametrize("options", [(), ("--from=source", "--from-any"), ("--from-any=false",)])
def test_receiver_needs_exactly_one_sender_option(pipe: Pipe, options: tuple[str, ...]) -> None:
    receiver = pipe.process_group.start_program(
        *(SEQLINK, "pipe", "receive", "127.0.0.1:0", "--name=sink", f"--credentials={pipe.directory}/keys"),
        *(f"--data-directory={pipe.directory}/data", *options),
    )
    receiver.assert_exit_status(2)
    assert "from-any" in receiver.read_errors()


def test_unreachable_receiver_fails_after_timeout(pipe: Pipe) -> None:
    with socket.socket() as bound_socket:
        bound_socket.bind(("127.0.0.1", 0))
        sender = pipe.start_sender(f"127.0.0.1:{bound_socket.getsockname()[1]}", "--timeout=1", data=b"data")
        sender.assert_exit_status(1)
    assert "(session_timeout): 0 bytes confirmed, 0 more" in sender.read_errors()


def test_closed_input_is_an_error(pipe: Pipe) -> None:
    receiver, address = pipe.start_receiver()
    sender = pipe.process_group.start_program(
        *("sh", "-c", 'exec "$@" <&-', "sh", SEQLINK, "pipe", "send", "sink", address),
        *("--name=source", f"--credentials={pipe.directory}/keys"),
    )
    sender.assert_exit_status(1)
    assert "read standard input: Bad file descriptor" in sender.read_errors()
    receiver.assert_exit_status(1)


def test_missing_certificate_is_named(pipe: Pipe) -> None:
    sender = pipe.start_sender("127.0.0.1:0", name="unknown", data=b"")
    sender.assert_exit_status(1)
    assert "unknown.crt" in sender.read_errors()


def test_credentials_command_never_replaces_an_authority(pipe: Pipe) -> None:
    directory = pipe.directory / "keys"
    authority = (directory / "ca.crt").read_bytes()
    run_program(SEQLINK, "credentials", directory, "later")
    pipe.process_group.start_program(SEQLINK, "credentials", directory, "ca").assert_exit_status(1)
    (directory / "ca.key").unlink()
    pipe.process_group.start_program(SEQLINK, "credentials", directory, "refused").assert_exit_status(1)
    assert (directory / "later.crt").exists()
    assert (directory / "ca.crt").read_bytes() == authority


@pytest.mark.parametrize("stops_sender", [False, True])
def test_both_sides_exit_while_the_output_is_full(pipe: Pipe, stops_sender: bool) -> None:
    output_path = pipe.directory / "output"
    os.mkfifo(output_path)
    with open(os.open(output_path, os.O_RDONLY | os.O_NONBLOCK), "rb") as reader:
        receiver, address = pipe.start_receiver("--timeout=10", output_path=output_path)
        sender = pipe.start_sender(address, "--timeout=10", data=bytes(8 << 20))

        def count_unread_bytes() -> int:
            return int.from_bytes(fcntl.ioctl(reader, termios.FIONREAD, bytes(4)), sys.byteorder)

        wait_until(lambda: count_unread_bytes() == fcntl.fcntl(reader, fcntl.F_GETPIPE_SZ))
        (sender if stops_sender else receiver).child.send_signal(signal.SIGTERM)
        receiver.assert_exit_status(1)
        sender.assert_exit_status(1)
        assert f"incomplete, {count_unread_bytes()} bytes written" in receiver.read_errors()


def test_receiver_exits_if_the_sender_fails_before_any_input(pipe: Pipe) -> None:
    receiver, address = pipe.start_receiver()
    sender = pipe.start_sender(address)
    wait_until(lambda: "receiving from source" in receiver.read_errors())
    sender.child.send_signal(signal.SIGTERM)
    receiver.assert_exit_status(1)


def test_receiver_continues_if_its_standard_error_is_closed(pipe: Pipe) -> None:
    command = [str(SEQLINK), "pipe", "receive", "127.0.0.1:0", "--name=sink", "--from=source"]
    command += [f"--credentials={pipe.directory}/keys", f"--data-directory={pipe.directory}/data"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as receiver:
        assert receiver.stdout is not None and receiver.stderr is not None
        address = next(line for line in receiver.stderr if line.startswith("listening on")).split()[-1]
        receiver.stderr.close()
        pipe.start_sender(address, data=b"data")
        assert (receiver.stdout.read(), receiver.wait()) == ("data", 0)
