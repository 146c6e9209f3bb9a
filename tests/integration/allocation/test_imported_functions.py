"""The libraries call no function that is known to throw or abort if an allocation fails, except by a wrapper.

Injected failures find such a call only if a scenario reaches it, and not at all if it is inside glibc.
"""

import os
import re
import subprocess
from pathlib import Path

import pytest

SOURCE_BUILD_DIRECTORY = Path(os.environ["SEQLINK_BUILD_DIRECTORY"]) / "src"
HOST_LIBRARY_DIRECTORIES = ["common", "wire", "flow", "session", "transport", "messenger"]
HOST_LIBRARY_DIRECTORIES += ["metrics", "map", "config", "client", "cluster"]
UNSAFE_FUNCTION = re.compile(
    r"""__cxa_thread_atexit  # For a thread_local with a destructor.
    | (malloc|calloc|realloc)$
    | operator\ new(?!.*nothrow)
    | seqlink::(Payload::copy_from|PayloadBuffer::PayloadBuffer)
    | fmt::v\d+::vformat\b
    | std::__cxx11::basic_string<.*>::(_M_(append|assign|create|mutate|replace)|append|reserve)\(
    | std::filesystem::(absolute|canonical|proximate|relative|weakly_canonical)\(
    | std::filesystem::.*(lexically_|operator[/+]?=|::parent_path|::relative_path|replace_|_M_split_cmpts)
    | google::protobuf::[^(]*Repeated[^(]*::(Add|CopyFrom|InternalExtend|MergeFrom|Reserve)
    | google::protobuf::[^(]*::(AppendTo|MergeFrom|Mutable|ParseFrom|SerializeAs|SerializeToString|Set\()
    """,
    re.VERBOSE,
)
# The mechanism itself, and an allocator that OpenSSL calls.
EXEMPT_OBJECTS = ("allocation.cc.o", "allocation_wrappers.cc.o", "secure_memory.cc.o")
# These handle the failure of a payload's allocation.
PAYLOAD_OBJECTS = ("receive_channel.cc.o", "protocol.cc.o")


def list_unsafe_imports(directory: str) -> list[str]:
    archives = [str(path) for path in (SOURCE_BUILD_DIRECTORY / directory).glob("*.a")]
    assert archives
    command = ["nm", "--undefined-only", "--demangle", "--print-file-name", *archives]
    output = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    imports = re.findall(r"^(.*): +[Uvw] (.*)$", output, re.MULTILINE)
    return [
        f"{file_name}: {name}"
        for file_name, name in imports
        if UNSAFE_FUNCTION.match(name)
        and not name.endswith("[clone .seqlink]")
        and not file_name.endswith(PAYLOAD_OBJECTS if name.startswith("seqlink::") else EXEMPT_OBJECTS)
    ]


@pytest.mark.parametrize("directory", HOST_LIBRARY_DIRECTORIES)
def test_host_library_imports_no_unsafe_function(directory: str) -> None:
    assert list_unsafe_imports(directory) == []


def test_library_without_redirection_is_detected() -> None:
    assert any("operator new" in line for line in list_unsafe_imports("consensus"))
