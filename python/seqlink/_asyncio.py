"""The coroutines behind the *_async methods.

Each waits without taking an event, and then takes it and returns with no suspension point in between. A
cancellation therefore leaves the event queued. Each also yields first, because library threads refill the
queues without the event loop, and a loop over results that are ready would starve every other task.
"""

import asyncio
import contextvars
import os
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from seqlink import UnavailableError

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


async def receive_async(messenger: Any, caller: object) -> Any:
    [event] = await receive_batch_async(messenger, 1, caller)
    return event


async def receive_batch_async(messenger: Any, max_count: int, caller: object) -> Any:
    await asyncio.sleep(0)
    while not (events := messenger._try_receive(max_count, caller)):
        await wait_until_receivable(messenger)
    return events


async def wait_for_change_async(watch: Any) -> Any:
    await asyncio.sleep(0)
    # The default executor may be full of waits for a paused peer. This one starts a thread only if needed.
    executor = ThreadPoolExecutor(1)
    try:
        while (change := watch.wait_for_change(0)) is None:
            await asyncio.wrap_future(executor.submit(watch._fetch_change, WATCH_POLL_SECONDS))
    except UnavailableError:
        await asyncio.sleep(WATCH_POLL_SECONDS)  # During an outage, every call raises at once.
        raise
    finally:
        executor.shutdown(wait=False)
    return change


async def enter_messenger(messenger: Any) -> Any:
    return messenger


async def exit_messenger(messenger: Any, exception: BaseException | None) -> None:
    # The default executor may be full of sends that only the close ends.
    executor = ThreadPoolExecutor(1)
    context = contextvars.copy_context()

    def flush_and_close() -> None:
        context.run(messenger._flush_before_exit, exception)
        messenger.close()

    try:
        await asyncio.wrap_future(executor.submit(flush_and_close))
    except BaseException as interruption:
        messenger._finish_exit(interruption, True)  # Closing ends the thread's flush.
        raise
    finally:
        executor.shutdown(wait=False)
    messenger._finish_exit(exception, False)
