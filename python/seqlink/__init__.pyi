"""Lossless sessions and the monitor client of a seqlink cluster.

Every object is safe to use from any thread, and every call that waits releases the GIL. Timeouts are in
seconds, and None means no limit. An address is "HOST:PORT". After fork, an object of the parent raises Error
with the code "used_after_fork" in the child.
"""

from collections.abc import Callable, Mapping, Sequence
from typing import Literal, Self, TypeAlias

from _typeshed import ReadableBuffer, StrPath

__version__: str

_Text: TypeAlias = str | bytes | bytearray  # A str is encoded as UTF-8.
_Segment: TypeAlias = ReadableBuffer | Delivery  # Type checkers older than PEP 688 ignore __buffer__.
_Payload: TypeAlias = _Segment | tuple[_Segment, ...]

class Error(Exception):
    """The base class of this module's exceptions."""

    code: str  # The name of the C++ ErrorCode, such as "permission_denied".

class WouldBlockError(Error):
    """The send queue is full and timeout was 0, or a CallResult must be received first."""

class SessionResetError(Error):
    """The session has ended. Receive its ResetNotice, then open a new one."""

class UnconfirmedMessagesError(SessionResetError):
    """A `with` block of a Messenger ended, and the peers have not confirmed all of its messages."""

    notices: list[ResetNotice]  # The notices that return them.

class ClosedError(Error):
    """The Messenger or MonitorClient is closed."""

class UnavailableError(Error):
    """The request could not be served, and had no effect."""

class PeerStuckError(UnavailableError, WouldBlockError):
    """The message was not accepted, because memory is short and the peer has made no progress for 0.75 s.

    Also if that memory waits behind a withdrawn call, whose CallResult must be received first.
    """

class RejectedError(Error):
    """The peer answered Session.call with Delivery.reject. `code` is the error that it gave."""

class OutcomeUnknownError(Error):
    """A write may or may not have been applied."""

class FencedError(Error):
    """This client is on the blocklist. A call that was already sent may have taken effect."""

class TimedOutError(Error, TimeoutError):
    """The timeout expired. The request of Session.call, or what flush waited for, may still take effect."""

class InvalidArgumentError(Error, ValueError):
    """An argument is malformed or exceeds a limit."""

class Credentials:
    def __init__(self, ca_certificate_pem: str, certificate_pem: str, private_key_pem: str) -> None: ...
    @staticmethod
    def load(directory: StrPath, name: str) -> Credentials:
        """Reads ca.crt, NAME.crt and NAME.key."""
    def save(self, directory: StrPath, name: str) -> None: ...

class CertificateAuthority:
    def __init__(self, cluster_name: str) -> None:
        """Generates a new authority."""
    @staticmethod
    def load(directory: StrPath) -> CertificateAuthority:
        """Reads ca.crt and ca.key."""
    def save(self, directory: StrPath) -> None: ...
    def issue_credentials(self, name: str) -> Credentials: ...

class SessionStatus:
    peer_name: str
    state: Literal["disconnected", "replaying", "connected"]
    connection_count: int
    queued_messages: int
    queued_bytes: int
    unwritten_messages: int
    congestion_refusal_count: int
    deferred_messages: int
    deferred_bytes: int
    inbox_bytes: int
    send_credit_bytes: int
    round_trip_seconds: float
    last_connection_error: str

class TenantLimits:
    """What the clients with one certificate name may use. None means no limit."""

    weight: int
    max_sessions: int | None
    max_requests: int | None
    max_request_bytes: int | None
    def __init__(
        self,
        *,
        weight: int = 1,
        max_sessions: int | None = None,
        max_requests: int | None = None,
        max_request_bytes: int | None = None,
    ) -> None: ...

class TenantStatus:
    name: str
    limits: TenantLimits
    session_count: int
    dispatched_count: int  # Unconfirmed messages, including those that wait for receive.
    waiting_count: int
    inbox_bytes: int
    send_queue_bytes: int
    messages_received: int
    payload_bytes_received: int
    limit_refusal_count: int

class Metrics:
    messages_accepted: int
    messages_delivered: int
    session_resets: int
    overload_refusal_count: int
    calls_withdrawn: int
    send_queue_bytes: int
    peak_send_queue_bytes: int
    deferred_bytes: int  # Part of send_queue_bytes.
    inbox_bytes: int  # Includes the deliveries and replies that wait for receive.
    peak_inbox_bytes: int
    returned_bytes: int  # Of the messages in the reset notices that wait for receive.

class Session:
    """A handle to one session. Handles of one session are equal, and hashable."""

    peer_name: str
    peer_role: Literal["daemon", "monitor", "admin", "client"]  # From the peer's certificate.
    peer_client_id: str  # Empty unless the peer is a client.
    is_fenced: bool  # The peer is blocklisted or its key is revoked, so its work must be dropped.
    is_reset: bool
    def send(
        self,
        payload: _Payload,
        *,
        header: ReadableBuffer = b"",
        metadata: ReadableBuffer = b"",
        channel: int = 0,
        min_map_epoch: int = 0,
        timeout: float | None = None,
    ) -> int:
        """Queues the message and returns its sequence number on `channel` (0 to 7).

        Waits up to `timeout` for queue space. `header` has at most 64 bytes, and `metadata` 64 KiB.
        A daemon dispatches the message only once its map has `min_map_epoch`.
        """
    def call(
        self,
        payload: _Payload,
        *,
        header: ReadableBuffer = b"",
        metadata: ReadableBuffer = b"",
        channel: int = 0,
        min_map_epoch: int = 0,
        timeout: float,
    ) -> Delivery:
        """Sends a request and returns its confirmed reply.

        Raises RejectedError, TimedOutError, SessionResetError or PeerStuckError.
        """
    def start_call(
        self,
        payload: _Payload,
        *,
        header: ReadableBuffer = b"",
        metadata: ReadableBuffer = b"",
        channel: int = 0,
        min_map_epoch: int = 0,
        timeout: float,
    ) -> int:
        """Like call, but waits only for queue space. Returns the call_id of exactly one later CallResult."""
    def flush(self, timeout: float | None = None) -> None:
        """Waits until every accepted message is confirmed."""
    def close(self) -> None:
        """Ends the session without waiting. Both sides receive a ResetNotice."""
    def abort_connection(self) -> None:
        """Aborts the TCP connection. The session reconnects and replays."""
    def is_overloaded(self, channel: int = 0) -> bool:
        """Whether send would wait, because the channel's queues exceed target_queueing_delay."""
    def get_status(self) -> SessionStatus: ...
    def get_confirmed_sequence(self, channel: int = 0) -> int: ...

class _Message:
    sequence: int
    channel: int
    min_map_epoch: int
    header: bytes
    metadata: bytes
    payload: bytes  # A copy, which is kept from the second access. memoryview(delivery) makes none.

class Delivery(_Message):
    session: Session  # The session that carried the message, so a reply cannot cross a reset.
    peer_incarnation: int
    is_call: bool  # The peer waits for a reply.
    is_fenced: bool  # Like Session.is_fenced, and also for a forward whose client has been blocklisted since.
    deadline: float | None  # The time.monotonic() at which the call's timeout has expired.
    def confirm(self) -> None:
        """Required with confirm_on_receive=False: destroying an unconfirmed Delivery resets its session."""
    def send_or_defer(
        self,
        target: Session,
        payload: _Payload,
        *,
        header: ReadableBuffer = b"",
        metadata: ReadableBuffer = b"",
        channel: int | None = None,
        min_map_epoch: int = 0,
        timeout: float | None = None,
    ) -> None:
        """Sends now, or pauses this delivery's channel until `target` has space.

        Waits, for up to `timeout`, only while send_queue_limit_bytes is reached. `channel` must be above this
        delivery's. The default is the next one. Raises PeerStuckError.
        """
    def call_or_defer(
        self,
        target: Session,
        payload: _Payload,
        *,
        header: ReadableBuffer = b"",
        metadata: ReadableBuffer = b"",
        channel: int | None = None,
        min_map_epoch: int = 0,
        timeout: float,
    ) -> int:
        """Session.start_call, sent as by send_or_defer.

        While it is deferred, it is withdrawn by its timeout, by Messenger.cancel_call, by the reset of this
        delivery's session, or with "unavailable" if `target` is stuck.
        """
    def reply(
        self,
        payload: _Payload,
        *,
        header: ReadableBuffer = b"",
        metadata: ReadableBuffer = b"",
        channel: int | None = None,
        min_map_epoch: int = 0,
        timeout: float | None = None,
    ) -> bool:
        """send_or_defer to `session`. If is_call, it completes the peer's call.

        Returns False if the client was evicted, or the session is reset during the wait. Raises
        SessionResetError after any other reset. For a stuck daemon while memory is short, rejects a call and
        returns False, and otherwise raises PeerStuckError.
        """
    def reject(self, error: str = "unavailable") -> bool:
        """Answers a call with the name of a C++ ErrorCode, and confirms it.

        Returns False if the call already has an answer, or its session has ended.
        """
    def __buffer__(self, flags: int, /) -> memoryview:
        """memoryview(delivery) is the payload without a copy, aligned to payload_alignment_bytes."""

class CallResult:
    call_id: int
    session: Session
    reply: Delivery | None
    # "timed_out", "cancelled", "session_reset", "unavailable", "outcome_unknown", or the peer's error if
    # is_rejected. Without either flag, the peer may still execute the request.
    error: str | None
    is_rejected: bool
    rejection_reason: str  # The peer's text, which names a limit of TenantLimits that was reached.
    # The peer has a gap in that channel. Later messages wait until the thread or task that has received this
    # result calls receive again, or send, call or flush on that session.
    is_never_sent: bool

class Timer:
    def cancel(self) -> bool:
        """Returns True if the timer had not expired. receive then never returns it."""

class UnconfirmedMessage(_Message):
    is_maybe_delivered: bool  # False if it was never sent.

class ResetNotice:
    session: Session
    reason: str  # The name of the C++ ResetReason, such as "peer_restarted".
    # By channel, then in send order. Every other message was delivered. A rejection is not a message.
    unconfirmed: list[UnconfirmedMessage]

class Messenger:
    name: str
    client_id: str  # Empty unless it is a client. Equal for the clients of one process and name.
    incarnation: int
    listen_address: str
    def __init__(
        self,
        name: str,
        credentials: Credentials,
        *,
        data_directory: StrPath | None = None,
        listen_address: str = "0.0.0.0:0",
        peer_addresses: Mapping[str, str] | None = None,
        security: Literal["encrypted", "crc"] = "encrypted",
        confirm_on_receive: bool = True,
        send_queue_limit_bytes: int = ...,
        inbox_limit_bytes: int = ...,
        max_message_bytes: int = ...,
        session_timeout: float = 300.0,
        limit_wakeups: bool = False,
        channel_weights: Mapping[int, int] | None = None,
        payload_alignment_bytes: int = 1,
        channel_max_message_bytes: Sequence[int] = (),
        flush_timeout: float | None = 30.0,
        max_requests_in_progress: int = 64,
        target_queueing_delay: float = 0.15,
    ) -> None:
        """Without a `data_directory` the messenger is a client: it only dials, and may share its name."""
    def open_session(self, peer_name: str) -> Session:
        """After a reset, returns the reset handle until its ResetNotice has been received."""
    def set_peer_address(self, peer_name: str, address: str) -> None: ...
    def receive(self, timeout: float | None = None) -> Delivery | ResetNotice | CallResult | Timer | None:
        """Returns the next event, or None after `timeout`. Raises ClosedError once closed and drained.

        Raises InvalidArgumentError as a job of asyncio.to_thread or run_in_executor.
        """
    def receive_batch(
        self, max_count: int = 256, timeout: float | None = None
    ) -> list[Delivery | ResetNotice | CallResult | Timer]:
        """Like receive, but returns up to `max_count` events. Waits only for the first.

        A batch has the deliveries of at most one client, which bounds the memory of unread reset notices.
        """
    async def receive_async(self) -> Delivery | ResetNotice | CallResult | Timer:
        """Like receive. If it is cancelled, as by asyncio.timeout, the event stays queued."""
    async def receive_batch_async(
        self, max_count: int = 256
    ) -> list[Delivery | ResetNotice | CallResult | Timer]: ...
    def start_timer(self, delay: float) -> Timer:
        """Returns a Timer, which receive returns after `delay`."""
    def cancel_call(self, call_id: int) -> bool:
        """Ends the call with "cancelled". Returns False if it had ended. A sent request is delivered."""
    def get_metrics(self) -> Metrics: ...
    def get_max_message_bytes(self, channel: int = 0) -> int: ...
    def list_sessions(self) -> list[SessionStatus]: ...
    def list_slow_calls(self) -> list[SlowCall]:
        """The recent calls, in both directions, that took 0.1 s or longer."""
    def list_tenants(self) -> list[TenantStatus]: ...
    def set_tenant_limits(self, limits: Mapping[str, TenantLimits]) -> None:
        """Replaces all limits. A key is a certificate name, or the start of one followed by "*"."""
    def replace_credentials(self, credentials: Credentials) -> None: ...
    def close(self) -> None:
        """Resets every session. Their notices can still be received. Flush first to lose nothing."""
    def __enter__(self) -> Self: ...
    def __exit__(self, *exception_info: object) -> None:
        """Flushes every session for up to `flush_timeout`, and closes.

        Raises UnconfirmedMessagesError if a ResetNotice that was not received returns a message. If the block
        raised an exception, closes at once, and reports by a RuntimeWarning and a note on that exception
        instead. After a cancellation, it first flushes for up to 2 s.

        Skips a session whose failure has been reported: by flush, by SessionResetError, or as the failure of
        each call that is unconfirmed. An exception counts only in the thread, task or executor job that
        entered the block.
        """
    async def __aenter__(self) -> Self: ...
    async def __aexit__(self, *exception_info: object) -> None: ...

class KeyValue:
    key: bytes
    value: bytes
    version: int  # The number of the write that set the value.

class WriteResult:
    index: int
    is_applied: bool  # False if the condition failed, or if a delete found no key.
    previous_version: int  # 0 if the key did not exist.
    def __bool__(self) -> bool:
        """Returns is_applied."""

class SlowCall:
    peer_name: str
    is_incoming: bool
    channel: int
    result: str  # replied, rejected, unanswered, waiting, or an error code.
    start_time: float  # As time.monotonic().
    total_time: float
    slowest_stage: str
    stage_times: dict[str, float]  # The keys are send_queue, peer, inbox and handler.

class Quota:
    """A limit is None where this quota does not set it."""

    name: str
    max_bytes: int | None
    max_leases: int | None
    max_watches: int | None
    weight: int | None
    max_sessions: int | None
    max_requests: int | None
    max_request_bytes: int | None

class QuotaUsage:
    name: str
    stored_bytes: int  # Of the keys that this certificate name has written last.
    result_bytes: int  # Of its stored transaction results.
    lease_count: int
    watch_count: int
    limits: Quota  # Those that apply to it, including the defaults.

class QuotaList:
    quotas: list[Quota]
    usages: list[QuotaUsage]

class ClusterEvent:
    number: int
    time: float  # Seconds since 1970, from the leader's clock.
    kind: str  # daemon, settings, map_value, blocklist, monitors, access or quota.
    subjects: list[str]
    change: str
    cause: str  # Empty for a request.
    actor: str  # The certificate name that has requested the change, if any.
    details: str
    map_epoch: int  # 0 unless it has changed the map.

class EventList:
    events: list[ClusterEvent]  # Oldest first.
    discarded_time: float | None  # Of the latest discarded event that might match.

class BackupStatus:
    monitor_name: str  # The monitor that provides the store.
    version: int  # The file holds exactly the writes up to this one. 0 until that monitor has answered.
    copied_bytes: int
    total_bytes: int

class KeyVersionEquals:
    def __init__(self, key: _Text, version: int) -> None:
        """Version 0 means that the key must not exist."""

class KeyValueEquals:
    def __init__(self, key: _Text, value: _Text) -> None: ...

class MapEpochEquals:
    def __init__(self, epoch: int) -> None: ...

class GetValue:
    def __init__(self, key: _Text) -> None: ...

class PutValue:
    def __init__(self, key: _Text, value: _Text, *, lease_id: int = 0) -> None:
        """With `lease_id`, the key is deleted when that lease ends, unless it is written again before."""

class DeleteKey:
    def __init__(self, key: _Text) -> None: ...

class DeletePrefix:
    def __init__(self, prefix: _Text) -> None: ...

class TransactionResult:
    index: int  # The version of each key that it has set.
    is_applied: bool
    failed_condition_index: int | None
    deleted_key_count: int
    entries: list[KeyValue | None]  # One for each GetValue.
    def __bool__(self) -> bool:
        """Returns is_applied."""

class ListPage:
    entries: list[KeyValue]
    has_more: bool
    index: int

class KeyChange:
    key: bytes
    value: bytes | None  # None if the key was deleted.
    version: int
    is_last_in_batch: bool  # If False, the next change is of the same transaction, and has arrived.

class Watch:
    """Yields each change once, in order. Raises Error (not_found) if it falls behind the leader's log.

    While no quorum answers it raises Error (unavailable). Reading on then continues without a gap.
    """

    version: int  # Every change up to this one has been returned.
    def wait_for_change(self, timeout: float | None = None) -> KeyChange | None: ...
    async def wait_for_change_async(self) -> KeyChange:
        """If it is cancelled, the change stays queued."""
    def __iter__(self) -> Self: ...
    def __next__(self) -> KeyChange: ...

class LeaseInfo:
    id: int
    owner_name: str  # The certificate name that it was granted to.
    ttl: float
    remaining_ttl: float
    key_count: int

class Lease:
    """Is renewed in the background. The end of its `with` block or its last reference revokes it."""

    id: int
    is_valid: bool  # A hint: the monitors have confirmed a renewal that was sent within the last TTL.
    has_ended: bool  # It is known to have expired or been revoked, which is permanent.
    def wait_until_invalid(self, timeout: float | None = None) -> bool:
        """Returns False after `timeout`."""
    def revoke(self) -> None: ...
    def detach(self) -> None:
        """Stops the renewals, so that the lease expires unless renew_lease continues them."""
    def __enter__(self) -> Self: ...
    def __exit__(self, *exception_info: object) -> None: ...

class Lock:
    """A held lock. The end of its `with` block or its last reference releases it."""

    key: bytes
    fencing_token: int  # KeyVersionEquals(key, fencing_token) holds only while this lock is held.
    is_held: bool  # A hint, as Lease.is_valid is.
    def wait_until_lost(self, timeout: float | None = None) -> bool:
        """Returns False after `timeout`."""
    def release(self) -> None: ...
    def hand_over(self) -> None:
        """Releases it, and its next take-over does not fence this process. Every write must be answered."""
    def __enter__(self) -> Self: ...
    def __exit__(self, *exception_info: object) -> None: ...

class ElectedLeader:
    name: bytes
    fencing_token: int

class MonitorStatus:
    name: str
    address: str
    state: str  # unreachable, recovering, syncing, follower, candidate, leader, learner, nonmember or failed.
    wait_reason: str
    leader_name: str
    term: int
    applied_index: int
    version: str
    feature_version: int
    session_refusal: str
    member_names: list[str]
    member_list_mismatch: str
    is_rollback_reported: bool

class DaemonInfo:
    name: str
    host: str
    address: str
    incarnation: int
    state: Literal["up", "stalled", "down", "retired"]
    cause: str
    is_unresponsive: bool
    unresponsive_cause: Literal["unanswered_probes", "connecting"] | None
    is_slow: bool
    """It answers several times as slowly as other daemons. Prefer another where there is a choice."""
    is_available: bool
    """It is up and not unresponsive, so it should get work."""
    is_held: bool
    version: str
    labels: dict[str, str]
    client_address: str | None

class MapValue:
    key: str
    value: bytes | None
    """None in a change that deletes the key."""
    epoch: int
    """The map epoch of its latest change."""

class MapValueResult:
    """True if is_applied."""

    epoch: int
    is_applied: bool
    def __bool__(self) -> bool: ...

class BlocklistEntry:
    client_id: str
    duration: float
    """0 in a change that removes the entry."""
    epoch: int
    remaining_time: float
    """Set only by list_blocklist."""

class ClusterMap:
    epoch: int
    daemons: list[DaemonInfo]
    values: list[MapValue]
    blocklist: list[BlocklistEntry]

class MapChange:
    """All that one epoch has changed."""

    epoch: int
    daemons: list[DaemonInfo]
    removed_daemons: list[str]
    values: list[MapValue]
    blocklist: list[BlocklistEntry]

class ClusterClient(Messenger):
    """A Messenger that follows the cluster map, and so reaches each daemon by its name."""

    def __init__(
        self,
        config_path: StrPath,
        *,
        confirm_on_receive: bool = True,
        flush_timeout: float | None = 30.0,
        client_index: int = 0,
    ) -> None:
        """With another `client_index`, it gets another client_id."""
    def wait_for_map(self, timeout: float | None = None, *, min_epoch: int = 0) -> None:
        """Waits until the client has a map with at least `min_epoch`. Raises TimeoutError."""
    def get_monitor_client(self) -> MonitorClient:
        """The store, on the session that carries the map. It works until this client is closed."""
    def get_map_epoch(self) -> int: ...
    def get_map(self) -> ClusterMap:
        """Copies the daemons and the values of one epoch."""
    def find_daemon(self, name: str) -> DaemonInfo | None: ...
    def find_map_value(self, key: str) -> MapValue | None: ...
    def is_blocklisted(self, client_id: str) -> bool: ...
    def list_map_changes(self, after_epoch: int, timeout: float = 10.0) -> list[MapChange]:
        """Asks a monitor for every epoch after `after_epoch`, which must be among the last 500."""

class MonitorClient:
    """Finds the leader and retries across failovers. A retried write is applied once."""

    client_id: str  # Equal to that of a ClusterClient of this process with the same name and client_index.
    def __init__(
        self, config_path: StrPath, *, request_timeout: float = 10.0, client_index: int = 0
    ) -> None: ...
    def get_value(self, key: _Text) -> KeyValue | None: ...
    def put_value(self, key: _Text, value: _Text) -> WriteResult: ...
    def delete_key(self, key: _Text) -> WriteResult: ...
    def compare_and_set(
        self,
        key: _Text,
        value: _Text | None,
        *,
        expected_version: int | None = None,
        expected_value: _Text | None = None,
    ) -> WriteResult:
        """Sets the key, or deletes it if `value` is None. expected_version=0 means that it must not exist."""
    def commit_transaction(
        self,
        operations: Sequence[GetValue | PutValue | DeleteKey | DeletePrefix],
        *,
        conditions: Sequence[KeyVersionEquals | KeyValueEquals | MapEpochEquals] = (),
    ) -> TransactionResult:
        """If all conditions hold, runs the operations in order, atomically. Otherwise only the gets run."""
    def list_keys(
        self, prefix: _Text = "", *, start_after: _Text = "", limit: int = 1000, keys_only: bool = False
    ) -> ListPage: ...
    def watch_prefix(self, prefix: _Text = "", *, after_version: int | None = None) -> Watch: ...
    def grant_lease(self, ttl: float) -> Lease: ...
    def renew_lease(self, lease_id: int) -> LeaseInfo:
        """Raises Error (not_found) if the lease has ended, as revoke_lease does."""
    def revoke_lease(self, lease_id: int) -> None: ...
    def list_leases(self) -> list[LeaseInfo]: ...
    def acquire_lock(
        self, key: _Text, value: _Text = "", *, ttl: float = 10.0, timeout: float | None = None
    ) -> Lock:
        """Waits behind all earlier callers until `key` does not exist, and sets it. Raises TimedOutError."""
    def acquire_leadership(
        self, key: _Text, candidate_name: _Text, *, ttl: float = 10.0, timeout: float | None = None
    ) -> Lock:
        """Like acquire_lock. Releasing the lock resigns."""
    def take_over_locks(
        self,
        keys: Sequence[_Text],
        *,
        ttl: float = 10.0,
        timeout: float | None = None,
        fence_duration: float = 3600.0,
    ) -> tuple[list[Lock], int]:
        """Takes all the locks and fences their previous holders. Returns them, and the fence's map epoch."""
    def wait_for_leader(
        self, key: _Text, *, after_token: int = 0, timeout: float | None = None
    ) -> ElectedLeader:
        """Returns the current leader, once its fencing token exceeds `after_token`."""
    def set_quota(
        self,
        name: str,
        *,
        max_bytes: int | None = None,
        max_leases: int | None = None,
        max_watches: int | None = None,
        weight: int | None = None,
        max_sessions: int | None = None,
        max_requests: int | None = None,
        max_request_bytes: int | None = None,
    ) -> None:
        """`name` is a certificate name, or the start of one followed by "*". None keeps a limit."""
    def remove_quota(self, name: str) -> None: ...
    def list_quotas(self) -> QuotaList:
        """Without an admin.* certificate, returns only the caller's usage."""
    def list_events(
        self, *, min_time: float = 0, after_number: int = 0, kind: str | None = None, subject: str = ""
    ) -> EventList:
        """Needs an admin.* certificate."""
    def get_monitor_statuses(self) -> list[MonitorStatus]: ...
    def write_backup(
        self, path: StrPath, *, on_progress: Callable[[BackupStatus], object] | None = None
    ) -> BackupStatus:
        """Replaces `path` by a backup with every write that was confirmed before the call.

        Needs an admin.* certificate. Any exception, also one from `on_progress`, leaves `path` unchanged.
        """
    def get_map_epoch(self) -> int: ...
    def list_daemons(self) -> list[DaemonInfo]: ...
    def get_map(self) -> ClusterMap: ...
    def get_map_value(self, key: str) -> MapValue | None: ...
    def set_map_value(
        self,
        key: str,
        value: _Text | None,
        *,
        expected_map_epoch: int | None = None,
        expected_value_epoch: int | None = None,
    ) -> MapValueResult:
        """None deletes the value. expected_value_epoch=0 requires that it does not exist."""
    def list_map_changes(self, after_epoch: int | None = None) -> list[MapChange]:
        """Returns every epoch after `after_epoch`. By default, the last 500, which the monitors keep."""
    def blocklist_client(self, client_id: str, duration: float = 3600.0) -> int:
        """Fences that client process, and returns the map epoch from which daemons refuse it."""
    def unblocklist_client(self, client_id: str) -> int: ...
    def list_blocklist(self) -> list[BlocklistEntry]: ...
    def remove_daemons(self, names: Sequence[str]) -> int:
        """Removes retired daemons, and returns the map epoch that holds the change."""
    def mark_daemons_down(self, names: Sequence[str]) -> int:
        """Returns the map epoch that holds the change."""
    def retire_daemons(self, names: Sequence[str]) -> int:
        """Returns the map epoch that holds the change."""
    def close(self) -> None: ...
    def __enter__(self) -> Self: ...
    def __exit__(self, *exception_info: object) -> None: ...
