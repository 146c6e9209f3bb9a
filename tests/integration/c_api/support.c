#include "support.h"

#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

void report_failure(const char* file, int line, const char* expression) {
  fprintf(stderr, "%s:%d: %s is false. The last error: %s\n", file, line, expression,
          seqlink_get_error_message());
  abort();
}

bool has_error_text(const char* text) { return strstr(seqlink_get_error_message(), text) != NULL; }

bool is_equal(seqlink_bytes bytes, const char* text) {
  return bytes.size == strlen(text) && (bytes.size == 0 || memcmp(bytes.data, text, bytes.size) == 0);
}

void append_text(Outcome* outcome, seqlink_bytes text) {
  const size_t length = strlen(outcome->text);
  if (text.size > 0)
    snprintf(outcome->text + length, sizeof outcome->text - length, "%.*s", (int)text.size,
             (const char*)text.data);
}

void report_step(const char* name) {
  puts(name);
  fflush(stdout);
}

Process open_process(seqlink_options options) {
  Process process;
  options.struct_size = sizeof options;
  if (options.request_timeout_ms == 0) options.request_timeout_ms = 100000;
  CHECK_OK(seqlink_open_context(&options, &process.context));
  CHECK_OK(seqlink_attach_loop(process.context, 0, &process.loop));
  return process;
}

void close_process(Process* process) {
  CHECK_OK(seqlink_detach_loop(process->loop));
  CHECK_OK(seqlink_close_context(process->context));
}

static void poll_descriptor(Process* process, int timeout_ms) {
  struct pollfd descriptor = {.fd = seqlink_get_descriptor(process->loop), .events = POLLIN};
  if (poll(&descriptor, 1, timeout_ms) == 1) CHECK_OK(seqlink_process_events(process->loop));
}

void poll_loop(Process* process) { poll_descriptor(process, -1); }

void poll_loop_briefly(Process* process) { poll_descriptor(process, 10); }

seqlink_status wait_for_outcome(Process* process, Outcome* outcome) {
  const int expected_count = outcome->call_count + 1;
  WAIT_UNTIL(process, outcome->call_count >= expected_count);
  CHECK(outcome->call_count == expected_count);
  return outcome->status;
}

void record_status(void* user_data, seqlink_status status) {
  Outcome* outcome = user_data;
  *outcome = (Outcome){.call_count = outcome->call_count + 1, .status = status};
  if (status != SEQLINK_OK) append_text(outcome, seqlink_view_string(seqlink_get_error_message()));
}

void record_call(void* user_data, seqlink_status status, const seqlink_call_result* result) {
  record_status(user_data, status);
  ((Outcome*)user_data)->is_rejected = result->is_rejected;
  if (result->is_rejected) append_text(user_data, seqlink_view_string(";"));
  append_text(user_data, result->rejection_reason);
  CHECK((result->reply != NULL) == (status == SEQLINK_OK));
  if (status == SEQLINK_OK) append_text(user_data, result->reply->message->payload);
}

void record_store(void* user_data, seqlink_status status, const seqlink_store_result* result) {
  record_status(user_data, status);
  CHECK((result != NULL) == (status == SEQLINK_OK));
  if (status != SEQLINK_OK) return;
  ((Outcome*)user_data)->store = *result;
  for (size_t index = 0; index < result->entry_count; ++index) {
    const seqlink_entry* entry = result->entries[index];
    append_text(user_data, entry->key);
    append_text(user_data, seqlink_view_string(entry->exists ? "=" : "missing"));
    append_text(user_data, entry->value);
    append_text(user_data, seqlink_view_string(";"));
  }
}

void record_lease(void* user_data, seqlink_status status, seqlink_lease* lease) {
  record_status(user_data, status);
  ((Outcome*)user_data)->lease = lease;
}

void record_lock(void* user_data, seqlink_status status, seqlink_lock* lock) {
  record_status(user_data, status);
  ((Outcome*)user_data)->lock = lock;
}
