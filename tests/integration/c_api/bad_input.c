// Arguments that the library must refuse, and structs from other releases' headers.
#include <pthread.h>
#include <string.h>

#include "support.h"

#define CHECK_INVALID(call, text) CHECK_ERROR(call, SEQLINK_INVALID_ARGUMENT, text)

static void fail_on_release(void* user_data) { CHECK(user_data != NULL); }

static void test_options(const char* config_path) {
  seqlink_context* context = NULL;
  seqlink_options options = {0};
  CHECK_INVALID(seqlink_open_context(NULL, &context), "seqlink_open_context: options is NULL");
  CHECK_INVALID(seqlink_open_context(&options, &context), "options.struct_size is 0");
  options.struct_size = sizeof options;
  CHECK_INVALID(seqlink_open_context(&options, &context), "config_path is NULL");
  options.config_path = "/missing/seqlink.toml";
  CHECK_ERROR(seqlink_open_context(&options, &context), SEQLINK_NOT_FOUND, "/missing/seqlink.toml");
  options.config_path = config_path;
  CHECK_INVALID(seqlink_open_context(&options, NULL), "context is NULL");
  options.request_timeout_ms = SEQLINK_NO_TIMEOUT;
  CHECK_INVALID(seqlink_open_context(&options, &context), "expected at most 300000");
  options.request_timeout_ms = 0;

  static char memory[4096];
  seqlink_buffer_region region = {sizeof region, NULL, sizeof memory, sizeof memory};
  options.receive_regions = &region;
  options.receive_region_count = 1;
  options.on_regions_release = fail_on_release;
  CHECK_INVALID(seqlink_open_context(&options, &context), "memory of a receive region is NULL");
  region.memory = memory;
  options.shard_count = SIZE_MAX;
  CHECK_INVALID(seqlink_open_context(&options, &context), "dispatch_threads");
  CHECK(context == NULL);
}

static void test_messages(Process* process) {
  seqlink_session* session;
  CHECK_INVALID(seqlink_open_session(process->context, NULL, &session), "peer_name is NULL");
  CHECK_INVALID(seqlink_open_session(process->context, "no name", &session), "no name");
  CHECK_OK(seqlink_open_session(process->context, "daemon.0", &session));
  const seqlink_message valid = {.struct_size = sizeof valid, .header = seqlink_view_string("i")};
  CHECK_INVALID(seqlink_send_message(NULL, &valid, NULL), "session is NULL");
  CHECK_INVALID(seqlink_send_message(session, NULL, NULL), "message is NULL");
  CHECK_INVALID(seqlink_start_call(session, &valid, 1, NULL, NULL, NULL), "callback is NULL");
  CHECK_INVALID(seqlink_reply_to_delivery(NULL, &valid), "delivery is NULL");
  CHECK_INVALID(seqlink_set_delivery_paused(session, 8, true), "channel is 8");
  seqlink_message message = valid;
  message.channel = 256;
  CHECK_INVALID(seqlink_send_message(session, &message, NULL), "channel is 256, expected below 8");
  message = valid;
  message.header.size = SEQLINK_MAX_HEADER_BYTES + 1;
  CHECK_INVALID(seqlink_send_message(session, &message, NULL), "header has 65 bytes, expected at most 64");
  message = valid;
  message.payload = (seqlink_bytes){NULL, 5};
  CHECK_INVALID(seqlink_send_message(session, &message, NULL), "payload has NULL data and size 5");
  message.payload = (seqlink_bytes){"", SIZE_MAX};
  CHECK_INVALID(seqlink_send_message(session, &message, NULL), "payload has 18446744073709551615 bytes");

  static const char large_buffer[(4 << 20) + 1];  // Channel 7 carries at most 4 MiB.
  seqlink_payload* payload;
  CHECK_OK(seqlink_wrap_buffer((seqlink_bytes){large_buffer, sizeof large_buffer}, NULL, NULL, &payload));
  message.shared_payload = payload;
  CHECK_INVALID(seqlink_send_message(session, &message, NULL), "both payload and shared_payload");
  message.payload.size = 0;
  message.channel = 7;
  CHECK(seqlink_send_message(session, &message, NULL) == SEQLINK_MESSAGE_TOO_LARGE);
  seqlink_free_payload(payload);

  struct {
    seqlink_message message;
    uint64_t later_member;
  } later = {valid, 1};
  later.message.struct_size = sizeof later;
  CHECK_INVALID(seqlink_send_message(session, &later.message, NULL), "sets a member beyond its first");
  later.later_member = 0;
  uint64_t sequence;
  CHECK(seqlink_send_message(session, &later.message, &sequence) == SEQLINK_OK && sequence == 1);
  seqlink_free_session(session);
}

static void test_requests(Process* process) {
  seqlink_context* context = process->context;
  const seqlink_bytes key = seqlink_view_string("client.c/bad_input");
  Outcome outcome = {0};
  CHECK_INVALID(seqlink_get_value(NULL, key, record_store, &outcome), "context is NULL");
  CHECK_INVALID(seqlink_get_value(context, key, NULL, NULL), "seqlink_get_value: callback is NULL");
  CHECK_INVALID(seqlink_put_value(context, key, (seqlink_bytes){"", SIZE_MAX}, record_store, &outcome),
                "expected at most 16777216");
  CHECK_INVALID(seqlink_grant_lease(context, 1000, NULL, NULL), "callback is NULL");
  CHECK_INVALID(seqlink_release_lock(context, NULL, record_status, &outcome), "lock is NULL");
  CHECK_INVALID(seqlink_commit_transaction(context, NULL, 1, NULL, 0, record_store, &outcome),
                "conditions is NULL");
  CHECK_INVALID(seqlink_commit_transaction(context, NULL, 0, NULL, SIZE_MAX, record_store, &outcome),
                "expected at most 128");
  CHECK_INVALID(seqlink_boot_again(context), "is a client");

  struct {
    seqlink_operation operation;
    uint64_t later_member;
  } later[2] = {{{sizeof *later, SEQLINK_PUT_VALUE, key, seqlink_view_string("1")}}, {{0, 99, key}}};
  CHECK_INVALID(seqlink_commit_transaction(context, NULL, 0, &later->operation, 2, record_store, &outcome),
                "operations[1].struct_size is 0");
  later[1].operation.struct_size = sizeof *later;
  CHECK_INVALID(seqlink_commit_transaction(context, NULL, 0, &later->operation, 2, record_store, &outcome),
                "unknown kind 99");
  later[1].operation.kind = SEQLINK_GET_VALUE;
  CHECK_OK(seqlink_commit_transaction(context, NULL, 0, &later->operation, 2, record_store, &outcome));
  CHECK_OK(wait_for_outcome(process, &outcome));
  CHECK(outcome.call_count == 1 && strcmp(outcome.text, "client.c/bad_input=1;") == 0);
}

static void* use_loop_of_other_thread(void* user_data) {
  Process* process = user_data;
  CHECK(strcmp(seqlink_get_error_message(), "") == 0);
  CHECK_INVALID(seqlink_process_events(process->loop), "loop belongs to another thread");
  CHECK_INVALID(seqlink_detach_loop(process->loop), "loop belongs to another thread");
  return NULL;
}

static void reenter_loop(void* user_data, seqlink_status status, const seqlink_store_result* result) {
  (void)status, (void)result;
  Process* process = user_data;
  CHECK(seqlink_process_events(process->loop) == SEQLINK_CALLED_IN_HANDLER);
  CHECK(seqlink_detach_loop(process->loop) == SEQLINK_CALLED_IN_HANDLER);
  CHECK(seqlink_close_context(process->context) == SEQLINK_CALLED_IN_HANDLER);
  process->context = NULL;
}

static void test_loops(Process* process) {
  seqlink_loop* loop;
  CHECK(seqlink_attach_loop(process->context, 0, &loop) == SEQLINK_ALREADY_EXISTS);
  CHECK_INVALID(seqlink_attach_loop(process->context, 1, &loop), "shard_index 1");
  CHECK_INVALID(seqlink_close_context(process->context), "call seqlink_detach_loop first");
  pthread_t thread;
  CHECK(pthread_create(&thread, NULL, use_loop_of_other_thread, process) == 0);
  pthread_join(thread, NULL);
  Process copy = *process;
  CHECK_OK(seqlink_get_value(process->context, seqlink_view_string("client.c/a"), reenter_loop, &copy));
  WAIT_UNTIL(process, copy.context == NULL);
}

void test_bad_input(const char* config_path) {
  CHECK(strcmp(seqlink_get_status_name(SEQLINK_OUTCOME_UNKNOWN), "outcome_unknown") == 0);
  CHECK(strcmp(seqlink_get_status_name(-1), "unknown") == 0);
  CHECK(seqlink_get_descriptor(NULL) == -1 && seqlink_clone_session(NULL) == NULL &&
        !seqlink_cancel_call(NULL));
  seqlink_free_watch(NULL);
  seqlink_free_map(NULL);
  test_options(config_path);
  Process process = open_process((seqlink_options){.config_path = config_path});
  test_messages(&process);
  test_requests(&process);
  test_loops(&process);
  close_process(&process);
}
