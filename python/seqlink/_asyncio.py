"""The coroutines behind the *_async methods.

Each waits without taking an event, and then takes it and returns with no suspension point in between. A
cancellation therefore leaves the event queued. Each also yields first, because library threads refill the
queues without the event loop, and a loop over results that are ready would starve every other task.
"""

# Import only modules that are already loaded: see load_submodule in support.h.
import asyncio
import atexit
import contextvars
import os
import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any

from seqlink import UnavailableError

WATCH_POLL_SECONDS = 0.1  # Bounds how long a cancelled wait occupies its thread.

exit_event = threading.Event()


class WorkerThread(threading.Thread):
    """A thread of this copy of the module, and so one that observes this copy's `exit_event`."""


@atexit.register
def join_threads() -> None:
    """A running thread references its event loop, and would prevent the finalization of globals."""
    exit_event.set()
    for thread in threading.enumerate():
        if isinstance(thread, WorkerThread) and thread.daemon and thread.is_alive():
            thread.join()


def run_in_thread(function: Callable[[], object], *, is_daemon: bool) -> asyncio.Future[object]:
    """Starts a thread for `function`. ThreadPoolExecutor would import a module at its first use."""
    future: Future[object] = Future()
    future.set_running_or_notify_cancel()

    def run_function() -> None:
        try:
            future.set_result(function())
        except BaseException as error:
            future.set_exception(error)

    WorkerThread(target=run_function, name="seqlink-asyncio", daemon=is_daemon).start()
    return asyncio.wrap_future(future)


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
    loop = asyncio.get_running_loop()
    is_waiting = True

    # One thread serves the whole wait, because each Thread.start blocks the event loop.
    def poll_watch() -> None:
        while is_waiting and not loop.is_closed() and not watch._fetch_change(WATCH_POLL_SECONDS):
            if exit_event.is_set():
                return

    await asyncio.sleep(0)
    try:
        while (change := watch.wait_for_change(0)) is None:
            if exit_event.is_set():
                await asyncio.sleep(WATCH_POLL_SECONDS)  # Nothing would join a new thread.
            else:
                # The default executor may be full of waits for a paused peer.
                await run_in_thread(poll_watch, is_daemon=True)
    except UnavailableError:
        await asyncio.sleep(WATCH_POLL_SECONDS)  # During an outage, every call raises at once.
        raise
    finally:
        is_waiting = False
    return change


async def enter_messenger(messenger: Any) -> Any:
    return messenger


async def exit_messenger(messenger: Any, exception: BaseException | None) -> None:
    context = contextvars.copy_context()

    def flush_and_close() -> None:
        context.run(messenger._flush_before_exit, exception)
        messenger.close()

    try:
        # The default executor may be full of sends that only the close ends.
        await run_in_thread(flush_and_close, is_daemon=False)
    except BaseException as interruption:
        messenger._finish_exit(interruption, True)  # Closing ends the thread's flush.
        raise
    messenger._finish_exit(exception, False)
