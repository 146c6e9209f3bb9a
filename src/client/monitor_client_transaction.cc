// MonitorClient::commit_transaction.
#include <fmt/core.h>

#include "client/monitor_client_state.h"

namespace seqlink {
namespace {

namespace proto = client::proto;
using Condition = proto::Transaction::Condition;
using Operation = proto::Transaction::Operation;

// Moves each condition or operation that it visits into `encoded`.
class TransactionEncoder {
 public:
  explicit TransactionEncoder(proto::Transaction& encoded) : encoded_(encoded) {}

  void operator()(KeyVersionEquals& condition) {
    add_condition(Condition::KEY_VERSION, std::move(condition.key)).set_number(condition.version);
  }
  void operator()(KeyValueEquals& condition) {
    add_condition(Condition::KEY_VALUE, std::move(condition.key)).set_value(std::move(condition.value));
  }
  void operator()(MapEpochEquals& condition) {
    add_condition(Condition::MAP_EPOCH, "").set_number(condition.epoch.value);
  }
  void operator()(GetValue& operation) { add_operation(Operation::GET, std::move(operation.key)); }
  void operator()(PutValue& operation) {
    Operation& put = add_operation(Operation::PUT, std::move(operation.key));
    put.set_value(std::move(operation.value));
    put.set_lease_id(operation.lease_id.value);
  }
  void operator()(DeleteKey& operation) { add_operation(Operation::DELETE, std::move(operation.key)); }
  void operator()(DeletePrefix& operation) {
    add_operation(Operation::DELETE_PREFIX, std::move(operation.prefix));
  }

 private:
  Condition& add_condition(Condition::Kind kind, std::string key) {
    Condition& condition = *encoded_.add_conditions();
    condition.set_kind(kind);
    condition.set_key(std::move(key));
    return condition;
  }

  Operation& add_operation(Operation::Kind kind, std::string key) {
    Operation& operation = *encoded_.add_operations();
    operation.set_kind(kind);
    operation.set_key(std::move(key));
    return operation;
  }

  proto::Transaction& encoded_;
};

std::string describe_limit(proto::TransactionResult::Limit limit) {
  switch (limit) {
    case proto::TransactionResult::READ_BYTES:
      return fmt::format("the values of its gets exceed the limit of {} bytes", kMaxTransactionReadBytes);
    case proto::TransactionResult::PREFIX_DELETES:
      return fmt::format(
          "its prefixes cover more than {} keys, {} bytes of keys or {} bytes of values; delete narrower "
          "prefixes in several transactions",
          kMaxPrefixDeleteKeyCount, kMaxPrefixDeleteKeyBytes, kMaxPrefixDeleteValueBytes);
    default:
      return "the result of its gets exceeds this client's message limit";
  }
}

tl::unexpected<Error> make_limit_error(const proto::TransactionResult& details) {
  const LeaseId lease_id{details.lease_id()};
  switch (details.exceeded_limit()) {
    case proto::TransactionResult::UNKNOWN_LEASE:
      return client::make_unknown_lease_error(lease_id);
    case proto::TransactionResult::DUPLICATE_LEASE:
      return make_error(ErrorCode::already_exists, fmt::format("lease {} exists", to_string(lease_id)));
    case proto::TransactionResult::LEASE_COUNT:
      return make_error(ErrorCode::resource_exhausted,
                        fmt::format("no lease was granted: a certificate name may have {} once the "
                                    "cluster has {}, and the cluster may have {}",
                                    kReservedLeasesPerName, kMaxLeaseCount / 2, kMaxLeaseCount));
    case proto::TransactionResult::LEASE_KEY_COUNT:
      return make_error(ErrorCode::resource_exhausted,
                        fmt::format("the transaction had no effect: lease {} would have more than {} keys",
                                    to_string(lease_id), kMaxKeysPerLease));
    default:
      return make_error(ErrorCode::invalid_argument,
                        "the transaction had no effect: " + describe_limit(details.exceeded_limit()));
  }
}

}  // namespace

Result<TransactionResult> client::decode_transaction_result(proto::Response&& response) {
  proto::TransactionResult& details = *response.mutable_transaction_result();
  if (details.exceeded_limit() != proto::TransactionResult::NONE) return make_limit_error(details);
  TransactionResult result{.index = response.index(),
                           .is_applied = response.is_applied(),
                           .deleted_key_count = details.deleted_key_count()};
  if (!result.is_applied) result.failed_condition_index = details.failed_condition_index();
  for (proto::Entry& entry : *details.mutable_entries()) {
    result.entries.push_back(entry.version() == 0 ? std::nullopt
                                                  : std::optional(client::take_key_value(entry)));
  }
  return result;
}

proto::Request client::encode_transaction(Transaction transaction) {
  proto::Request request;
  TransactionEncoder encoder(*request.mutable_transaction());
  for (Transaction::Condition& condition : transaction.conditions) std::visit(encoder, condition);
  for (Transaction::Operation& operation : transaction.operations) std::visit(encoder, operation);
  return request;
}

void MonitorClient::commit_transaction_async(Transaction transaction, Callback<TransactionResult> callback) {
  state_->router->send_to_leader(client::encode_transaction(std::move(transaction)),
                                 [callback = std::move(callback)](Result<proto::Response>&& response) {
                                   callback(std::move(response).and_then(client::decode_transaction_result));
                                 });
}

Result<TransactionResult> MonitorClient::commit_transaction(Transaction transaction) {
  return client::wait_for_call<TransactionResult>(
      [&](auto done) { commit_transaction_async(std::move(transaction), std::move(done)); });
}

}  // namespace seqlink
