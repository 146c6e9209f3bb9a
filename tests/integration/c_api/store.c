// Keys, transactions, watches, leases, locks and the map. The client's certificate name is client.c.
#include <stdio.h>
#include <string.h>

#include "support.h"

#define KEY(name) seqlink_view_string("client.c/" name)
#define TEXT(text) seqlink_view_string(text)

static seqlink_operation make_operation(uint32_t kind, seqlink_bytes key, const char* value) {
  return (seqlink_operation){
      .struct_size = sizeof(seqlink_operation), .kind = kind, .key = key, .value = TEXT(value)};
}

static Outcome get_value(Process* process, seqlink_bytes key) {
  Outcome outcome = {0};
  CHECK_OK(seqlink_get_value(process->context, key, record_store, &outcome));
  wait_for_outcome(process, &outcome);
  return outcome;
}

static Outcome put_value(Process* process, seqlink_bytes key, seqlink_bytes value) {
  Outcome outcome = {0};
  CHECK_OK(seqlink_put_value(process->context, key, value, record_store, &outcome));
  CHECK_OK(wait_for_outcome(process, &outcome));
  return outcome;
}

static Outcome commit_transaction(Process* process, const seqlink_condition* conditions,
                                  size_t condition_count, const seqlink_operation* operations,
                                  size_t operation_count) {
  Outcome outcome = {0};
  CHECK_OK(seqlink_commit_transaction(process->context, conditions, condition_count, operations,
                                      operation_count, record_store, &outcome));
  CHECK_OK(wait_for_outcome(process, &outcome));
  return outcome;
}

static const char kBinaryValue[] = {'a', 0, -1, 'z'};

static void check_binary_value(void* user_data, seqlink_status status, const seqlink_store_result* result) {
  record_store(user_data, status, result);
  CHECK(status == SEQLINK_OK && result->entry_count == 1 && result->entries[0]->version > 0);
  const seqlink_bytes value = result->entries[0]->value;
  CHECK(value.size == sizeof kBinaryValue && memcmp(value.data, kBinaryValue, value.size) == 0);
}

static void test_transactions(Process* process) {
  const uint64_t version = put_value(process, KEY("txn/a"), TEXT("1")).store.index;
  seqlink_condition conditions[] = {
      {sizeof *conditions, SEQLINK_KEY_VERSION_EQUALS, KEY("txn/a"), .version = version},
      {sizeof *conditions, SEQLINK_KEY_VALUE_EQUALS, KEY("txn/a"), TEXT("2")},
      {sizeof *conditions, SEQLINK_MAP_EPOCH_EQUALS, .version = UINT32_MAX}};
  const seqlink_operation operations[] = {make_operation(SEQLINK_PUT_VALUE, KEY("txn/b"), "new"),
                                          make_operation(SEQLINK_DELETE_KEY, KEY("txn/a"), ""),
                                          make_operation(SEQLINK_GET_VALUE, KEY("txn/a"), ""),
                                          make_operation(SEQLINK_GET_VALUE, KEY("txn/b"), "")};
  Outcome outcome = commit_transaction(process, conditions, 3, operations, 4);
  CHECK(!outcome.store.is_applied && outcome.store.failed_condition_index == 1);
  CHECK(strcmp(outcome.text, "client.c/txn/a=1;missing;") == 0);
  conditions[1].value = TEXT("1");
  CHECK(commit_transaction(process, conditions, 3, operations, 4).store.failed_condition_index == 2);
  outcome = commit_transaction(process, conditions, 2, operations, 4);
  CHECK(outcome.store.is_applied && strcmp(outcome.text, "missing;client.c/txn/b=new;") == 0);
  const seqlink_operation deletion = make_operation(SEQLINK_DELETE_PREFIX, KEY("txn/"), "");
  CHECK(commit_transaction(process, NULL, 0, &deletion, 1).store.deleted_key_count == 1);
}

void test_keys(const char* config_path) {
  Process process = open_process((seqlink_options){.config_path = config_path});
  CHECK(strcmp(get_value(&process, KEY("keys/a")).text, "missing;") == 0);
  const uint64_t version = put_value(&process, KEY("keys/a"), TEXT("1")).store.index;
  CHECK(put_value(&process, KEY("keys/a"), TEXT("2")).store.previous_version == version);
  put_value(&process, KEY("keys/b"), (seqlink_bytes){0});
  put_value(&process, KEY("keys/c"), (seqlink_bytes){kBinaryValue, sizeof kBinaryValue});
  Outcome outcome = {0};
  CHECK_OK(seqlink_get_value(process.context, KEY("keys/c"), check_binary_value, &outcome));
  wait_for_outcome(&process, &outcome);

  seqlink_list_options list = {.struct_size = sizeof list, .prefix = KEY("keys/"), .limit = 2};
  CHECK_OK(seqlink_list_keys(process.context, &list, record_store, &outcome));
  CHECK_OK(wait_for_outcome(&process, &outcome));
  CHECK(outcome.store.has_more && strcmp(outcome.text, "client.c/keys/a=2;client.c/keys/b=;") == 0);
  list = (seqlink_list_options){sizeof list, KEY("keys/"), .start_after = KEY("keys/b"), .keys_only = true};
  CHECK_OK(seqlink_list_keys(process.context, &list, record_store, &outcome));
  CHECK_OK(wait_for_outcome(&process, &outcome));
  CHECK(!outcome.store.has_more && strcmp(outcome.text, "client.c/keys/c=;") == 0);

  for (int count = 0; count < 2; ++count) {
    CHECK_OK(seqlink_delete_key(process.context, KEY("keys/a"), record_store, &outcome));
    CHECK(wait_for_outcome(&process, &outcome) == SEQLINK_OK && outcome.store.is_applied == (count == 0));
  }
  outcome = get_value(&process, TEXT("another/key"));
  CHECK(outcome.status == SEQLINK_PERMISSION_DENIED && strstr(outcome.text, "seqlink_get_value: ") != NULL);
  // The client refuses it locally, and the callback still runs on the loop.
  CHECK(get_value(&process, TEXT("")).status == SEQLINK_INVALID_ARGUMENT);
  test_transactions(&process);
  close_process(&process);
}

typedef struct {
  seqlink_watch* watch;
  uint64_t version;
  int write_count;
  int last_write_count;  // After so many, the callback frees the watch.
  seqlink_status status;
} WatchState;

// Write N sets the key `a` to N and, in the same transaction, creates or deletes `b`.
static void check_changes(void* user_data, seqlink_status status, const seqlink_entry* const* changes,
                          size_t change_count) {
  WatchState* state = user_data;
  CHECK(state->status == SEQLINK_OK && state->write_count != state->last_write_count);
  if (status == SEQLINK_UNAVAILABLE) return;
  state->status = status;
  if (status != SEQLINK_OK) return;
  const int number = state->write_count++;
  CHECK(change_count == 2 && is_equal(changes[0]->key, "client.c/watch/a") &&
        changes[1]->exists == (number % 2 == 0));
  CHECK(changes[0]->value.size == sizeof number &&
        memcmp(changes[0]->value.data, &number, sizeof number) == 0);
  CHECK(changes[0]->version > state->version && changes[1]->version == changes[0]->version);
  state->version = changes[0]->version;
  if (state->write_count == state->last_write_count) seqlink_free_watch(state->watch);
}

static void start_watch(Process* process, seqlink_bytes prefix, WatchState* state) {
  CHECK_OK(
      seqlink_watch_prefix(process->context, prefix, state->version, check_changes, state, &state->watch));
}

void test_watches(const char* config_path) {
  enum { write_count = 300 };  // More than the loop reports in one round.
  Process process = open_process((seqlink_options){.config_path = config_path});
  const uint64_t version = put_value(&process, KEY("watch/a"), TEXT("before")).store.index;
  WatchState live = {.version = version, .last_write_count = -1}, late = live, denied = live, freed = live;
  freed.last_write_count = 5;
  start_watch(&process, KEY("watch/"), &live);
  start_watch(&process, TEXT("another/"), &denied);
  for (int number = 0; number < write_count; ++number) {
    seqlink_operation operations[] = {
        make_operation(SEQLINK_PUT_VALUE, KEY("watch/a"), ""),
        make_operation(number % 2 == 0 ? SEQLINK_PUT_VALUE : SEQLINK_DELETE_KEY, KEY("watch/b"), "")};
    operations[0].value = (seqlink_bytes){&number, sizeof number};
    commit_transaction(&process, NULL, 0, operations, 2);
  }
  start_watch(&process, KEY("watch/"), &freed);
  start_watch(&process, KEY("watch/"), &late);
  WAIT_UNTIL(&process, live.write_count == write_count && late.write_count == write_count &&
                           freed.write_count == 5 && denied.status != SEQLINK_OK);
  CHECK(denied.status == SEQLINK_PERMISSION_DENIED);
  seqlink_free_watch(late.watch);
  close_process(&process);
  CHECK(live.status == SEQLINK_SHUTTING_DOWN && late.status == SEQLINK_OK);
  seqlink_free_watch(live.watch);
  seqlink_free_watch(denied.watch);
}

static void test_locks(Process* process) {
  Outcome first = {0}, second = {0}, outcome = {0};
  CHECK_OK(seqlink_acquire_lock(process->context, KEY("lock"), TEXT("first"), 300000, 0, record_lock, &first,
                                NULL));
  CHECK(wait_for_outcome(process, &first) == SEQLINK_OK && seqlink_is_lock_held(first.lock));
  CHECK_OK(
      seqlink_acquire_lock(process->context, KEY("lock"), TEXT(""), 300000, 0, record_lock, &outcome, NULL));
  CHECK(wait_for_outcome(process, &outcome) == SEQLINK_TIMED_OUT && outcome.lock == NULL);
  CHECK_OK(seqlink_acquire_lock(process->context, KEY("lock"), TEXT("second"), 300000, SEQLINK_NO_TIMEOUT,
                                record_lock, &second, NULL));
  const seqlink_condition fence = {sizeof fence, SEQLINK_KEY_VERSION_EQUALS, KEY("lock"),
                                   .version = seqlink_get_fencing_token(first.lock)};
  const seqlink_operation write = make_operation(SEQLINK_PUT_VALUE, KEY("fenced"), "");
  CHECK(commit_transaction(process, &fence, 1, &write, 1).store.is_applied && second.call_count == 0);

  CHECK_OK(seqlink_release_lock(process->context, first.lock, record_status, &outcome));
  CHECK(wait_for_outcome(process, &outcome) == SEQLINK_OK && !seqlink_is_lock_held(first.lock));
  WAIT_UNTIL(process, second.call_count > 0);
  CHECK(seqlink_get_fencing_token(second.lock) > fence.version);
  CHECK(!commit_transaction(process, &fence, 1, &write, 1).store.is_applied);
  CHECK(strcmp(get_value(process, KEY("lock")).text, "client.c/lock=second;") == 0);
  seqlink_free_lock(first.lock);
  seqlink_free_lock(second.lock);
  while (strcmp(get_value(process, KEY("lock")).text, "missing;") != 0) poll_loop_briefly(process);
}

typedef struct TakeOverOutcome {
  Outcome outcome;
  seqlink_lock* locks[2];
  uint64_t fence_epoch;
} TakeOverOutcome;

static void record_take_over(void* user_data, seqlink_status status, seqlink_lock* const* locks,
                             size_t lock_count, uint64_t fence_epoch) {
  TakeOverOutcome* result = user_data;
  CHECK(lock_count == (status == SEQLINK_OK ? 2 : 0));
  for (size_t index = 0; index < lock_count; ++index) result->locks[index] = locks[index];
  result->fence_epoch = fence_epoch;
  record_status(&result->outcome, status);
}

static void test_take_over(Process* process) {
  const char* const previous_id = "client.c@00000000000000aa";
  const seqlink_operation writer =
      make_operation(SEQLINK_PUT_VALUE, KEY("volume.b.writer"), "1 client.c@00000000000000aa");
  CHECK(commit_transaction(process, NULL, 0, &writer, 1).store.is_applied);
  const seqlink_bytes keys[] = {KEY("volume.b"), KEY("volume.a")};
  TakeOverOutcome first = {0}, second = {0};
  CHECK_ERROR(
      seqlink_take_over_locks(process->context, NULL, 2, 300000, 0, 300000, record_take_over, &first, NULL),
      SEQLINK_INVALID_ARGUMENT, "keys is NULL");
  CHECK_OK(
      seqlink_take_over_locks(process->context, keys, 2, 300000, 0, 300000, record_take_over, &first, NULL));
  CHECK_OK(wait_for_outcome(process, &first.outcome));
  CHECK(first.fence_epoch > 0 && seqlink_is_lock_held(first.locks[1]));
  WAIT_UNTIL(process, seqlink_is_blocklisted(process->context, previous_id));
  CHECK_OK(
      seqlink_take_over_locks(process->context, keys, 2, 300000, 0, 300000, record_take_over, &second, NULL));
  CHECK(wait_for_outcome(process, &second.outcome) == SEQLINK_TIMED_OUT);

  Outcome outcome = {0};
  CHECK_OK(seqlink_hand_over_lock(process->context, first.locks[0], record_status, &outcome));
  CHECK_OK(wait_for_outcome(process, &outcome));
  CHECK(strcmp(get_value(process, KEY("volume.b.writer")).text, "missing;") == 0);
  CHECK(!seqlink_is_lock_held(first.locks[0]) && seqlink_is_lock_held(first.locks[1]));
  seqlink_free_lock(first.locks[0]);
  seqlink_free_lock(first.locks[1]);
  CHECK_OK(seqlink_unblocklist_client(process->context, previous_id, record_store, &outcome));
  CHECK_OK(wait_for_outcome(process, &outcome));
}

static seqlink_lock* acquire_lock(Process* process, seqlink_bytes key, uint64_t ttl_ms) {
  Outcome outcome = {0};
  CHECK_OK(seqlink_acquire_lock(process->context, key, TEXT("holder"), ttl_ms, SEQLINK_NO_TIMEOUT,
                                record_lock, &outcome, NULL));
  CHECK_OK(wait_for_outcome(process, &outcome));
  return outcome.lock;
}

void test_waits(const char* config_path) {
  Process process = open_process((seqlink_options){.config_path = config_path});
  Outcome leader = {0}, outcome = {0}, loss = {0};
  CHECK_OK(seqlink_wait_for_leader(process.context, KEY("leader"), 0, SEQLINK_NO_TIMEOUT, record_store,
                                   &leader, NULL));
  seqlink_lock* lock = acquire_lock(&process, KEY("leader"), 300000);
  WAIT_UNTIL(&process, leader.call_count > 0);
  CHECK(leader.store.index == seqlink_get_fencing_token(lock) &&
        strcmp(leader.text, "client.c/leader=holder;") == 0);

  seqlink_wait* wait;
  CHECK_OK(seqlink_wait_for_leader(process.context, KEY("leader"), leader.store.index, SEQLINK_NO_TIMEOUT,
                                   record_store, &leader, &wait));
  seqlink_cancel_wait(wait);
  seqlink_free_wait(wait);
  CHECK(wait_for_outcome(&process, &leader) == SEQLINK_CANCELLED);
  Outcome waiter = {0};
  CHECK_OK(seqlink_acquire_lock(process.context, KEY("leader"), TEXT(""), 300000, SEQLINK_NO_TIMEOUT,
                                record_lock, &waiter, &wait));
  const seqlink_list_options queue = {sizeof queue, KEY("leader#waiter/")};
  while (outcome.store.entry_count == 0) {
    CHECK_OK(seqlink_list_keys(process.context, &queue, record_store, &outcome));
    CHECK_OK(wait_for_outcome(&process, &outcome));
  }
  seqlink_cancel_wait(wait);
  CHECK(wait_for_outcome(&process, &waiter) == SEQLINK_CANCELLED);
  seqlink_free_wait(wait);
  CHECK_OK(seqlink_list_keys(process.context, &queue, record_store, &outcome));
  CHECK(wait_for_outcome(&process, &outcome) == SEQLINK_OK && outcome.store.entry_count == 0);

  CHECK_OK(seqlink_wait_for_lock_loss(process.context, lock, record_status, &loss));
  seqlink_free_lock(lock);
  CHECK(wait_for_outcome(&process, &loss) == SEQLINK_CANCELLED);
  lock = acquire_lock(&process, KEY("broken"), 1000);
  CHECK_OK(seqlink_delete_key(process.context, KEY("broken"), record_store, &outcome));
  for (int count = 0; count < 2; ++count) {  // The second one starts after the loss.
    CHECK_OK(seqlink_wait_for_lock_loss(process.context, lock, record_status, &loss));
    CHECK_OK(wait_for_outcome(&process, &loss));
  }
  seqlink_free_lock(lock);

  Outcome grant = {0};
  CHECK_OK(seqlink_grant_lease(process.context, 300000, record_lease, &grant));
  CHECK_OK(wait_for_outcome(&process, &grant));
  CHECK_OK(seqlink_wait_for_lease_loss(process.context, grant.lease, record_status, &loss));
  close_process(&process);
  CHECK(loss.call_count == 4 && loss.status == SEQLINK_CANCELLED);
  seqlink_free_lease(grant.lease);
  CHECK(loss.call_count == 4);
}

// The test kills the monitor, so no response can report the loss.
void test_outage(const char* config_path) {
  Process process = open_process((seqlink_options){.config_path = config_path});
  seqlink_lock* lock = acquire_lock(&process, KEY("outage"), 1000);
  Outcome loss = {0};
  CHECK_OK(seqlink_wait_for_lock_loss(process.context, lock, record_status, &loss));
  report_step("locked");
  CHECK_OK(wait_for_outcome(&process, &loss));
  seqlink_free_lock(lock);
  close_process(&process);
}

void test_leases(const char* config_path) {
  Process process = open_process((seqlink_options){.config_path = config_path});
  Outcome outcome = {0};
  CHECK_OK(seqlink_grant_lease(process.context, 1, record_lease, &outcome));
  CHECK(wait_for_outcome(&process, &outcome) == SEQLINK_INVALID_ARGUMENT && outcome.lease == NULL);
  CHECK_OK(seqlink_grant_lease(process.context, 300000, record_lease, &outcome));
  CHECK(wait_for_outcome(&process, &outcome) == SEQLINK_OK && seqlink_is_lease_valid(outcome.lease));
  seqlink_operation write = make_operation(SEQLINK_PUT_VALUE, KEY("leased"), "1");
  write.lease_id = seqlink_get_lease_id(outcome.lease);
  CHECK(commit_transaction(&process, NULL, 0, &write, 1).store.is_applied);
  CHECK(strcmp(get_value(&process, KEY("leased")).text, "client.c/leased=1;") == 0);
  CHECK_OK(seqlink_revoke_lease(process.context, outcome.lease, record_status, &outcome));
  seqlink_free_lease(outcome.lease);
  CHECK_OK(wait_for_outcome(&process, &outcome));
  CHECK(strcmp(get_value(&process, KEY("leased")).text, "missing;") == 0);
  test_locks(&process);
  test_take_over(&process);
  close_process(&process);
}

static void record_map_values(void* user_data, const seqlink_map* changes) {
  const seqlink_store_result result = {
      .index = changes->epoch, .entries = changes->values, .entry_count = changes->value_count};
  if (changes->value_count > 0) record_store(user_data, SEQLINK_OK, &result);
}

// Appends the values of each epoch.
static void record_history(void* user_data, seqlink_status status, const seqlink_map* const* changes,
                           size_t change_count) {
  record_status(user_data, status);
  for (size_t index = 0; index < change_count; ++index) {
    CHECK(changes[index]->epoch == changes[0]->epoch + index);
    if (changes[index]->value_count == 0) continue;
    const seqlink_entry* entry = changes[index]->values[0];
    append_text(user_data, entry->exists ? entry->value : TEXT(",deleted"));
  }
}

// The client is an administrator.
void test_map(const char* config_path) {
  Outcome changes = {0}, outcome = {0};
  Process process = open_process((seqlink_options){
      .config_path = config_path, .user_data = &changes, .on_map_change = record_map_values});
  CHECK_OK(seqlink_wait_until_ready(process.context, SEQLINK_NO_TIMEOUT));
  const seqlink_bytes table = TEXT("table");
  const uint64_t no_epoch = 0;
  seqlink_map_value_change change = {sizeof change, TEXT("placement"), &table,
                                     .expected_value_epoch = &no_epoch};
  for (int count = 0; count < 2; ++count) {
    CHECK_OK(seqlink_set_map_value(process.context, &change, record_store, &outcome));
    CHECK(wait_for_outcome(&process, &outcome) == SEQLINK_OK && outcome.store.is_applied == (count == 0));
  }
  WAIT_UNTIL(&process, strcmp(changes.text, "placement=table;") == 0);
  seqlink_entry* value;
  CHECK_OK(seqlink_find_map_value(process.context, change.key, &value));
  CHECK(is_equal(value->value, "table") && value->version <= seqlink_get_map_epoch(process.context));

  seqlink_daemon* daemon;
  CHECK_ERROR(seqlink_find_daemon(process.context, "daemon.99", &daemon), SEQLINK_NOT_FOUND, "daemon.99");
  CHECK_OK(seqlink_find_daemon(process.context, "daemon.1", &daemon));
  seqlink_map* map;
  CHECK_OK(seqlink_copy_map(process.context, &map));

  change = (seqlink_map_value_change){sizeof change, change.key};
  CHECK_OK(seqlink_set_map_value(process.context, &change, record_store, &outcome));
  WAIT_UNTIL(&process, strcmp(changes.text, "placementmissing;") == 0);
  CHECK(seqlink_find_map_value(process.context, change.key, &value) == SEQLINK_NOT_FOUND);
  Outcome history = {0};
  CHECK_OK(seqlink_list_map_changes(process.context, value->version - 1, record_history, &history));
  CHECK(wait_for_outcome(&process, &history) == SEQLINK_OK && strcmp(history.text, "table,deleted") == 0);
  close_process(&process);

  CHECK(map->daemon_count >= 2 && map->value_count == 1 && map->epoch >= value->version);
  CHECK(strcmp(map->daemons[1]->name, "daemon.1") == 0 &&
        map->daemons[1]->incarnation == daemon->incarnation);
  CHECK(daemon->label_count == 1 && strcmp(daemon->label_keys[0], "rack") == 0);
  printf("%s %s\n", daemon->address, daemon->label_values[0]);
  seqlink_free_map(map);
  seqlink_free_daemon(daemon);
  seqlink_free_map_value(value);
}
