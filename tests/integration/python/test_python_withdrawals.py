"""Who ends the hold of a withdrawn call, and what happens to the waits behind it."""

import asyncio
import contextlib
import contextvars
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
import seqlink
from processes import TIMEOUT_SECONDS, wait_until
from test_python_calls import QUEUE_LIMIT_BYTES, Network, network, receive_event  # noqa: F401

# ruff: noqa: F811


class Gap:
    """A primary whose call to a replica is deferred, and whose replica is idle after withdraw_call."""

    def __init__(self, network: Network) -> None:
        self.replica = network.create_messenger("replica")
        self.primary = network.create_messenger("primary")
        self.client_session = network.create_messenger("client").open_session("primary")
        self.client_session.send(b"")
        self.request = receive_event(self.primary, seqlink.Delivery)
        self.target = self.primary.open_session("replica")

    def withdraw_call(self) -> None:
        accepted_count = 0
        with contextlib.suppress(seqlink.WouldBlockError):
            while True:
                self.target.send(bytes(100_000), channel=1, timeout=0)
                accepted_count += 1
        call_id = self.request.call_or_defer(self.target, bytes(100_000), timeout=TIMEOUT_SECONDS)
        self.primary.cancel_call(call_id)
        for _ in range(accepted_count):
            receive_event(self.replica, seqlink.Delivery)
        wait_until(lambda: self.target.get_status().queued_messages == 0)
        self.request.send_or_defer(self.target, b"behind the gap")

    def assert_is_held(self) -> None:
        assert self.replica.receive(0.4) is None

    def assert_is_released(self) -> None:
        assert receive_event(self.replica, seqlink.Delivery).payload == b"behind the gap"


@pytest.fixture
def gap(network: Network) -> Gap:
    return Gap(network)


def test_hold_outlasts_the_result_and_the_calls_of_other_threads(gap: Gap) -> None:
    gap.withdraw_call()
    assert receive_event(gap.primary, seqlink.CallResult).is_never_sent
    gap.assert_is_held()

    def receive_and_send() -> None:
        gap.primary.receive(0.2)
        with contextlib.suppress(seqlink.Error):
            gap.target.send(b"other thread", channel=1, timeout=0.2)

    other_thread = threading.Thread(target=receive_and_send)
    other_thread.start()
    other_thread.join()
    gap.assert_is_held()
    gap.primary.receive(0)
    gap.assert_is_released()


def test_hold_belongs_to_the_task_that_received_the_result(gap: Gap) -> None:
    gap.withdraw_call()

    async def receive_briefly() -> None:
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(gap.primary.receive_async(), 0.1)

    async def receive_result() -> None:
        has_result = asyncio.Event()

        async def receive_afterward() -> None:
            await has_result.wait()
            await receive_briefly()

        other_task = asyncio.create_task(receive_afterward())
        assert isinstance(await asyncio.wait_for(gap.primary.receive_async(), 120), seqlink.CallResult)
        has_result.set()
        await other_task
        gap.assert_is_held()
        await receive_briefly()
        gap.assert_is_released()

    asyncio.run(receive_result())


@pytest.mark.parametrize("uses_executor", [False, True])
def test_next_receive_ends_a_hold_whose_receiver_has_ended(gap: Gap, uses_executor: bool) -> None:
    gap.withdraw_call()
    with ThreadPoolExecutor() as executor:
        if uses_executor:
            executor.submit(gap.primary.receive, TIMEOUT_SECONDS).result()
        else:
            thread = threading.Thread(target=gap.primary.receive)
            thread.start()
            thread.join()
        gap.assert_is_held()
        assert gap.primary.receive(0) is None
        gap.assert_is_released()


@pytest.mark.parametrize("is_finished_before_flush", [False, True])
def test_flush_keeps_the_hold_of_a_result_that_is_not_awaited_yet(
    gap: Gap, is_finished_before_flush: bool
) -> None:
    gap.withdraw_call()

    async def flush_beside_a_receive() -> None:
        receiving = gap.primary.receive_async()
        if not is_finished_before_flush:
            flushing = asyncio.get_running_loop().run_in_executor(
                None, contextvars.copy_context().run, gap.target.flush, 20
            )
        task = asyncio.create_task(receiving)
        await asyncio.wait([task])
        with pytest.raises(seqlink.WouldBlockError):
            await (asyncio.to_thread(gap.target.flush, 20) if is_finished_before_flush else flushing)
        gap.assert_is_held()
        result = task.result()
        assert isinstance(result, seqlink.CallResult) and result.is_never_sent
        with contextlib.suppress(TimeoutError):
            gap.target.flush(0.01)
        gap.assert_is_released()

    asyncio.run(flush_beside_a_receive())


def test_finished_task_or_job_that_is_still_referenced_keeps_no_hold(gap: Gap) -> None:
    async def read_event() -> object:
        return await gap.primary.receive_async()

    async def receive_in_a_task() -> set[asyncio.Task[object]]:
        return (await asyncio.wait([asyncio.create_task(read_event())]))[0]

    with ThreadPoolExecutor(1) as executor:
        for receive in (
            lambda: asyncio.run(receive_in_a_task()),
            lambda: executor.submit(lambda: [gap.primary.receive(TIMEOUT_SECONDS)]).result(),
        ):
            gap.withdraw_call()
            finished_work = receive()
            assert gap.primary.receive(0) is None
            gap.assert_is_released()
            assert finished_work


def test_task_that_handles_the_result_and_ends_continues_the_channel(gap: Gap) -> None:
    gap.withdraw_call()

    async def handle_event() -> None:
        assert isinstance(await gap.primary.receive_async(), seqlink.CallResult)

    async def run_task() -> None:
        task = asyncio.create_task(handle_event())
        await task
        await asyncio.sleep(0)  # For its callbacks.
        assert gap.replica.receive(20) is not None

    asyncio.run(run_task())


def test_flush_ends_the_hold_of_a_result_that_a_job_has_returned(gap: Gap) -> None:
    gap.withdraw_call()
    with ThreadPoolExecutor() as executor:
        result = executor.submit(gap.primary.receive, TIMEOUT_SECONDS).result()
        with pytest.raises(TimeoutError):
            gap.target.flush(0.3)
        gap.assert_is_held()
        assert isinstance(result, seqlink.CallResult) and result.is_never_sent
        with pytest.raises(TimeoutError):
            gap.target.flush(0.3)
        assert gap.replica.receive(20) is not None


def test_withdrawal_precedes_the_backlog_of_requests(gap: Gap) -> None:
    gap.client_session.send(b"backlog")
    wait_until(lambda: gap.primary.get_metrics().messages_delivered == 2)
    gap.withdraw_call()
    # cancel_call returns before the result is queued. It is queued before that session's next delivery.
    gap.replica.open_session("primary").send(b"after the result")
    wait_until(lambda: gap.primary.get_metrics().messages_delivered == 3)
    assert receive_event(gap.primary, seqlink.CallResult).is_never_sent


def test_wait_for_memory_behind_a_withdrawal_raises(gap: Gap) -> None:
    gap.withdraw_call()
    with pytest.raises(seqlink.PeerStuckError):
        for _ in range(64):
            gap.request.send_or_defer(gap.target, bytes(QUEUE_LIMIT_BYTES // 32), timeout=20)


@pytest.mark.parametrize("copies_context", [False, True])
def test_send_in_an_executor_behind_a_withdrawal_raises(gap: Gap, copies_context: bool) -> None:
    gap.withdraw_call()

    def send_repair() -> None:
        gap.target.send(b"repair", channel=1, timeout=30)

    async def send_around_the_result() -> None:
        loop = asyncio.get_running_loop()
        with pytest.raises(seqlink.WouldBlockError, match="withdrawn call"):
            await (
                asyncio.to_thread(send_repair) if copies_context else loop.run_in_executor(None, send_repair)
            )
        assert isinstance(await gap.primary.receive_async(), seqlink.CallResult)
        await asyncio.to_thread(send_repair)
        gap.assert_is_released()

    asyncio.run(send_around_the_result())


def test_handled_withdrawals_leave_nothing_in_their_task(gap: Gap) -> None:
    with contextlib.suppress(seqlink.WouldBlockError):
        while True:
            gap.target.send(bytes(100_000), channel=1, timeout=0)

    async def count_callbacks_after_withdrawals(count: int) -> int:
        for _ in range(count):
            call_id = gap.request.call_or_defer(gap.target, bytes(100_000), timeout=TIMEOUT_SECONDS)
            gap.primary.cancel_call(call_id)
            result = await gap.primary.receive_async()
            assert isinstance(result, seqlink.CallResult) and result.is_never_sent
        task: Any = asyncio.current_task()
        return len(task._callbacks)

    async def compare_callback_counts() -> None:
        assert await count_callbacks_after_withdrawals(1) == await count_callbacks_after_withdrawals(50)

    asyncio.run(compare_callback_counts())


def test_flush_of_another_thread_keeps_the_hold_for_the_reader_of_a_returned_result(gap: Gap) -> None:
    sibling_context = contextvars.copy_context()  # Like that of an earlier task, with the same ticket.
    gap.withdraw_call()

    async def receive_through_wrapper() -> object:
        return await gap.primary.receive_async()

    def flush_target() -> None:
        with contextlib.suppress(seqlink.TimedOutError):
            gap.target.flush(0.3)

    async def handle_result() -> None:
        result = await asyncio.create_task(receive_through_wrapper())
        assert isinstance(result, seqlink.CallResult) and result.is_never_sent
        await asyncio.sleep(0)  # For the callbacks of the ended task.
        with ThreadPoolExecutor() as executor:
            executor.submit(flush_target).result()
            executor.submit(lambda: sibling_context.run(flush_target)).result()
        gap.assert_is_held()
        await asyncio.to_thread(flush_target)
        gap.assert_is_released()

    asyncio.run(handle_result())
