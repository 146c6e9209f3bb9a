"""The coroutines behind the *_async methods.

Each waits without taking an event, and then takes it and returns with no suspension point in between. A
cancellation therefore leaves the event queued.
"""

import asyncio
import os
from typing import Any

WATCH_POLL_SECONDS = 0.1  # Bounds how long a cancelled wait occupies an executor thread.


async def wait_until_receivable(messenger: Any) -> None:
    loop = asyncio.get_running_loop()
    is_receivable = asyncio.Event()
    descriptor = os.eventfd(0)  # type: ignore[attr-defined]  # mypy 1.0 has no stub for it.
    try:
        messenger._add_wakeup_descriptor(descriptor)
        loop.add_reader(descriptor, is_receivable.set)
        await is_receivable.wait()
    finally:
        messenger._remove_wakeup_descriptor(descriptor)
        loop.remove_reader(descriptor)
        os.close(descriptor)


async def receive_async(messenger: Any) -> Any:
    while (event := messenger.receive(0)) is None:
        await wait_until_receivable(messenger)
    return event


async def receive_batch_async(messenger: Any, max_count: int) -> Any:
    while not (events := messenger.receive_batch(max_count, 0)):
        await wait_until_receivable(messenger)
    return events


async def wait_for_change_async(watch: Any) -> Any:
    while (change := watch.wait_for_change(0)) is None:
        await asyncio.to_thread(watch._fetch_change, WATCH_POLL_SECONDS)
    return change


async def enter_messenger(messenger: Any) -> Any:
    return messenger


async def exit_messenger(messenger: Any, exception_info: tuple[object, ...]) -> None:
    await asyncio.to_thread(messenger.__exit__, *exception_info)
