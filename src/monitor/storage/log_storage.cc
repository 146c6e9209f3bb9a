#include "monitor/storage/log_storage.h"

#include <fmt/core.h>

#include "monitor/monitor.pb.h"
#include "monitor/storage/encoding.h"

namespace seqlink::monitor {

namespace {

constexpr std::string_view kLogErrorPrefix = "read the log: ";

}  // namespace

Error mark_as_log_error(Error error) {
  error.message.insert(0, kLogErrorPrefix);
  return error;
}

bool is_log_error(const Error& error) { return error.message.starts_with(kLogErrorPrefix); }

bool EntryCollector::is_complete() const {
  return !entries_.empty() && (get_next_index() > range_.last || charged_bytes_ >= max_bytes_);
}

void EntryCollector::add_entry(consensus::Term term, std::string_view data) {
  entries_.push_back({term, get_next_index(), Payload::copy_from(data)});
  charged_bytes_ += get_charged_bytes(entries_.back());
}

Result<std::vector<consensus::Entry>> EntryCollector::take_entries() && {
  if (is_complete()) return std::move(entries_);
  return make_error(ErrorCode::corrupt_data, fmt::format("log entry {} is missing", get_next_index().value));
}

std::string encode_log_metadata(const consensus::LogMetadata& metadata) {
  proto::LogMetadata record;
  record.set_is_initialized(metadata.is_initialized);
  record.set_term(metadata.term.value);
  record.set_voted_for(metadata.voted_for);
  record.set_base_term(metadata.base.term.value);
  record.set_base_index(metadata.base.index.value);
  record.set_last_index(metadata.last_index.value);
  if (!metadata.initial_membership.members.empty()) {
    record.set_initial_membership(encode_membership(metadata.initial_membership));
  }
  record.set_generation(metadata.generation.value);
  for (const auto& [id, registration] : metadata.registrations) {
    proto::Registration& item = *record.add_registrations();
    item.set_monitor_id(id);
    item.set_generation(registration.generation.value);
    item.set_is_confirmed(registration.is_confirmed);
  }
  record.set_write_id(metadata.write_id);
  record.set_previous_write_id(metadata.previous_write_id);
  if (metadata.settled_index) record.set_settled_index(metadata.settled_index->value);
  record.set_padded_term(metadata.padded_term.value);
  record.set_may_apply_ahead(metadata.may_apply_ahead);
  record.set_is_abstaining(metadata.is_abstaining);
  record.set_promised_term(metadata.promised_term.value);
  if (metadata.first_candidate) record.set_first_candidate(*metadata.first_candidate);
  record.set_committed_state(metadata.committed_state);
  return record.SerializeAsString();
}

Result<consensus::LogMetadata> decode_log_metadata(std::string_view encoded) {
  const auto record = parse_proto<proto::LogMetadata>(encoded);
  if (encoded.empty() || !record) {
    return make_error(ErrorCode::corrupt_data, "the log's metadata record is missing or malformed");
  }
  std::optional membership = consensus::Membership{};
  if (!record->initial_membership().empty())
    membership = consensus::decode_membership(record->initial_membership());
  if (!membership) return make_error(ErrorCode::corrupt_data, "the log's initial member list is malformed");
  consensus::Registrations registrations;
  for (const proto::Registration& item : record->registrations()) {
    registrations[item.monitor_id()] = {{item.generation()}, item.is_confirmed()};
  }
  return consensus::LogMetadata{
      .is_initialized = record->is_initialized(),
      .term = {record->term()},
      .voted_for = record->voted_for(),
      .base = {{record->base_term()}, {record->base_index()}},
      .last_index = {record->last_index()},
      .initial_membership = std::move(*membership),
      .generation = {record->generation()},
      .registrations = std::move(registrations),
      .write_id = record->write_id(),
      .previous_write_id = record->previous_write_id(),
      .settled_index = record->has_settled_index()
                           ? std::optional(consensus::LogIndex{record->settled_index()})
                           : std::nullopt,
      .padded_term = {record->padded_term()},
      .may_apply_ahead = record->may_apply_ahead(),
      .is_abstaining = record->is_abstaining(),
      .promised_term = {record->promised_term()},
      .first_candidate =
          record->has_first_candidate() ? std::optional(record->first_candidate()) : std::nullopt,
      .committed_state = record->committed_state()};
}

}  // namespace seqlink::monitor
