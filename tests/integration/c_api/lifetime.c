// The end of a context, and the library's threads.
#include <dirent.h>
#include <stdio.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

#include "support.h"

typedef struct {
  seqlink_context* context;
  int completed_count;
  int refused_count;
} Requests;

static void repeat_request(void* user_data, seqlink_status status, const seqlink_store_result* result) {
  (void)status, (void)result;
  Requests* requests = user_data;
  ++requests->completed_count;
  if (seqlink_get_value(requests->context, seqlink_view_string("client.c/close"), repeat_request, requests) ==
      SEQLINK_SHUTTING_DOWN)
    ++requests->refused_count;
}

// The requests of a long batch of callbacks may still wait for the library's thread.
static void test_close_after_a_batch(const char* config_path) {
  Process process = open_process((seqlink_options){.config_path = config_path});
  Requests requests = {.context = process.context};
  for (int count = 0; count < 100; ++count) repeat_request(&requests, SEQLINK_OK, NULL);
  WAIT_UNTIL(&process, requests.completed_count > 2000);
  close_process(&process);
  CHECK(requests.refused_count == 100);
}

static void free_lock(void* lock, seqlink_status status) {
  (void)status;
  seqlink_free_lock(lock);
}

static void test_lock_freed_during_close(const char* config_path) {
  const seqlink_bytes key = seqlink_view_string("client.c/freed");
  for (int round = 0; round < 2; ++round) {
    Process process = open_process((seqlink_options){.config_path = config_path});
    Outcome holder = {0};
    CHECK_OK(seqlink_acquire_lock(process.context, key, key, 300000, 60000, record_lock, &holder, NULL));
    CHECK_OK(wait_for_outcome(&process, &holder));
    CHECK_OK(seqlink_wait_for_lock_loss(process.context, holder.lock, free_lock, holder.lock));
    close_process(&process);
  }
}

void test_fork(const char* config_path) {
  Process process = open_process((seqlink_options){.config_path = config_path});
  CHECK_OK(seqlink_wait_until_ready(process.context, SEQLINK_NO_TIMEOUT));
  if (fork() == 0) {
    seqlink_map* map;
    seqlink_daemon* daemon;
    seqlink_entry* value;
    CHECK(seqlink_copy_map(process.context, &map) == SEQLINK_USED_AFTER_FORK);
    CHECK(seqlink_find_daemon(process.context, "daemon.0", &daemon) == SEQLINK_USED_AFTER_FORK);
    CHECK(seqlink_find_map_value(process.context, seqlink_view_string("key"), &value) ==
          SEQLINK_USED_AFTER_FORK);
    _exit(0);
  }
  int wait_status = -1;
  CHECK(wait(&wait_status) > 0 && wait_status == 0);
  close_process(&process);
}

// A daemon makes its first request once its standard input has a line.
void test_late_request(const char* config_path) {
  Process process = open_process((seqlink_options){.config_path = config_path});
  report_step("opened");
  CHECK(getchar() == '\n');
  Outcome outcome = {0};
  CHECK_OK(
      seqlink_get_value(process.context, seqlink_view_string("daemon.late/key"), record_store, &outcome));
  CHECK_OK(wait_for_outcome(&process, &outcome));
  close_process(&process);
}

void test_close(const char* config_path) {
  test_close_after_a_batch(config_path);
  test_lock_freed_during_close(config_path);
  Process process = open_process((seqlink_options){.config_path = config_path});
  const seqlink_bytes key = seqlink_view_string("client.c/close");
  Outcome holder = {0}, waiter = {0}, call = {0}, grants = {0};
  CHECK_OK(seqlink_acquire_lock(process.context, key, key, 300000, 0, record_lock, &holder, NULL));
  CHECK_OK(wait_for_outcome(&process, &holder));
  CHECK_OK(seqlink_acquire_lock(process.context, key, key, 300000, SEQLINK_NO_TIMEOUT, record_lock, &waiter,
                                NULL));
  // A request counts until the loop has run its callback.
  for (int count = 1; count < SEQLINK_MAX_THREAD_REQUESTS; ++count)
    CHECK_OK(seqlink_grant_lease(process.context, 0, record_lease, &grants));
  CHECK_ERROR(seqlink_grant_lease(process.context, 0, record_lease, &grants), SEQLINK_WOULD_BLOCK,
              "256 lease");

  seqlink_session* session;
  CHECK_OK(seqlink_open_session(process.context, "daemon.99", &session));
  const seqlink_message request = {.struct_size = sizeof request};
  CHECK_OK(seqlink_start_call(session, &request, SEQLINK_NO_TIMEOUT, record_call, &call, NULL));
  Requests requests = {.context = process.context};
  for (int count = 0; count < 100; ++count)
    CHECK_OK(seqlink_get_value(process.context, key, repeat_request, &requests));

  close_process(&process);
  CHECK(requests.completed_count == 100 && requests.refused_count == 100);
  CHECK(waiter.call_count == 1 && waiter.status == SEQLINK_CANCELLED);
  CHECK(grants.call_count == SEQLINK_MAX_THREAD_REQUESTS - 1);
  CHECK(call.call_count == 1 && call.status != SEQLINK_OK);
  seqlink_free_lock(holder.lock);
  seqlink_free_session(session);
}

// Counts the threads whose names start with `prefix`.
static int count_threads(const char* prefix) {
  DIR* directory = opendir("/proc/self/task");
  CHECK(directory != NULL);
  int count = 0;
  for (const struct dirent* entry; (entry = readdir(directory)) != NULL;) {
    char path[300], name[32];
    snprintf(path, sizeof path, "/proc/self/task/%s/comm", entry->d_name);
    FILE* file = entry->d_name[0] == '.' ? NULL : fopen(path, "r");
    if (file == NULL) continue;
    if (fgets(name, sizeof name, file) != NULL && strstr(name, prefix) == name) ++count;
    fclose(file);
  }
  closedir(directory);
  return count;
}

static void count_change(void* user_data, seqlink_status status, const seqlink_entry* const* changes,
                         size_t change_count) {
  (void)changes, (void)change_count;
  record_status(user_data, status);
}

static void call_daemon(Process* process, const char* name) {
  seqlink_session* session;
  CHECK_OK(seqlink_open_session(process->context, name, &session));
  const seqlink_message request = {.struct_size = sizeof request, .header = seqlink_view_string("e")};
  Outcome outcome = {0};
  CHECK_OK(seqlink_start_call(session, &request, SEQLINK_NO_TIMEOUT, record_call, &outcome, NULL));
  CHECK_OK(wait_for_outcome(process, &outcome));
  seqlink_free_session(session);
}

void test_threads(const char* config_path) {
  Process process = open_process((seqlink_options){.config_path = config_path});
  call_daemon(&process, "daemon.0");
  Outcome lock = {0}, changes = {0};
  const seqlink_bytes key = seqlink_view_string("client.c/threads");
  CHECK_OK(seqlink_acquire_lock(process.context, key, key, 300000, 0, record_lock, &lock, NULL));
  CHECK_OK(wait_for_outcome(&process, &lock));
  seqlink_watch* watch;
  CHECK_OK(seqlink_watch_prefix(process.context, key, seqlink_get_fencing_token(lock.lock) - 1, count_change,
                                &changes, &watch));
  CHECK_OK(wait_for_outcome(&process, &changes));

  while (count_threads("seqlink-connect") > 0 || count_threads("seqlink-") > 3) poll_loop_briefly(&process);
  CHECK(count_threads("seqlink-loop") > 0);
  call_daemon(&process, "daemon.1");  // The dial needs the connector's thread again.
  seqlink_free_watch(watch);
  seqlink_free_lock(lock.lock);
  close_process(&process);
}
