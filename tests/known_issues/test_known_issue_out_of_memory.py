"""Known issues of a process that has no memory left."""

import subprocess
import sys

from known_issues import check_promise, known_issue

SOURCE = """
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


@known_issue
def test_first_call_of_a_thread_fails_with_an_error():
    result = subprocess.run([sys.executable, "-c", SOURCE], capture_output=True, text=True)
    check_promise("cannot allocate memory for thread-local data" not in result.stderr, result.stderr)
    assert result.returncode == 0, result.stderr
