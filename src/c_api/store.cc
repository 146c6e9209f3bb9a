// Keys, transactions and changes of the map.
#include "c_api/context.h"

using namespace seqlink;
using namespace seqlink::c_api;

namespace {

std::string copy_key(seqlink_bytes key, const char* name = "key") {
  return copy_bytes(key, name, kMaxKeyBytes);
}

seqlink_entry view_entry(const KeyValue& entry) {
  return {view_bytes(entry.key), view_bytes(entry.value), entry.version, true};
}
seqlink_entry view_entry(const std::optional<KeyValue>& entry) {
  return entry ? view_entry(*entry) : seqlink_entry{};
}

struct ResultView {
  explicit ResultView(const GetResult& source)
      : result{.index = source.index}, entries{view_entry(source.entry)} {}
  explicit ResultView(const WriteResult& source)
      : result{.index = source.index,
               .previous_version = source.previous_version,
               .is_applied = source.is_applied} {}
  explicit ResultView(const MapValueResult& source)
      : result{.index = source.epoch.value, .is_applied = source.is_applied} {}
  explicit ResultView(MapEpoch epoch) : result{.index = epoch.value, .is_applied = true} {}
  explicit ResultView(const ListPage& source) : result{.index = source.index, .has_more = source.has_more} {
    for (const KeyValue& entry : source.entries) entries.push_back(view_entry(entry));
  }
  explicit ResultView(const TransactionResult& source)
      : result{.index = source.index,
               .deleted_key_count = source.deleted_key_count,
               .failed_condition_index = source.failed_condition_index.value_or(0),
               .is_applied = source.is_applied} {
    for (const std::optional<KeyValue>& entry : source.entries) entries.push_back(view_entry(entry));
  }

  seqlink_store_result result;
  std::vector<seqlink_entry> entries;
};

// Passes a result of the store to the caller's callback.
class ResultHandler {
 public:
  ResultHandler(const char* function_name, seqlink_store_callback callback, void* user_data)
      : function_name_(function_name),
        callback_(&require_pointer(callback, "callback")),
        user_data_(user_data) {}

  template <typename T>
  void operator()(const Result<T>& result) const {
    if (!result) return callback_(user_data_, record_error(function_name_, result.error()), nullptr);
    ResultView view(*result);
    const auto pointers = list_pointers<seqlink_entry>(view.entries);
    view.result.entries = pointers.data();
    view.result.entry_count = pointers.size();
    callback_(user_data_, SEQLINK_OK, &view.result);
  }

 private:
  const char* function_name_;
  seqlink_store_callback callback_;
  void* user_data_;
};

// Calls store.*function with the tuple from read_arguments(), which checks and copies the caller's input.
template <typename T>
seqlink_status start_request(const char* function_name, seqlink_context* context,
                             seqlink_store_callback callback, void* user_data, auto function,
                             const auto& read_arguments) {
  return run_function(function_name, [&] {
    const ResultHandler handler(function_name, callback, user_data);
    require_pointer(context, "context")
        .start_store_request<T>(
            [function, arguments = read_arguments()](MonitorClient& store,
                                                     MonitorClient::Callback<T> on_result) mutable {
              std::apply(
                  [&](auto&... values) { (store.*function)(std::move(values)..., std::move(on_result)); },
                  arguments);
            },
            handler);
  });
}

Transaction::Condition read_condition(const seqlink_condition& condition) {
  switch (condition.kind) {
    case SEQLINK_KEY_VERSION_EQUALS:
      return KeyVersionEquals{copy_key(condition.key), condition.version};
    case SEQLINK_KEY_VALUE_EQUALS:
      return KeyValueEquals{copy_key(condition.key), copy_bytes(condition.value, "value", kMaxValueBytes)};
    case SEQLINK_MAP_EPOCH_EQUALS:
      return MapEpochEquals{{condition.version}};
    default:
      throw_invalid_argument("a condition has the unknown kind {}", condition.kind);
  }
}

Transaction::Operation read_operation(const seqlink_operation& operation) {
  switch (operation.kind) {
    case SEQLINK_GET_VALUE:
      return GetValue{copy_key(operation.key)};
    case SEQLINK_PUT_VALUE:
      return PutValue{copy_key(operation.key),
                      copy_bytes(operation.value, "value", kMaxValueBytes),
                      {operation.lease_id}};
    case SEQLINK_DELETE_KEY:
      return DeleteKey{copy_key(operation.key)};
    case SEQLINK_DELETE_PREFIX:
      return DeletePrefix{copy_key(operation.key)};
    default:
      throw_invalid_argument("an operation has the unknown kind {}", operation.kind);
  }
}

std::optional<MapEpoch> read_optional_epoch(const std::uint64_t* epoch) {
  return epoch == nullptr ? std::nullopt : std::optional(MapEpoch{*epoch});
}

}  // namespace

seqlink_status seqlink_get_value(seqlink_context* context, seqlink_bytes key, seqlink_store_callback callback,
                                 void* user_data) {
  return start_request<GetResult>(__func__, context, callback, user_data, &MonitorClient::get_value_async,
                                  [&] { return std::tuple{copy_key(key)}; });
}

seqlink_status seqlink_put_value(seqlink_context* context, seqlink_bytes key, seqlink_bytes value,
                                 seqlink_store_callback callback, void* user_data) {
  return start_request<WriteResult>(
      __func__, context, callback, user_data, &MonitorClient::put_value_async,
      [&] { return std::tuple{copy_key(key), copy_bytes(value, "value", kMaxValueBytes)}; });
}

seqlink_status seqlink_delete_key(seqlink_context* context, seqlink_bytes key,
                                  seqlink_store_callback callback, void* user_data) {
  return start_request<WriteResult>(__func__, context, callback, user_data, &MonitorClient::delete_key_async,
                                    [&] { return std::tuple{copy_key(key)}; });
}

seqlink_status seqlink_list_keys(seqlink_context* context, const seqlink_list_options* options,
                                 seqlink_store_callback callback, void* user_data) {
  return start_request<ListPage>(
      __func__, context, callback, user_data, &MonitorClient::list_keys_async, [&] {
        const seqlink_list_options source = read_struct(options, "options");
        ListOptions list{.prefix = copy_key(source.prefix, "prefix"),
                         .start_after = copy_key(source.start_after, "start_after"),
                         .keys_only = source.keys_only};
        if (source.limit > 0) list.limit = source.limit;
        return std::tuple{std::move(list)};
      });
}

seqlink_status seqlink_commit_transaction(seqlink_context* context, const seqlink_condition* conditions,
                                          size_t condition_count, const seqlink_operation* operations,
                                          size_t operation_count, seqlink_store_callback callback,
                                          void* user_data) {
  const auto read_transaction = [&] {
    Transaction transaction;
    std::ranges::transform(
        read_struct_array(conditions, condition_count, "conditions", kMaxTransactionConditionCount),
        std::back_inserter(transaction.conditions), read_condition);
    std::ranges::transform(
        read_struct_array(operations, operation_count, "operations", kMaxTransactionOperationCount),
        std::back_inserter(transaction.operations), read_operation);
    return std::tuple{std::move(transaction)};
  };
  return start_request<TransactionResult>(__func__, context, callback, user_data,
                                          &MonitorClient::commit_transaction_async, read_transaction);
}

seqlink_status seqlink_set_map_value(seqlink_context* context, const seqlink_map_value_change* change,
                                     seqlink_store_callback callback, void* user_data) {
  return run_function(__func__, [&, function_name = __func__] {
    const seqlink_map_value_change source = read_struct(change, "change");
    std::optional<std::string> value;
    if (source.value != nullptr) value = copy_bytes(*source.value, "value", kMaxMapValueBytes);
    const MapValueCondition condition{read_optional_epoch(source.expected_map_epoch),
                                      read_optional_epoch(source.expected_value_epoch)};
    const auto set_value = [=, key = copy_key(source.key)](MonitorClient& store) {
      return store.set_map_value(key, value, condition);
    };
    require_pointer(context, "context")
        .start_blocking_request(set_value, ResultHandler(function_name, callback, user_data));
  });
}

seqlink_status seqlink_blocklist_client(seqlink_context* context, const char* client_id, uint64_t duration_ms,
                                        seqlink_store_callback callback, void* user_data) {
  return run_function(__func__, [&, function_name = __func__] {
    const auto add_entry = [duration_ms,
                            id = ClientId(&require_pointer(client_id, "client_id"))](MonitorClient& store) {
      return store.blocklist_client(id, to_duration(duration_ms));
    };
    require_pointer(context, "context")
        .start_blocking_request(add_entry, ResultHandler(function_name, callback, user_data));
  });
}

seqlink_status seqlink_unblocklist_client(seqlink_context* context, const char* client_id,
                                          seqlink_store_callback callback, void* user_data) {
  return run_function(__func__, [&, function_name = __func__] {
    const auto remove_entry = [id = ClientId(&require_pointer(client_id, "client_id"))](
                                  MonitorClient& store) { return store.unblocklist_client(id); };
    require_pointer(context, "context")
        .start_blocking_request(remove_entry, ResultHandler(function_name, callback, user_data));
  });
}
