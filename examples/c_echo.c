// A daemon that echoes calls, and a client that calls it and stores the reply in a key. See docs/guides/c.md.
#define _POSIX_C_SOURCE 200809L  // NOLINT(bugprone-reserved-identifier)
#include <poll.h>
#include <seqlink/seqlink.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/signalfd.h>

typedef struct {
  seqlink_context* context;
  bool is_finished;
} Program;

static void check_status(seqlink_status status) {
  if (status == SEQLINK_OK) return;
  fprintf(stderr, "%s\n", seqlink_get_error_message());
  exit(1);
}

// The daemon echoes each call, without copying its payload.
static void handle_message(void* user_data, const seqlink_delivery* delivery) {
  (void)user_data;
  const seqlink_message reply = {
      .struct_size = sizeof reply, .shared_payload = delivery->message->shared_payload, .channel = 1};
  const seqlink_status status = seqlink_reply_to_delivery(delivery, &reply);
  if (status != SEQLINK_OK) seqlink_reject_delivery(delivery, status, NULL);
}

static void handle_write(void* user_data, seqlink_status status, const seqlink_store_result* result) {
  check_status(status);
  printf("stored the reply as version %llu\n", (unsigned long long)result->index);
  ((Program*)user_data)->is_finished = true;
}

// The client stores the reply at the monitors.
static void handle_reply(void* user_data, seqlink_status status, const seqlink_call_result* result) {
  check_status(status);
  Program* program = user_data;
  check_status(seqlink_put_value(program->context, seqlink_view_string("client.echo/reply"),
                                 result->reply->message->payload, handle_write, program));
}

int main(int argc, char** argv) {
  if (argc < 2) {
    fprintf(stderr, "usage: %s CONFIG [DAEMON_TO_CALL]\n", argv[0]);
    return 2;
  }
  sigset_t stop_signals;
  sigemptyset(&stop_signals);
  sigaddset(&stop_signals, SIGTERM);
  sigprocmask(SIG_BLOCK, &stop_signals, NULL);
  Program program = {0};
  const seqlink_options options = {
      .struct_size = sizeof options, .config_path = argv[1], .on_message = handle_message};
  check_status(seqlink_open_context(&options, &program.context));
  seqlink_loop* loop;
  check_status(seqlink_attach_loop(program.context, 0, &loop));

  if (argc > 2) {
    seqlink_session* session;
    check_status(seqlink_open_session(program.context, argv[2], &session));
    const seqlink_message request = {.struct_size = sizeof request, .payload = seqlink_view_string("hello")};
    check_status(seqlink_start_call(session, &request, 60000, handle_reply, &program, NULL));
    seqlink_free_session(session);
  }

  struct pollfd descriptors[] = {{.fd = seqlink_get_descriptor(loop), .events = POLLIN},
                                 {.fd = signalfd(-1, &stop_signals, 0), .events = POLLIN}};
  while (!program.is_finished && descriptors[1].revents == 0) {
    check_status(seqlink_process_events(loop));
    if (!program.is_finished) poll(descriptors, 2, -1);
  }
  check_status(seqlink_detach_loop(loop));
  check_status(seqlink_close_context(program.context));  // A daemon drains first.
  return 0;
}
