// What the scenarios share: assertions, and a process with one loop.
#pragma once

#include <seqlink/seqlink.h>

#define CHECK(condition) ((condition) ? (void)0 : report_failure(__FILE__, __LINE__, #condition))
#define CHECK_OK(call) CHECK((call) == SEQLINK_OK)
#define CHECK_ERROR(call, status, text) CHECK((call) == (status) && has_error_text(text))
#define WAIT_UNTIL(process, condition) \
  while (!(condition)) poll_loop(process)

// The first header byte of a request to run_server.
enum {
  command_echo = 'e',
  command_echo_on_thread = 't',
  command_forward = 'f',   // To the daemon that the metadata names.
  command_identify = 'c',  // The reply is the caller's client ID.
  command_reject = 'r',
  command_ignore = 'i',
  command_abandon = 'a',
};

typedef struct {
  seqlink_context* context;
  seqlink_loop* loop;
} Process;

// A copy of what a callback has received.
typedef struct {
  int call_count;
  seqlink_status status;
  char text[1024];  // The error message, or KEY=VALUE; for each entry, or a reply's payload.
  seqlink_store_result store;
  bool is_rejected;
  seqlink_lease* lease;
  seqlink_lock* lock;
} Outcome;

_Noreturn void report_failure(const char* file, int line, const char* expression);
bool has_error_text(const char* text);
bool is_equal(seqlink_bytes bytes, const char* text);
void append_text(Outcome* outcome, seqlink_bytes text);
// Tells the test that it may now inject its fault.
void report_step(const char* name);

Process open_process(seqlink_options options);
void close_process(Process* process);
// It has no timeout, so a missing wake-up fails the test.
void poll_loop(Process* process);
// For a condition that no event of the loop reports.
void poll_loop_briefly(Process* process);
// Runs the loop until `outcome` has had one more callback, and returns its status.
seqlink_status wait_for_outcome(Process* process, Outcome* outcome);

// Callbacks whose user_data is an Outcome.
void record_status(void* user_data, seqlink_status status);
void record_call(void* user_data, seqlink_status status, const seqlink_call_result* result);
void record_store(void* user_data, seqlink_status status, const seqlink_store_result* result);
void record_lease(void* user_data, seqlink_status status, seqlink_lease* lease);
void record_lock(void* user_data, seqlink_status status, seqlink_lock* lock);

// The scenarios.
void run_server(const char* config_path);
void test_bad_input(const char* config_path);
void test_calls(const char* config_path);
void test_buffers(const char* config_path);
void test_backpressure(const char* config_path);
void test_failover(const char* config_path);
void test_fencing(const char* config_path);
void test_keys(const char* config_path);
void test_watches(const char* config_path);
void test_leases(const char* config_path);
void test_waits(const char* config_path);
void test_outage(const char* config_path);
void test_standalone(const char* directory);
void test_refusal(const char* config_path);
void test_map(const char* config_path);
void test_fork(const char* config_path);
void test_late_request(const char* config_path);
void test_close(const char* config_path);
void test_threads(const char* config_path);
