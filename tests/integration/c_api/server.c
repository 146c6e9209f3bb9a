// The daemon that the scenarios call. It has two shards, and runs until it is killed.
#include <pthread.h>
#include <stdio.h>

#include "support.h"

static seqlink_context* server_context;

static seqlink_message make_echo(const seqlink_stored_message* request, uint32_t channel) {
  return (seqlink_message){.struct_size = sizeof(seqlink_message),
                           .shared_payload = request->shared_payload,
                           .header = request->header,
                           .metadata = request->metadata,
                           .channel = channel};
}

static void* echo_deferred_delivery(void* deferred) {
  const seqlink_message reply = make_echo(((seqlink_delivery*)deferred)->message, 2);
  CHECK_OK(seqlink_reply_to_delivery(deferred, &reply));
  CHECK_OK(seqlink_confirm_delivery(deferred));
  return NULL;
}

static void return_forwarded_reply(void* deferred, seqlink_status status, const seqlink_call_result* result) {
  CHECK_OK(status);
  seqlink_message reply = make_echo(result->reply->message, 3);
  CHECK_OK(seqlink_reply_to_delivery(deferred, &reply));
  CHECK_OK(seqlink_confirm_delivery(deferred));
}

static void forward_delivery(seqlink_delivery* deferred) {
  char name[65];
  snprintf(name, sizeof name, "%.*s", (int)deferred->message->metadata.size,
           (const char*)deferred->message->metadata.data);
  seqlink_session* target;
  CHECK_OK(seqlink_open_session(server_context, name, &target));
  seqlink_message request = make_echo(deferred->message, 0);
  request.header = seqlink_view_string("i");
  CHECK(seqlink_send_or_defer(deferred, target, &request) == SEQLINK_INVALID_ARGUMENT);
  request.channel = 1;
  CHECK_OK(seqlink_send_or_defer(deferred, target, &request));
  request.header = seqlink_view_string("e");
  CHECK_OK(seqlink_call_or_defer(deferred, target, &request, SEQLINK_NO_TIMEOUT, return_forwarded_reply,
                                 deferred, NULL));
  seqlink_free_session(target);
}

static seqlink_delivery* defer_delivery(const seqlink_delivery* delivery) {
  CHECK_ERROR(seqlink_confirm_delivery((seqlink_delivery*)delivery), SEQLINK_INVALID_ARGUMENT, "is borrowed");
  seqlink_delivery* deferred;
  CHECK_OK(seqlink_defer_delivery(delivery, &deferred));
  CHECK(seqlink_defer_delivery(delivery, &deferred) == SEQLINK_ALREADY_EXISTS);
  CHECK(seqlink_defer_delivery(deferred, &deferred) == SEQLINK_ALREADY_EXISTS);
  return deferred;
}

static void handle_message(void* user_data, const seqlink_delivery* delivery) {
  (void)user_data;
  CHECK(delivery->message->header.size > 0);
  const char command = *(const char*)delivery->message->header.data;
  if (command == command_echo) {
    const seqlink_message reply = make_echo(delivery->message, 2);
    const seqlink_status status = seqlink_reply_to_delivery(delivery, &reply);
    CHECK(status == SEQLINK_OK || status == SEQLINK_SESSION_RESET);
  } else if (command == command_echo_on_thread) {
    pthread_t thread;
    CHECK(pthread_create(&thread, NULL, echo_deferred_delivery, defer_delivery(delivery)) == 0);
    pthread_detach(thread);
  } else if (command == command_forward) {
    forward_delivery(defer_delivery(delivery));
  } else if (command == command_identify) {
    CHECK(delivery->message->min_map_epoch > 0 && !seqlink_is_fenced(delivery->session));
    CHECK(!seqlink_is_delivery_fenced(delivery));
    char client_id[SEQLINK_CLIENT_ID_BYTES];
    CHECK(seqlink_copy_peer_client_id(delivery->session, client_id, 5) == SEQLINK_INVALID_ARGUMENT);
    CHECK_OK(seqlink_copy_peer_client_id(delivery->session, client_id, sizeof client_id));
    const seqlink_message reply = {sizeof reply, seqlink_view_string(client_id), .channel = 1};
    CHECK_OK(seqlink_reply_to_delivery(delivery, &reply));
  } else if (command == command_reject) {
    CHECK(delivery->is_call);
    CHECK_ERROR(seqlink_reject_delivery(delivery, SEQLINK_OK, NULL), SEQLINK_INVALID_ARGUMENT, "error is 0");
    CHECK_ERROR(seqlink_reject_delivery(delivery, 999, NULL), SEQLINK_INVALID_ARGUMENT, "error is 999");
    CHECK_OK(seqlink_reject_delivery(delivery, SEQLINK_NOT_FOUND, "no such object"));
  } else if (command == command_abandon) {
    CHECK_OK(seqlink_abandon_delivery(defer_delivery(delivery)));
  }
}

static void handle_retirement(void* user_data, const char* cause, bool is_booting_again) {
  (void)user_data;
  report_step(cause);
  if (!is_booting_again) CHECK_OK(seqlink_boot_again(server_context));
}

static void* run_second_shard(void* argument) {
  (void)argument;
  Process process = {.context = server_context};
  CHECK_OK(seqlink_attach_loop(server_context, 1, &process.loop));
  while (true) poll_loop(&process);
}

void run_server(const char* config_path) {
  Process process = open_process((seqlink_options){.config_path = config_path,
                                                   .on_message = handle_message,
                                                   .on_retired = handle_retirement,
                                                   .shard_count = 2});
  server_context = process.context;
  pthread_t thread;
  CHECK(pthread_create(&thread, NULL, run_second_shard, NULL) == 0);
  CHECK_OK(seqlink_wait_until_ready(process.context, SEQLINK_NO_TIMEOUT));
  report_step("joined");
  while (true) poll_loop(&process);
}
