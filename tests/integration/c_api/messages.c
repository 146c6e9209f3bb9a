// Sessions, calls and buffers.
#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>
#include <string.h>
#include <time.h>

#include "support.h"

static seqlink_message make_request(const char* command, const char* payload) {
  return (seqlink_message){.struct_size = sizeof(seqlink_message),
                           .payload = seqlink_view_string(payload),
                           .header = seqlink_view_string(command)};
}

static seqlink_session* open_session(Process* process, const char* name) {
  seqlink_session* session;
  CHECK_OK(seqlink_open_session(process->context, name, &session));
  CHECK(strcmp(seqlink_get_peer_name(session), name) == 0);
  return session;
}

static seqlink_status call_server(Process* process, seqlink_session* session, seqlink_message request,
                                  Outcome* outcome) {
  CHECK_OK(seqlink_start_call(session, &request, SEQLINK_NO_TIMEOUT, record_call, outcome, NULL));
  return wait_for_outcome(process, outcome);
}

// Records REASON:PAYLOAD,PAYLOAD,...
static void record_reset(void* user_data, const seqlink_session* session,
                         const seqlink_reset_notice* notice) {
  CHECK(seqlink_get_session_id(session) > 0);
  record_status(user_data, SEQLINK_OK);
  append_text(user_data, seqlink_view_string(notice->reason));
  for (size_t index = 0; index < notice->message_count; ++index) {
    append_text(user_data, seqlink_view_string(index == 0 ? ":" : ","));
    append_text(user_data, notice->messages[index]->message->payload);
  }
}

static void check_echoed_parts(void* user_data, seqlink_status status, const seqlink_call_result* result) {
  record_call(user_data, status, result);
  const seqlink_stored_message* reply = result->reply->message;
  CHECK(is_equal(reply->header, "e-header") && is_equal(reply->metadata, "metadata") && reply->channel == 2);
  CHECK(result->reply->peer_incarnation > 0 && !result->reply->is_call);
}

enum { expiring_call_count = 200 };

typedef struct {
  seqlink_session* session;
  seqlink_call* call;
  atomic_int ended_count;
} ExpiringCalls;

static void free_own_call(void* user_data, seqlink_status status, const seqlink_call_result* result) {
  ExpiringCalls* calls = user_data;
  CHECK(status == SEQLINK_TIMED_OUT && result->reply == NULL && calls->call != NULL);
  seqlink_free_call(calls->call);
  calls->call = NULL;
  ++calls->ended_count;
}

static void* start_expiring_calls(void* user_data) {
  ExpiringCalls* calls = user_data;
  const seqlink_message request = make_request("i", "");
  for (int index = 0; index < expiring_call_count; ++index) {
    CHECK_OK(seqlink_start_call(calls->session, &request, 0, free_own_call, calls, &calls->call));
    while (calls->ended_count == index) nanosleep(&(struct timespec){.tv_nsec = 100000}, NULL);
  }
  return NULL;
}

// Each callback is due on the loop before the thread that starts its call has returned.
static void test_callback_frees_its_call(Process* process, seqlink_session* session) {
  ExpiringCalls calls = {.session = session};
  pthread_t thread;
  CHECK(pthread_create(&thread, NULL, start_expiring_calls, &calls) == 0);
  WAIT_UNTIL(process, calls.ended_count == expiring_call_count);
  pthread_join(thread, NULL);
}

void test_calls(const char* config_path) {
  Outcome reset = {0};
  Process process = open_process(
      (seqlink_options){.config_path = config_path, .user_data = &reset, .on_reset = record_reset});
  seqlink_session* session = open_session(&process, "daemon.0");
  Outcome outcome = {0};
  seqlink_message request = make_request("e-header", "first");
  request.metadata = seqlink_view_string("metadata");
  CHECK_OK(seqlink_start_call(session, &request, SEQLINK_NO_TIMEOUT, check_echoed_parts, &outcome, NULL));
  CHECK(wait_for_outcome(&process, &outcome) == SEQLINK_OK && strcmp(outcome.text, "first") == 0);

  CHECK_OK(call_server(&process, session, make_request("t", "deferred"), &outcome));
  CHECK(strcmp(outcome.text, "deferred") == 0);
  request = make_request("f", "forwarded");
  request.metadata = seqlink_view_string("daemon.1");
  CHECK_OK(call_server(&process, session, request, &outcome));
  CHECK(strcmp(outcome.text, "forwarded") == 0);
  CHECK(call_server(&process, session, make_request("r", ""), &outcome) == SEQLINK_NOT_FOUND &&
        outcome.is_rejected);
  CHECK(strcmp(outcome.text, "call: not_found;no such object") == 0);

  request = make_request("i", "");
  CHECK_OK(seqlink_start_call(session, &request, 1, record_call, &outcome, NULL));
  CHECK(wait_for_outcome(&process, &outcome) == SEQLINK_TIMED_OUT && !outcome.is_rejected);
  seqlink_call* call;
  CHECK_OK(seqlink_start_call(session, &request, SEQLINK_NO_TIMEOUT, record_call, &outcome, &call));
  CHECK(seqlink_cancel_call(call));
  CHECK(wait_for_outcome(&process, &outcome) == SEQLINK_CANCELLED && !seqlink_cancel_call(call));
  seqlink_free_call(call);
  test_callback_frees_its_call(&process, session);

  seqlink_session* second_session = open_session(&process, "daemon.1");
  request = make_request("a", "abandoned");
  CHECK_OK(seqlink_send_message(second_session, &request, NULL));
  wait_for_outcome(&process, &reset);
  CHECK(strcmp(reset.text, "delivery_abandoned:abandoned") == 0);
  CHECK_ERROR(seqlink_send_message(second_session, &request, NULL), SEQLINK_SESSION_RESET,
              "seqlink_send_message: session_reset");
  seqlink_free_session(second_session);

  seqlink_session* clone = seqlink_clone_session(session);
  CHECK(seqlink_get_session_id(clone) == seqlink_get_session_id(session));
  seqlink_free_session(session);
  seqlink_close_session(clone);
  wait_for_outcome(&process, &reset);
  CHECK(strstr(reset.text, "local_close") == reset.text);
  close_process(&process);
  CHECK(seqlink_send_message(clone, &request, NULL) != SEQLINK_OK);
  seqlink_free_session(clone);
}

enum { buffer_bytes = 1 << 20 };

typedef struct {
  atomic_int release_count;
  const char* data;
  seqlink_payload* kept_payload;
} BufferState;

static void count_release(void* user_data) { ++((BufferState*)user_data)->release_count; }

static void keep_reply(void* user_data, seqlink_status status, const seqlink_call_result* result) {
  CHECK_OK(status);
  CHECK(result->reply->message->payload.size == buffer_bytes);
  BufferState* state = user_data;
  state->data = result->reply->message->payload.data;
  state->kept_payload = seqlink_clone_payload(result->reply->message->shared_payload);
}

void test_buffers(const char* config_path) {
  static char source[buffer_bytes], receive_memory[buffer_bytes];
  for (size_t index = 0; index < buffer_bytes; ++index) source[index] = (char)(index % 251);
  BufferState received = {0}, sent = {0};
  const seqlink_buffer_region region = {.struct_size = sizeof region,
                                        .memory = receive_memory,
                                        .memory_bytes = buffer_bytes,
                                        .buffer_bytes = buffer_bytes};
  Process process = open_process((seqlink_options){.config_path = config_path,
                                                   .user_data = &received,
                                                   .receive_regions = &region,
                                                   .receive_region_count = 1,
                                                   .on_regions_release = count_release});
  seqlink_payload *segments[2], *payload;
  CHECK_OK(seqlink_wrap_buffer((seqlink_bytes){source, 300000}, count_release, &sent, &segments[0]));
  CHECK_OK(seqlink_wrap_buffer((seqlink_bytes){source + 300000, buffer_bytes - 300000}, count_release, &sent,
                               &segments[1]));
  CHECK_OK(seqlink_gather_segments((const seqlink_payload* const*)segments, 2, &payload));
  seqlink_free_payload(segments[0]);
  seqlink_free_payload(segments[1]);

  seqlink_session* session = open_session(&process, "daemon.0");
  seqlink_message request = make_request("e", "");
  request.shared_payload = payload;
  CHECK_OK(seqlink_start_call(session, &request, SEQLINK_NO_TIMEOUT, keep_reply, &received, NULL));
  seqlink_free_payload(payload);
  CHECK(sent.release_count == 0);
  WAIT_UNTIL(&process, received.kept_payload != NULL);
  CHECK(received.data == receive_memory && memcmp(receive_memory, source, buffer_bytes) == 0);
  while (sent.release_count < 2) poll_loop_briefly(&process);

  seqlink_free_session(session);
  seqlink_free_payload(received.kept_payload);
  CHECK(received.release_count == 0);
  close_process(&process);
  while (received.release_count == 0) sched_yield();
  CHECK(received.release_count == 1 && sent.release_count == 2);
}

typedef struct {
  seqlink_session* session;
  uint64_t sent_count;
  uint64_t echoed_count;
  bool is_writable;
  atomic_bool is_flushed;
} Stream;

static void send_until_refused(void* user_data) {
  static char payload[16 << 10];
  Stream* stream = user_data;
  seqlink_message message = make_request("e", "");
  message.payload = (seqlink_bytes){payload, sizeof payload};
  while (true) {
    const uint64_t number = stream->sent_count + 1;
    message.metadata = (seqlink_bytes){&number, sizeof number};
    uint64_t sequence;
    const seqlink_status status = seqlink_send_message(stream->session, &message, &sequence);
    if (status == SEQLINK_WOULD_BLOCK) break;
    CHECK(status == SEQLINK_OK && sequence == number);
    stream->sent_count = number;
  }
  stream->is_writable = false;
}

static void check_echo_order(void* user_data, const seqlink_delivery* delivery) {
  const uint64_t number = ++((Stream*)user_data)->echoed_count;
  CHECK(delivery->message->sequence == number && delivery->message->metadata.size == sizeof number);
  CHECK(memcmp(delivery->message->metadata.data, &number, sizeof number) == 0);
}

static void mark_writable(void* user_data, const seqlink_session* session) {
  Stream* stream = user_data;
  CHECK(seqlink_get_session_id(session) == seqlink_get_session_id(stream->session));
  stream->is_writable = true;
}

static void* flush_stream(void* user_data) {
  Stream* stream = user_data;
  CHECK_OK(seqlink_flush_session(stream->session, SEQLINK_NO_TIMEOUT));
  stream->is_flushed = true;
  return NULL;
}

void test_backpressure(const char* config_path) {
  Stream stream = {0};
  Process process = open_process((seqlink_options){.config_path = config_path,
                                                   .user_data = &stream,
                                                   .on_message = check_echo_order,
                                                   .on_writable = mark_writable});
  stream.session = open_session(&process, "daemon.0");
  bool is_overloaded = true;
  CHECK(seqlink_is_overloaded(stream.session, 0, &is_overloaded) == SEQLINK_OK && !is_overloaded);
  CHECK_OK(seqlink_set_delivery_paused(stream.session, 2, true));
  CHECK_OK(seqlink_run_send_batch(send_until_refused, &stream));
  seqlink_request_confirmation(stream.session);
  for (uint64_t confirmed = 0; confirmed == 0; poll_loop_briefly(&process))
    CHECK_OK(seqlink_get_confirmed_sequence(stream.session, 0, &confirmed));
  CHECK(stream.echoed_count == 0);
  CHECK_OK(seqlink_set_delivery_paused(stream.session, 2, false));

  for (int round = 0; round < 3; ++round) {
    WAIT_UNTIL(&process, stream.is_writable);
    send_until_refused(&stream);
  }
  CHECK(seqlink_flush_session(stream.session, 1000) == SEQLINK_CALLED_IN_HANDLER);
  pthread_t thread;
  CHECK(pthread_create(&thread, NULL, flush_stream, &stream) == 0);
  while (!stream.is_flushed || stream.echoed_count < stream.sent_count) poll_loop_briefly(&process);
  pthread_join(thread, NULL);
  seqlink_free_session(stream.session);
  close_process(&process);
}

typedef struct {
  Outcome reset;  // First, for record_reset.
  bool is_available;
  uint64_t incarnation;
} DaemonState;

static void follow_daemon(void* user_data, const seqlink_map* changes) {
  DaemonState* state = user_data;
  for (size_t index = 0; index < changes->daemon_count; ++index) {
    const seqlink_daemon* daemon = changes->daemons[index];
    if (strcmp(daemon->name, "daemon.2") != 0) continue;
    CHECK(daemon->is_available == (strcmp(daemon->state, "up") == 0 && !daemon->is_unresponsive));
    state->is_available = daemon->is_available;
    state->incarnation = daemon->incarnation;
  }
}

void test_failover(const char* config_path) {
  DaemonState state = {0};
  Process process = open_process((seqlink_options){.config_path = config_path,
                                                   .user_data = &state,
                                                   .on_reset = record_reset,
                                                   .on_map_change = follow_daemon});
  seqlink_session* session = open_session(&process, "daemon.2");
  Outcome outcome = {0};
  CHECK_OK(call_server(&process, session, make_request("e", "before"), &outcome));
  WAIT_UNTIL(&process, state.is_available);
  const uint64_t first_incarnation = state.incarnation;
  report_step("connected");  // The test retires the daemon, which then boots again.
  WAIT_UNTIL(&process,
             state.reset.call_count > 0 && state.is_available && state.incarnation > first_incarnation);
  seqlink_free_session(session);
  session = open_session(&process, "daemon.2");
  CHECK_OK(call_server(&process, session, make_request("e", "after"), &outcome));
  report_step("reconnected");  // The test kills the daemon.
  WAIT_UNTIL(&process, !state.is_available);
  seqlink_free_session(session);
  close_process(&process);
}

void test_fencing(const char* config_path) {
  Process fencer = open_process((seqlink_options){.config_path = config_path});
  Process victim = open_process((seqlink_options){.config_path = config_path, .client_index = 1});
  const char* victim_id = seqlink_get_client_id(victim.context);
  CHECK(strstr(victim_id, "client.c@") == victim_id &&
        strcmp(victim_id, seqlink_get_client_id(fencer.context)) != 0);
  seqlink_session* session = open_session(&victim, "daemon.0");
  seqlink_message request = make_request("c", "");
  request.min_map_epoch = 1;
  Outcome outcome = {0};
  CHECK(call_server(&victim, session, request, &outcome) == SEQLINK_OK &&
        strcmp(outcome.text, victim_id) == 0);

  CHECK_OK(seqlink_blocklist_client(fencer.context, victim_id, 3600000, record_store, &outcome));
  CHECK_OK(wait_for_outcome(&fencer, &outcome));
  request.min_map_epoch = outcome.store.index;
  CHECK(call_server(&victim, session, request, &outcome) == SEQLINK_FENCED);
  const seqlink_bytes key = seqlink_view_string("client.c/fencing");
  CHECK_OK(seqlink_put_value(victim.context, key, key, record_store, &outcome));
  CHECK(wait_for_outcome(&victim, &outcome) == SEQLINK_FENCED);

  while (!seqlink_is_blocklisted(fencer.context, victim_id)) poll_loop_briefly(&fencer);
  seqlink_map* map;
  CHECK_OK(seqlink_copy_map(fencer.context, &map));
  CHECK(map->blocklist_count == 1 && strcmp(map->blocklist[0]->client_id, victim_id) == 0);
  CHECK(map->blocklist[0]->duration_ms == 3600000 && map->blocklist[0]->epoch == request.min_map_epoch);
  seqlink_free_map(map);
  CHECK_OK(seqlink_unblocklist_client(fencer.context, victim_id, record_store, &outcome));
  CHECK_OK(wait_for_outcome(&fencer, &outcome));
  while (seqlink_is_blocklisted(fencer.context, victim_id)) poll_loop_briefly(&fencer);
  seqlink_free_session(session);
  close_process(&victim);
  close_process(&fencer);
}
