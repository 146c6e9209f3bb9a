"""A Python process has no memory left at a thread's first call, or when its first messages arrive."""

import subprocess
import sys
from pathlib import Path

import pytest
import seqlink
from processes import BUILD_DIRECTORY, TIMEOUT_SECONDS

MESSAGE_COUNT = 100
RECEIVER_SOURCE = f"""
import ctypes, os, resource, time, seqlink
libc = ctypes.CDLL(None)
libc.malloc.restype, libc.free.argtypes = ctypes.c_void_p, [ctypes.c_void_p]
libc.mallopt(-8, 1)  # M_ARENA_MAX, so that no thread keeps memory of its own.
server = seqlink.Messenger(
    "server", seqlink.Credentials.load("keys", "server"), data_directory="data", listen_address="127.0.0.1:0"
)
address_line = server.listen_address.encode() + b"\\n"
blocks, block_count = (ctypes.c_void_p * 100_000)(), 0
sizes = [1 << shift for shift in range(20, 10, -1)] + list(range(1024, 0, -8))
time.sleep(0.2)  # For the start of the threads.
data_bytes = int(open("/proc/self/statm").read().split()[5]) * resource.getpagesize()
resource.setrlimit(resource.RLIMIT_DATA, (data_bytes + (32 << 20), resource.RLIM_INFINITY))
for size in sizes:
    while block := libc.malloc(size):
        blocks[block_count] = block
        block_count += 1
os.write(1, address_line)
time.sleep(1)
while block_count > 0:
    block_count -= 1
    libc.free(blocks[block_count])
for index in range({MESSAGE_COUNT}):
    assert server.receive(timeout={TIMEOUT_SECONDS}).payload == b"%d" % index
server.close()
"""
FIRST_CALL_SOURCE = """
import ctypes, os, resource, threading, time, seqlink
libc = ctypes.CDLL(None)
libc.malloc.restype = ctypes.c_void_p
libc.mallopt(-8, 1)  # M_ARENA_MAX, so that no thread keeps memory of its own.
messenger = seqlink.Messenger("client", seqlink.CertificateAuthority("test").issue_credentials("client"))
session = messenger.open_session("absent")

def exhaust_memory_and_send():
    sizes = [1 << shift for shift in range(20, 10, -1)] + list(range(1024, 0, -8))
    data_bytes = int(open("/proc/self/statm").read().split()[5]) * resource.getpagesize()
    resource.setrlimit(resource.RLIMIT_DATA, (data_bytes + (32 << 20), resource.RLIM_INFINITY))
    for size in sizes:
        while libc.malloc(size):
            pass
    try:
        session.send(b"")
    except (seqlink.Error, MemoryError):
        pass
    os._exit(0)

time.sleep(0.2)  # For the start of the threads.
threading.Thread(target=exhaust_memory_and_send).start()
time.sleep(120)
os._exit(1)
"""
FIRST_C_CALL_SOURCE = """
import ctypes, os, resource, sys, threading, time
libc = ctypes.CDLL(None)
libc.malloc.restype, libc.free.argtypes = ctypes.c_void_p, [ctypes.c_void_p]
libc.mallopt(-8, 1)  # M_ARENA_MAX, so that no thread keeps memory of its own.
function = getattr(ctypes.CDLL(sys.argv[1]), sys.argv[2])

def exhaust_memory_and_call():
    sizes = [1 << shift for shift in range(20, 10, -1)] + list(range(1024, 0, -8))
    data_bytes = int(open("/proc/self/statm").read().split()[5]) * resource.getpagesize()
    resource.setrlimit(resource.RLIMIT_DATA, (data_bytes + (32 << 20), resource.RLIM_INFINITY))
    for size in sizes:
        while libc.malloc(size):
            pass
    function(None, None)
    os._exit(0)

threading.Thread(target=exhaust_memory_and_call).start()
time.sleep(120)
os._exit(1)
"""


@pytest.mark.parametrize("function_name", ["seqlink_copy_session_status", "seqlink_get_error_message"])
def test_first_call_of_a_thread_into_the_loaded_c_library_does_not_end_the_process(
    function_name: str,
) -> None:
    command = [
        sys.executable,
        "-c",
        FIRST_C_CALL_SOURCE,
        str(BUILD_DIRECTORY / "lib/libseqlink.so"),
        function_name,
    ]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr


def test_first_call_of_a_thread_does_not_end_the_process() -> None:
    result = subprocess.run([sys.executable, "-c", FIRST_CALL_SOURCE], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr


def test_receiver_survives_and_gets_each_message(tmp_path: Path) -> None:
    authority = seqlink.CertificateAuthority("test")
    authority.issue_credentials("server").save(tmp_path / "keys", "server")
    command = [sys.executable, "-c", RECEIVER_SOURCE]
    with subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE, text=True) as receiver:
        assert receiver.stdout is not None
        addresses = {"server": receiver.stdout.readline().strip()}
        with seqlink.Messenger(
            "client", authority.issue_credentials("client"), peer_addresses=addresses
        ) as client:
            session = client.open_session("server")
            for index in range(MESSAGE_COUNT):
                session.send(b"%d" % index)
            assert receiver.wait(timeout=TIMEOUT_SECONDS) == 0
