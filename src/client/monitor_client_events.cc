// MonitorClient's call for the event log.
#include "client/monitor_client_state.h"
#include "common/result.h"
#include "map/events.pb.h"

namespace seqlink {
namespace {

EventTime decode_time(std::int64_t time_us) { return EventTime(std::chrono::microseconds(time_us)); }

Result<void> append_page(const map::proto::EventPage& page, EventList& list) {
  if (page.has_discarded_time_us())
    list.discarded_time = std::max(list.discarded_time, std::optional(decode_time(page.discarded_time_us())));
  map::proto::Event event;
  for (const map::proto::EventPage::Item& item : page.items()) {
    if (!event.ParseFromString(item.event()))
      return make_error(ErrorCode::protocol_error,
                        "event " + std::to_string(item.number()) + " is malformed");
    if (event.kind() >= kEventKindCount) continue;  // Of a later release.
    list.events.push_back({.number = item.number(),
                           .time = decode_time(item.time_us()),
                           .kind = static_cast<EventKind>(event.kind()),
                           .subjects = {event.subjects().begin(), event.subjects().end()},
                           .change = event.change(),
                           .cause = event.cause(),
                           .actor = event.actor(),
                           .details = event.details(),
                           .map_epoch = {event.map_epoch()}});
  }
  return {};
}

}  // namespace

Result<EventList> MonitorClient::list_events(const EventFilter& filter) {
  client::proto::Request request;
  client::proto::ListEvents& query = *request.mutable_list_events();
  query.set_min_time_us(filter.min_time.time_since_epoch().count());
  query.set_subject(filter.subject);
  if (filter.kind) query.set_kind(static_cast<std::uint32_t>(*filter.kind));
  EventList list;
  map::proto::EventPage page;
  for (page.set_next_after_number(filter.after_number); page.has_next_after_number();) {
    query.set_after_number(page.next_after_number());
    const Result<client::proto::Response> response = client::call_leader(*state_->router, request);
    SEQLINK_RETURN_IF_ERROR(response);
    if (!page.ParseFromString(response->event_page()))
      return make_error(ErrorCode::protocol_error, "a page of the event log is malformed");
    SEQLINK_RETURN_IF_ERROR(append_page(page, list));
  }
  return list;
}

}  // namespace seqlink
