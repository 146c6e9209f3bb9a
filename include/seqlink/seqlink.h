// The C API of libseqlink.so, for C99 and later. docs/guides/c.md has a complete program. The C++ headers
// beside this one describe each operation's semantics and errors in full.
//
// Errors. A function that returns seqlink_status checks its arguments. If it fails, it has no effect, writes
// no output and never runs its callback, and seqlink_get_error_message names the cause. No C++ exception
// leaves the library. Any other function accepts a NULL handle, and then returns 0 or NULL, or does nothing.
//
// Each function states its thread safety with one of these terms:
//   Any thread   Also concurrently, and in a callback. It does not wait for the network.
//   Blocks       Any thread without a loop. It waits for the network.
//   Loop thread  Only the thread that has attached the loop.
// No thread may use a handle while, or after, another one frees it.
//
// Callbacks run inside seqlink_process_events, or last inside seqlink_close_context. They must not block,
// throw or longjmp. Those of a session run on its peer's shard, and all others on shard 0. The exception is a
// seqlink_release_callback.
//
// Ownership. The library copies its inputs before it returns, except for the memory that is passed with a
// seqlink_release_callback. A `const` pointer that a callback receives is borrowed: it and all that it points
// to are valid until the callback returns. A handle that is not `const` is owned: free it exactly once, with
// the function that its creator names. Owned handles, except a loop, may outlive their context.
//
// Compatibility. Later releases with the same soname add functions, status codes and trailing struct members.
// An input struct starts with `struct_size`: set it to the struct's sizeof, and zero the members that you do
// not use. Only the library allocates an output struct, so its arrays hold pointers.
#ifndef SEQLINK_SEQLINK_H
#define SEQLINK_SEQLINK_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

// NOLINTBEGIN(modernize-use-using, readability-identifier-naming): these are C declarations.

// ---- Errors and common types ----

// SEQLINK_OK, or the code of that name in error.h.
typedef int32_t seqlink_status;
enum {
  SEQLINK_OK = 0,
  SEQLINK_WOULD_BLOCK = 1,
  SEQLINK_SESSION_RESET = 2,
  SEQLINK_MESSAGE_TOO_LARGE = 3,
  SEQLINK_SHUTTING_DOWN = 4,
  SEQLINK_TIMED_OUT = 5,
  SEQLINK_CALLED_IN_HANDLER = 6,
  SEQLINK_INVALID_ARGUMENT = 7,
  SEQLINK_NOT_FOUND = 8,
  SEQLINK_ALREADY_EXISTS = 9,
  SEQLINK_PERMISSION_DENIED = 10,
  SEQLINK_UNAVAILABLE = 11,
  SEQLINK_OUTCOME_UNKNOWN = 12,
  SEQLINK_IO_ERROR = 13,
  SEQLINK_CORRUPT_DATA = 14,
  SEQLINK_PROTOCOL_ERROR = 15,
  SEQLINK_CONNECTION_REFUSED = 16,
  SEQLINK_RESOURCE_EXHAUSTED = 17,
  SEQLINK_USED_AFTER_FORK = 18,
  SEQLINK_CANCELLED = 19,
  SEQLINK_FENCED = 20,
  SEQLINK_STALE_MAP_EPOCH = 21,
};

#define SEQLINK_NO_TIMEOUT UINT64_MAX
#define SEQLINK_CHANNEL_COUNT 8
#define SEQLINK_MAX_HEADER_BYTES 64
#define SEQLINK_CLIENT_ID_BYTES 82

// Arbitrary bytes, without a terminator. `data` may be NULL if `size` is 0.
typedef struct seqlink_bytes {
  const void* data;
  size_t size;
} seqlink_bytes;

typedef struct seqlink_context seqlink_context;  // One process: a daemon or a client.
typedef struct seqlink_loop seqlink_loop;
typedef struct seqlink_session seqlink_session;
typedef struct seqlink_payload seqlink_payload;  // Immutable, reference-counted bytes.
typedef struct seqlink_call seqlink_call;
typedef struct seqlink_watch seqlink_watch;
typedef struct seqlink_lease seqlink_lease;
typedef struct seqlink_lock seqlink_lock;
typedef struct seqlink_wait seqlink_wait;  // For a lock or a leader.
typedef struct seqlink_retry_budget seqlink_retry_budget;

// The library no longer uses the caller's memory. It runs exactly once, on a loop thread or on a thread of
// the library, so it must be thread-safe.
typedef void (*seqlink_release_callback)(void* user_data);

// Any thread. These two return static strings, such as "0.5.0" and "would_block".
const char* seqlink_get_version(void);
const char* seqlink_get_status_name(seqlink_status status);
// Any thread. Describes this thread's latest failure, or the failed status that the running callback has
// received. The library owns the text, which is valid until this thread's next call into the library.
const char* seqlink_get_error_message(void);
// Any thread. Borrows `text`, without its terminator.
seqlink_bytes seqlink_view_string(const char* text);

// ---- What callbacks receive ----

typedef struct seqlink_stored_message {
  seqlink_bytes payload;
  seqlink_bytes header;
  seqlink_bytes metadata;
  const seqlink_payload* shared_payload;  // The same bytes as `payload`, to send or keep without a copy.
  uint64_t sequence;
  uint64_t min_map_epoch;
  uint32_t channel;
} seqlink_stored_message;

// A received message. It is confirmed when its callback returns, unless that calls seqlink_defer_delivery.
typedef struct seqlink_delivery {
  const seqlink_stored_message* message;
  const seqlink_session* session;
  uint64_t peer_incarnation;
  bool is_call;  // The peer waits for seqlink_reply_to_delivery or seqlink_reject_delivery.
} seqlink_delivery;

typedef struct seqlink_unconfirmed_message {
  const seqlink_stored_message* message;
  bool is_never_sent;  // Otherwise it may have been delivered.
} seqlink_unconfirmed_message;

typedef struct seqlink_reset_notice {
  const char* reason;                                  // The name of a ResetReason, such as "peer_restarted".
  const seqlink_unconfirmed_message* const* messages;  // By channel, and then in send order.
  size_t message_count;
} seqlink_reset_notice;

typedef struct seqlink_daemon {
  const char* name;
  const char* host;
  const char* address;  // IP:PORT.
  const char* state;    // "up", "down" or "retired".
  const char* cause;    // The name of a StateCause, such as "crash".
  uint64_t incarnation;
  uint64_t state_epoch;
  const char* const* label_keys;
  const char* const* label_values;
  size_t label_count;
  bool is_available;  // Up and not unresponsive. Fail over from it while this is false.
  bool is_unresponsive;
  bool is_slow;
  bool is_stalled;
  bool is_held;
} seqlink_daemon;

// A key of the store, or a value of the map.
typedef struct seqlink_entry {
  seqlink_bytes key;
  seqlink_bytes value;
  uint64_t version;  // The number of its latest write. For a value of the map, the epoch of that.
  bool exists;       // False for a deletion, or if a get has found no key.
} seqlink_entry;

// A client process that the daemons and the monitors refuse.
typedef struct seqlink_blocklist_entry {
  const char* client_id;
  uint64_t duration_ms;  // From `epoch` until it expires. 0 in a change that removes the entry.
  uint64_t epoch;
} seqlink_blocklist_entry;

// The map at `epoch`, or the part of it that has changed.
typedef struct seqlink_map {
  uint64_t epoch;
  const seqlink_daemon* const* daemons;
  size_t daemon_count;
  const seqlink_entry* const* values;
  size_t value_count;
  const char* const* removed_daemons;
  size_t removed_daemon_count;
  const seqlink_blocklist_entry* const* blocklist;
  size_t blocklist_count;
} seqlink_map;

// ---- The context and its loops ----

// The caller's memory, divided into buffers for received payloads. See docs/guides/buffers.md.
typedef struct seqlink_buffer_region {
  size_t struct_size;
  void* memory;
  size_t memory_bytes;
  size_t buffer_bytes;
  size_t min_payload_bytes;  // A smaller payload does not take one of these buffers.
} seqlink_buffer_region;

// A process without monitors. It has sessions, but no map and no keys. The members are those of
// MessengerConfig in config.h, and 0 or NULL stands for the default.
typedef struct seqlink_standalone_config {
  size_t struct_size;
  const char* name;
  const char*
      credentials_directory;   // With ca.crt, NAME.crt and NAME.key, as `seqlink credentials` writes it.
  const char* data_directory;  // Required unless is_client is set.
  const char* listen_address;  // HOST:PORT.
  bool is_client;
  size_t send_queue_limit_bytes;
  size_t inbox_limit_bytes;
  uint64_t session_timeout_ms;
} seqlink_standalone_config;

// Only struct_size is required, and either config_path or standalone_config.
typedef struct seqlink_options {
  size_t struct_size;
  const char* config_path;  // A seqlink.toml. Its name decides whether the process is a daemon or a client.
  void* user_data;          // The first argument of each callback in this struct.

  // Without it, a message that is not the reply to a call resets its session.
  void (*on_message)(void* user_data, const seqlink_delivery* delivery);
  void (*on_reset)(void* user_data, const seqlink_session* session, const seqlink_reset_notice* notice);
  // A send that this session has refused is now likely to be accepted.
  void (*on_writable)(void* user_data, const seqlink_session* session);
  // Gets the whole map first, and then the entries that have changed.
  void (*on_map_change)(void* user_data, const seqlink_map* changes);
  // This daemon's incarnation has ended. Unless is_booting_again, it waits for seqlink_boot_again.
  void (*on_retired)(void* user_data, const char* cause, bool is_booting_again);

  size_t shard_count;           // Each needs a loop. The default is 1. It replaces dispatch_threads.
  uint64_t request_timeout_ms;  // Of requests to the monitors. The default is 10,000.
  uint64_t client_index;        // Contexts with the same name and index share one client ID in this process.

  // The regions' memory must stay valid until on_regions_release runs, or seqlink_open_context fails.
  const seqlink_buffer_region* receive_regions;
  size_t receive_region_count;
  seqlink_release_callback on_regions_release;

  const seqlink_standalone_config* standalone_config;
  // Reports the latest state. The session outlives its connections, so it needs no reaction.
  void (*on_connection_change)(void* user_data, const seqlink_session* session, bool is_connected);
  // Returns the shard of a new peer, modulo shard_count. It runs on any thread, and must neither block nor
  // call the library. Without it, the shards take turns.
  size_t (*choose_shard)(void* user_data, const char* peer_name);
} seqlink_options;

// Any thread. Reads the configuration and starts to connect. Free *context with seqlink_close_context.
seqlink_status seqlink_open_context(const seqlink_options* options, seqlink_context** context);
// Any thread, but not in a callback (CALLED_IN_HANDLER). Detach every loop first (INVALID_ARGUMENT). Resets
// the sessions, runs all outstanding callbacks on this thread, and frees `context`. It waits for the requests
// that have a thread of their own, for a few times request_timeout_ms if the monitors are unreachable.
// A daemon drains first, for at most its drain_timeout_s: this thread runs the callbacks of every shard,
// on_message too, until the peers know of the shutdown and the calls in progress have ended.
seqlink_status seqlink_close_context(seqlink_context* context);
// Blocks, also on a loop thread, until a daemon has joined or a client has the map. Calling it is optional,
// because messages and requests queue meanwhile.
seqlink_status seqlink_wait_until_ready(seqlink_context* context, uint64_t timeout_ms);
// Any thread. The ID by which this client can be blocklisted, or "" for a daemon. The context owns it.
const char* seqlink_get_client_id(const seqlink_context* context);
// Any thread. Starts a new incarnation of a retired daemon.
seqlink_status seqlink_boot_again(seqlink_context* context);
// Any thread. Tells a standalone context where to dial a peer. `address` is IP:PORT, or HOST:PORT.
seqlink_status seqlink_set_peer_address(seqlink_context* context, const char* peer_name, const char* address);
// Any thread. The port on which a daemon listens.
uint16_t seqlink_get_listen_port(const seqlink_context* context);
// Any thread. The largest payload that `channel` carries, or 0 if there is no such channel.
size_t seqlink_get_max_message_bytes(const seqlink_context* context, uint32_t channel);

// Makes the calling thread the loop thread of one shard. Free *loop with seqlink_detach_loop.
seqlink_status seqlink_attach_loop(seqlink_context* context, size_t shard_index, seqlink_loop** loop);
// Loop thread, but not in a callback. Frees `loop`. Another thread may then attach.
seqlink_status seqlink_detach_loop(seqlink_loop* loop);
// Any thread. The descriptor is readable whenever seqlink_process_events is due, also for a timer. Poll it
// level-triggered. The loop owns it, so neither read nor close it. Returns -1 for NULL.
int seqlink_get_descriptor(const seqlink_loop* loop);
// Loop thread, but not in a callback. Reads the sockets, runs a bounded number of callbacks, and writes what
// they have sent. If that is for many peers, the descriptor stays readable and later calls write the rest. It
// does not wait. To its peers, a process that stops calling this is paused.
seqlink_status seqlink_process_events(seqlink_loop* loop);

// ---- Payloads ----

// Any thread. Uses the caller's memory, which must stay unchanged until on_release runs: after *payload and
// its clones are freed, and every message with it is confirmed or has ended. on_release may be NULL. Free
// *payload with seqlink_free_payload, at the earliest when the sends have returned.
seqlink_status seqlink_wrap_buffer(seqlink_bytes bytes, seqlink_release_callback on_release, void* user_data,
                                   seqlink_payload** payload);
// Any thread. The concatenation of `segments`, without a copy. Free *payload with seqlink_free_payload.
seqlink_status seqlink_gather_segments(const seqlink_payload* const* segments, size_t segment_count,
                                       seqlink_payload** payload);
// Any thread. Keeps the bytes of `payload` valid until you pass the result to seqlink_free_payload.
seqlink_payload* seqlink_clone_payload(const seqlink_payload* payload);
// Any thread.
void seqlink_free_payload(seqlink_payload* payload);

// ---- Sessions and calls ----

typedef struct seqlink_message {
  size_t struct_size;
  seqlink_bytes payload;                  // Is copied.
  const seqlink_payload* shared_payload;  // In place of `payload`, and is not copied.
  seqlink_bytes header;                   // At most SEQLINK_MAX_HEADER_BYTES.
  seqlink_bytes metadata;                 // At most 64 KiB.
  uint32_t channel;                       // Work for channel c may wait only for channels above c.
  uint64_t min_map_epoch;  // The receiver dispatches the message only once its map has this epoch.
} seqlink_message;

typedef struct seqlink_call_result {
  const seqlink_delivery* reply;  // NULL unless the status is SEQLINK_OK.
  bool is_never_sent;             // Otherwise the peer may still execute a request that has failed.
  bool is_rejected;  // The status is the one that the peer, or a tenant's limit there, has chosen.
  seqlink_bytes rejection_reason;  // The peer's text. It may be empty.
} seqlink_call_result;

// The members are those of SessionStatus in status.h.
typedef struct seqlink_session_status {
  bool is_connected;
  bool is_reset;
  // Why the latest connection or attempt has ended, or SEQLINK_OK and "". If calls time out, look here: a
  // peer that refuses the session gives PERMISSION_DENIED or RESOURCE_EXHAUSTED, and the library keeps
  // dialing.
  seqlink_status connection_error;
  const char* connection_error_message;
  uint64_t peer_incarnation;
  uint64_t connection_count;
  uint64_t queued_messages;
  uint64_t queued_bytes;
  uint64_t inbox_bytes;
  uint64_t round_trip_time_us;
} seqlink_session_status;

typedef void (*seqlink_call_callback)(void* user_data, seqlink_status status,
                                      const seqlink_call_result* result);

// Any thread. Returns the session with `peer_name`, and dials if there is none. Free *session with
// seqlink_free_session.
seqlink_status seqlink_open_session(seqlink_context* context, const char* peer_name,
                                    seqlink_session** session);
// Any thread. Another handle to the same session. Free it with seqlink_free_session.
seqlink_session* seqlink_clone_session(const seqlink_session* session);
// Any thread. Frees the handle. The session stays open.
void seqlink_free_session(seqlink_session* session);
// Any thread. Ends the session, and on_reset follows on both sides. The handle stays valid.
void seqlink_close_session(const seqlink_session* session);
// Any thread. The handle owns the name.
const char* seqlink_get_peer_name(const seqlink_session* session);
// Any thread. Unique within the process, and equal for all handles of one session.
uint64_t seqlink_get_session_id(const seqlink_session* session);
// Any thread. The role that the peer's certificate proves: "daemon", "monitor", "admin" or "client".
const char* seqlink_get_peer_role(const seqlink_session* session);
// Any thread. The shard that runs the session's callbacks.
size_t seqlink_get_shard_index(const seqlink_session* session);
// Any thread. Free *status with seqlink_free_session_status.
seqlink_status seqlink_copy_session_status(const seqlink_session* session, seqlink_session_status** status);
void seqlink_free_session_status(seqlink_session_status* status);
// Any thread. Writes the peer's client ID with a terminator, or "" if it has none. `client_id` must have room
// for SEQLINK_CLIENT_ID_BYTES.
seqlink_status seqlink_copy_peer_client_id(const seqlink_session* session, char* client_id,
                                           size_t capacity_bytes);
// Any thread. Whether the peer's work must be dropped, because it is blocklisted or its key is revoked. Call
// it under the lock that orders your writes.
bool seqlink_is_fenced(const seqlink_session* session);

// Any thread. Queues `message`, and stores its number in *sequence unless that is NULL. Errors: WOULD_BLOCK
// or UNAVAILABLE (on_writable follows both), SESSION_RESET, MESSAGE_TOO_LARGE, SHUTTING_DOWN.
seqlink_status seqlink_send_message(const seqlink_session* session, const seqlink_message* message,
                                    uint64_t* sequence);
// Any thread. Sends a request, and runs `callback` exactly once. It has the errors of seqlink_send_message.
// Unless `call` is NULL, *call is set before the callback runs. Free it with seqlink_free_call.
seqlink_status seqlink_start_call(const seqlink_session* session, const seqlink_message* request,
                                  uint64_t timeout_ms, seqlink_call_callback callback, void* user_data,
                                  seqlink_call** call);
// Any thread. The callback soon gets CANCELLED. Returns false if the call had ended. The handle stays valid.
bool seqlink_cancel_call(const seqlink_call* call);
// Any thread. Frees the handle. The call continues.
void seqlink_free_call(seqlink_call* call);
// Any thread. Runs `function` at once, and writes what it sends with one system call for each peer. Callbacks
// need no batch.
seqlink_status seqlink_run_send_batch(void (*function)(void* user_data), void* user_data);

// Blocks until the peer has confirmed every accepted message.
seqlink_status seqlink_flush_session(const seqlink_session* session, uint64_t timeout_ms);
// Any thread. Asks the peer to confirm the accepted messages as soon as it has delivered them.
void seqlink_request_confirmation(const seqlink_session* session);
// Any thread. Every message of `channel` up to *sequence was delivered.
seqlink_status seqlink_get_confirmed_sequence(const seqlink_session* session, uint32_t channel,
                                              uint64_t* sequence);
// Any thread. Whether `channel` refuses messages because their queueing delay is too long.
seqlink_status seqlink_is_overloaded(const seqlink_session* session, uint32_t channel, bool* is_overloaded);
// Any thread. Stops or resumes on_message for one channel. The peer sees backpressure. The pause belongs
// to the session: any handle can end it, and freeing a handle does not.
seqlink_status seqlink_set_delivery_paused(const seqlink_session* session, uint32_t channel, bool is_paused);

// Any thread. Limits retries to a share of the requests, such as 0.1, and min_retries_per_second besides, so
// that they cannot multiply an overload. Free the result with seqlink_free_retry_budget.
seqlink_retry_budget* seqlink_create_retry_budget(double retries_per_request, double min_retries_per_second);
// Any thread. Call the first for each first attempt, and the second before each further one.
void seqlink_record_request(seqlink_retry_budget* budget);
bool seqlink_try_acquire_retry(seqlink_retry_budget* budget);
void seqlink_free_retry_budget(seqlink_retry_budget* budget);

// ---- Deliveries ----
//
// The first three send on behalf of `delivery`, on a channel above its own, and never fail with WOULD_BLOCK.
// If the target is full, the message is deferred and the delivery's channel pauses. Any thread may call them
// for a deferred delivery. One without a loop then waits up to 30 s while the deferred messages are at their
// limit.

// The peer's call callback gets `message`, or its on_message if the delivery is no call.
seqlink_status seqlink_reply_to_delivery(const seqlink_delivery* delivery, const seqlink_message* message);
seqlink_status seqlink_send_or_defer(const seqlink_delivery* delivery, const seqlink_session* target,
                                     const seqlink_message* message);
// `callback` and `call` are as in seqlink_start_call.
seqlink_status seqlink_call_or_defer(const seqlink_delivery* delivery, const seqlink_session* target,
                                     const seqlink_message* request, uint64_t timeout_ms,
                                     seqlink_call_callback callback, void* user_data, seqlink_call** call);
// Any thread. Answers a call with the status `error`, and the first 200 bytes of `reason`, which may be NULL.
seqlink_status seqlink_reject_delivery(const seqlink_delivery* delivery, seqlink_status error,
                                       const char* reason);
// Any thread. seqlink_is_fenced of its session. For a message that a daemon has forwarded, also whether its
// client has been blocklisted since. The session then stays open, so reject the call.
bool seqlink_is_delivery_fenced(const seqlink_delivery* delivery);
// Any thread. The time until the caller's timeout expires, or SEQLINK_NO_TIMEOUT. At 0, nobody waits for a
// reply.
uint64_t seqlink_get_remaining_time_ms(const seqlink_delivery* delivery);
// Only in the callback that has received `delivery`, and only once. *deferred keeps the message and its
// session without a copy. Free it with one of the next two functions.
seqlink_status seqlink_defer_delivery(const seqlink_delivery* delivery, seqlink_delivery** deferred);
// Any thread. Confirms the message, and frees `deferred`.
seqlink_status seqlink_confirm_delivery(seqlink_delivery* deferred);
// Any thread. Frees `deferred` unconfirmed, which resets the session, so that the sender gets the message
// back.
seqlink_status seqlink_abandon_delivery(seqlink_delivery* deferred);

// ---- The map ----
//
// From here on, a standalone context has an empty map, and its requests fail with INVALID_ARGUMENT.

// Any thread. These read the process's own copy of the map. The epoch is 0 until that has arrived.
uint64_t seqlink_get_map_epoch(const seqlink_context* context);
// Any thread. Free *map with seqlink_free_map.
seqlink_status seqlink_copy_map(const seqlink_context* context, seqlink_map** map);
// Any thread. Errors: NOT_FOUND. Free *daemon with seqlink_free_daemon.
seqlink_status seqlink_find_daemon(const seqlink_context* context, const char* name, seqlink_daemon** daemon);
// Any thread. Errors: NOT_FOUND. Free *value with seqlink_free_map_value.
seqlink_status seqlink_find_map_value(const seqlink_context* context, seqlink_bytes key,
                                      seqlink_entry** value);
// Any thread. Always true in a forked child, which learns of no fence.
bool seqlink_is_blocklisted(const seqlink_context* context, const char* client_id);
// Any thread. Each frees a result of the function that names it.
void seqlink_free_map(seqlink_map* map);
void seqlink_free_daemon(seqlink_daemon* daemon);
void seqlink_free_map_value(seqlink_entry* value);

// ---- Keys and transactions ----
//
// Any thread may call each function from here on. After SEQLINK_OK, a request's callback runs exactly once,
// never inside the call. The callback gets the errors that monitor_client.h lists. Requests that are in
// flight together are not ordered.

typedef struct seqlink_store_result {
  uint64_t index;  // The number of the write, or the version that was read. For the map, the epoch.
  // A get has one entry, a transaction one for each SEQLINK_GET_VALUE, and a list one for each key.
  const seqlink_entry* const* entries;
  size_t entry_count;
  uint64_t previous_version;      // Of a put or delete. 0 if the key did not exist.
  uint64_t deleted_key_count;     // Of a transaction.
  size_t failed_condition_index;  // Of a transaction that is not applied.
  bool is_applied;                // False for a read, a failed condition, or a delete that has found no key.
  bool has_more;                  // Of a list.
} seqlink_store_result;

// `result` is NULL unless the status is SEQLINK_OK.
typedef void (*seqlink_store_callback)(void* user_data, seqlink_status status,
                                       const seqlink_store_result* result);

typedef struct seqlink_list_options {
  size_t struct_size;
  seqlink_bytes prefix;
  seqlink_bytes start_after;  // For the next page, the last key of the previous one.
  uint32_t limit;             // The default is 1,000.
  bool keys_only;
} seqlink_list_options;

enum { SEQLINK_KEY_VERSION_EQUALS = 1, SEQLINK_KEY_VALUE_EQUALS = 2, SEQLINK_MAP_EPOCH_EQUALS = 3 };
typedef struct seqlink_condition {
  size_t struct_size;
  uint32_t kind;
  seqlink_bytes key;
  seqlink_bytes value;
  uint64_t version;  // Or the epoch. A key's version is 0 while it does not exist.
} seqlink_condition;

enum { SEQLINK_GET_VALUE = 1, SEQLINK_PUT_VALUE = 2, SEQLINK_DELETE_KEY = 3, SEQLINK_DELETE_PREFIX = 4 };
typedef struct seqlink_operation {
  size_t struct_size;
  uint32_t kind;
  seqlink_bytes key;  // Or the prefix.
  seqlink_bytes value;
  uint64_t lease_id;  // Unless it is 0, the key of a put is deleted when that lease ends.
} seqlink_operation;

seqlink_status seqlink_get_value(seqlink_context* context, seqlink_bytes key, seqlink_store_callback callback,
                                 void* user_data);
seqlink_status seqlink_put_value(seqlink_context* context, seqlink_bytes key, seqlink_bytes value,
                                 seqlink_store_callback callback, void* user_data);
seqlink_status seqlink_delete_key(seqlink_context* context, seqlink_bytes key,
                                  seqlink_store_callback callback, void* user_data);
seqlink_status seqlink_list_keys(seqlink_context* context, const seqlink_list_options* options,
                                 seqlink_store_callback callback, void* user_data);
// If all conditions hold, the operations run in order as one atomic write. Otherwise only the gets run.
seqlink_status seqlink_commit_transaction(seqlink_context* context, const seqlink_condition* conditions,
                                          size_t condition_count, const seqlink_operation* operations,
                                          size_t operation_count, seqlink_store_callback callback,
                                          void* user_data);

// ---- Watches ----

// Gets each change once and in order. One call holds all changes of one write. With a failed status, there
// are none. After UNAVAILABLE, changes may be outstanding, and the watch continues. Any other failure is
// final.
typedef void (*seqlink_watch_callback)(void* user_data, seqlink_status status,
                                       const seqlink_entry* const* changes, size_t change_count);

// Watches the keys under `prefix` for the writes above `after_version`, such as the index of a list's result.
// Free *watch with seqlink_free_watch, also after a final failure.
seqlink_status seqlink_watch_prefix(seqlink_context* context, seqlink_bytes prefix, uint64_t after_version,
                                    seqlink_watch_callback callback, void* user_data, seqlink_watch** watch);
// Ends the watch, also in its own callback. No callback starts afterward. It waits for one that is running on
// another thread.
void seqlink_free_watch(seqlink_watch* watch);

// ---- Leases, locks and changes of the map ----
//
// Each request here has a thread of its own until it completes. While a context has
// SEQLINK_MAX_THREAD_REQUESTS of them, further ones fail with WOULD_BLOCK. Renewals need no such thread.
#define SEQLINK_MAX_THREAD_REQUESTS 256

typedef void (*seqlink_status_callback)(void* user_data, seqlink_status status);
// These two get NULL unless the status is SEQLINK_OK. They own the handle.
typedef void (*seqlink_lease_callback)(void* user_data, seqlink_status status, seqlink_lease* lease);
typedef void (*seqlink_lock_callback)(void* user_data, seqlink_status status, seqlink_lock* lock);

// The library renews the lease until it is revoked or freed. Free it with seqlink_free_lease.
seqlink_status seqlink_grant_lease(seqlink_context* context, uint64_t ttl_ms, seqlink_lease_callback callback,
                                   void* user_data);
uint64_t seqlink_get_lease_id(const seqlink_lease* lease);
// Whether a renewal within the last TTL was confirmed. It is a hint, because the process can pause.
bool seqlink_is_lease_valid(const seqlink_lease* lease);
// The callback runs once the lease and its keys are deleted. The handle stays yours, and may be freed at
// once.
seqlink_status seqlink_revoke_lease(seqlink_context* context, const seqlink_lease* lease,
                                    seqlink_status_callback callback, void* user_data);
// The callback runs exactly once: with SEQLINK_OK when seqlink_is_lease_valid becomes false, or with
// CANCELLED if you revoke or free the lease, or close the context, before that. It needs no thread.
seqlink_status seqlink_wait_for_lease_loss(seqlink_context* context, const seqlink_lease* lease,
                                           seqlink_status_callback callback, void* user_data);
// Starts a revocation, and frees the handle.
void seqlink_free_lease(seqlink_lease* lease);

// Waits behind all earlier callers until `key` does not exist, and sets it to `value`. The lock outlives a
// stopped holder for ttl_ms. The callback can get TIMED_OUT, and CANCELLED after seqlink_cancel_wait or when
// the context closes. Free the lock with seqlink_free_lock. Unless `wait` is NULL, free *wait with
// seqlink_free_wait.
seqlink_status seqlink_acquire_lock(seqlink_context* context, seqlink_bytes key, seqlink_bytes value,
                                    uint64_t ttl_ms, uint64_t timeout_ms, seqlink_lock_callback callback,
                                    void* user_data, seqlink_wait** wait);
// The version of the lock's key. A transaction with that condition applies only while this lock is held.
uint64_t seqlink_get_fencing_token(const seqlink_lock* lock);
// These four are like those of a lease.
bool seqlink_is_lock_held(const seqlink_lock* lock);
seqlink_status seqlink_release_lock(seqlink_context* context, const seqlink_lock* lock,
                                    seqlink_status_callback callback, void* user_data);
seqlink_status seqlink_wait_for_lock_loss(seqlink_context* context, const seqlink_lock* lock,
                                          seqlink_status_callback callback, void* user_data);
void seqlink_free_lock(seqlink_lock* lock);

// With SEQLINK_OK, `locks` has one handle for each key. The callback owns the handles, but not the array.
typedef void (*seqlink_take_over_callback)(void* user_data, seqlink_status status, seqlink_lock* const* locks,
                                           size_t lock_count, uint64_t fence_epoch);
// Waits until it holds all the locks, and blocklists their previous holders for fence_duration_ms. Send
// fence_epoch as the min_map_epoch of every request under them. The other arguments are those of
// seqlink_acquire_lock. See docs/guides/fencing.md.
seqlink_status seqlink_take_over_locks(seqlink_context* context, const seqlink_bytes* keys, size_t key_count,
                                       uint64_t ttl_ms, uint64_t timeout_ms, uint64_t fence_duration_ms,
                                       seqlink_take_over_callback callback, void* user_data,
                                       seqlink_wait** wait);
// Releases one of those, so that its next take-over does not fence this process. Every write under it must
// have been answered.
seqlink_status seqlink_hand_over_lock(seqlink_context* context, const seqlink_lock* lock,
                                      seqlink_status_callback callback, void* user_data);

// An election is a lock whose value names the leader. This waits for a holder with a fencing token above
// `after_token`. The result's entry has that name as its value, and the token as its version. The errors and
// `wait` are those of seqlink_acquire_lock.
seqlink_status seqlink_wait_for_leader(seqlink_context* context, seqlink_bytes key, uint64_t after_token,
                                       uint64_t timeout_ms, seqlink_store_callback callback, void* user_data,
                                       seqlink_wait** wait);
// The callback soon gets CANCELLED, unless the wait succeeds first. The handle stays valid.
void seqlink_cancel_wait(const seqlink_wait* wait);
// Frees the handle. The wait continues.
void seqlink_free_wait(seqlink_wait* wait);

typedef struct seqlink_map_value_change {
  size_t struct_size;
  seqlink_bytes key;
  const seqlink_bytes* value;            // NULL deletes the key.
  const uint64_t* expected_map_epoch;    // NULL, or the change applies only at this epoch.
  const uint64_t* expected_value_epoch;  // NULL, or only if the value has this version. 0: it must not exist.
} seqlink_map_value_change;

// It needs a write grant that covers "map:" followed by the key.
seqlink_status seqlink_set_map_value(seqlink_context* context, const seqlink_map_value_change* change,
                                     seqlink_store_callback callback, void* user_data);

// Gets one element for each epoch, with only what that has changed. With a failed status, there are none.
typedef void (*seqlink_history_callback)(void* user_data, seqlink_status status,
                                         const seqlink_map* const* changes, size_t change_count);
// Reads every epoch after `after_epoch`, at least through seqlink_get_map_epoch. The callback gets NOT_FOUND
// if the monitors no longer keep them all.
seqlink_status seqlink_list_map_changes(seqlink_context* context, uint64_t after_epoch,
                                        seqlink_history_callback callback, void* user_data);

// Fences a client process for at least duration_ms, from the epoch in the result's `index`. These two need a
// write grant that covers "blocklist:" followed by `client_id`. See docs/guides/fencing.md.
seqlink_status seqlink_blocklist_client(seqlink_context* context, const char* client_id, uint64_t duration_ms,
                                        seqlink_store_callback callback, void* user_data);
seqlink_status seqlink_unblocklist_client(seqlink_context* context, const char* client_id,
                                          seqlink_store_callback callback, void* user_data);

// NOLINTEND(modernize-use-using, readability-identifier-naming)

#ifdef __cplusplus
}
#endif

#endif  // SEQLINK_SEQLINK_H
