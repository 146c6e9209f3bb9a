"""The statements of docs/guides/pipe.md."""

import re
from collections.abc import Iterator

from history import History, Violation

EXPECTED_EXIT_STATUSES = {"complete": (0, 0), "sender_killed": (-9, 1), "receiver_killed": (1, -9)}


def check_pipe_transfers(history: History) -> Iterator[Violation]:
    for transfer in history.pipe_transfers:
        if not transfer.is_output_prefix:
            yield Violation("pipe_output", str(transfer))
        statuses = (transfer.sender_status, transfer.receiver_status)
        is_truncated = transfer.outcome == "complete" and transfer.output_bytes != transfer.input_bytes
        if statuses != EXPECTED_EXIT_STATUSES[transfer.outcome] or is_truncated:
            yield Violation("pipe_exit_status", str(transfer))
        if transfer.outcome == "receiver_killed":
            match = re.search(r"(\d+) bytes confirmed, (\d+) more", transfer.sender_message)
            if not match or not 0 <= transfer.output_bytes - int(match[1]) <= int(match[2]):
                yield Violation("pipe_progress", str(transfer))
