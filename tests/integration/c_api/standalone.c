// Messengers without monitors, and what a session tells of itself. Both ends share one thread.
#include <stdio.h>
#include <string.h>

#include "support.h"

static void reply_with_role(void* user_data, const seqlink_delivery* delivery) {
  (void)user_data;
  const uint64_t remaining_time_ms = seqlink_get_remaining_time_ms(delivery);
  CHECK(remaining_time_ms > 0 && remaining_time_ms <= 300000);
  const seqlink_message reply = {sizeof reply, seqlink_view_string(seqlink_get_peer_role(delivery->session)),
                                 .channel = 1};
  CHECK_OK(seqlink_reply_to_delivery(delivery, &reply));
}

static void record_connection(void* is_connected, const seqlink_session* session, bool is_now_connected) {
  CHECK(strcmp(seqlink_get_peer_name(session), "server") == 0);
  *(bool*)is_connected = is_now_connected;
}

static size_t choose_shard(void* user_data, const char* peer_name) {
  (void)user_data;
  return strcmp(peer_name, "server") == 0 ? 0 : 3;
}

static void test_retry_budget(void) {
  seqlink_retry_budget* budget = seqlink_create_retry_budget(1e9, 0);
  CHECK(!seqlink_try_acquire_retry(budget));
  seqlink_record_request(budget);
  CHECK(seqlink_try_acquire_retry(budget));
  seqlink_free_retry_budget(budget);
}

// `directory` has the credentials of `server` and client.a.
void test_standalone(const char* directory) {
  char data_directory[4096], address[32];
  snprintf(data_directory, sizeof data_directory, "%s/data", directory);
  const seqlink_standalone_config server_config = {
      sizeof server_config, "server",      directory,
      data_directory,       "127.0.0.1:0", .send_queue_limit_bytes = 32 << 20};
  Process server =
      open_process((seqlink_options){.standalone_config = &server_config, .on_message = reply_with_role});
  CHECK_OK(seqlink_wait_until_ready(server.context, 0));
  CHECK(seqlink_get_max_message_bytes(server.context, 0) == 2 << 20 &&
        seqlink_get_max_message_bytes(server.context, 8) == 0);

  bool is_connected = false;
  const seqlink_standalone_config client_config = {sizeof client_config, "client.a", directory,
                                                   .is_client = true};
  seqlink_options options = {sizeof options,
                             .config_path = "seqlink.toml",
                             .user_data = &is_connected,
                             .shard_count = 4,
                             .standalone_config = &client_config,
                             .on_connection_change = record_connection,
                             .choose_shard = choose_shard};
  Process client;
  CHECK_ERROR(seqlink_open_context(&options, &client.context), SEQLINK_INVALID_ARGUMENT, "sets both");
  options.config_path = NULL;
  client = open_process(options);
  seqlink_session *other_session, *session;
  CHECK_OK(seqlink_open_session(client.context, "other", &other_session));
  CHECK_OK(seqlink_open_session(client.context, "server", &session));
  CHECK(seqlink_get_shard_index(other_session) == 3 && seqlink_get_shard_index(session) == 0);
  Outcome outcome = {0};
  const seqlink_message request = {.struct_size = sizeof request};
  CHECK_OK(seqlink_start_call(session, &request, 300000, record_call, &outcome, NULL));
  CHECK_ERROR(seqlink_set_peer_address(client.context, "server", "7000"), SEQLINK_INVALID_ARGUMENT, "7000");
  snprintf(address, sizeof address, "127.0.0.1:%u", (unsigned)seqlink_get_listen_port(server.context));
  CHECK_OK(seqlink_set_peer_address(client.context, "server", address));
  while (outcome.call_count == 0 || !is_connected) {
    poll_loop_briefly(&server);
    poll_loop_briefly(&client);
  }
  CHECK(outcome.status == SEQLINK_OK && strcmp(outcome.text, "client") == 0);
  seqlink_session_status* status;
  CHECK_OK(seqlink_copy_session_status(session, &status));
  CHECK(!status->is_reset && status->connection_count > 0 && status->peer_incarnation > 0);
  seqlink_free_session_status(status);

  CHECK_ERROR(seqlink_get_value(client.context, seqlink_view_string("key"), record_store, &outcome),
              SEQLINK_INVALID_ARGUMENT, "has no monitors");
  CHECK(seqlink_get_map_epoch(client.context) == 0);
  close_process(&server);
  WAIT_UNTIL(&client, seqlink_send_message(session, &request, NULL) == SEQLINK_SESSION_RESET);
  seqlink_free_session(session);
  seqlink_free_session(other_session);
  close_process(&client);
  test_retry_budget();
}

// The client's quota allows no session, but the daemon may learn of that late.
void test_refusal(const char* config_path) {
  Process process = open_process((seqlink_options){.config_path = config_path});
  CHECK_ERROR(seqlink_set_peer_address(process.context, "daemon.0", "127.0.0.1:1"), SEQLINK_INVALID_ARGUMENT,
              "is not standalone");
  CHECK_OK(seqlink_wait_until_ready(process.context, SEQLINK_NO_TIMEOUT));
  report_step("ready");
  for (bool is_refused = false; !is_refused; poll_loop_briefly(&process)) {
    seqlink_session* session;
    seqlink_session_status* status;
    CHECK_OK(seqlink_open_session(process.context, "daemon.0", &session));
    CHECK_OK(seqlink_copy_session_status(session, &status));
    is_refused = status->connection_error == SEQLINK_RESOURCE_EXHAUSTED;
    CHECK(!is_refused ||
          (!status->is_connected && strstr(status->connection_error_message, "max_sessions") != NULL));
    if (status->is_connected) seqlink_close_session(session);
    seqlink_free_session_status(status);
    seqlink_free_session(session);
  }
  close_process(&process);
}
