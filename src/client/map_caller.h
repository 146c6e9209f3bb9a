// A client's blocking calls of the map service. A change applies once: see map::proto::AdminRequest.
//
// Safe from any thread.
#pragma once

#include "client/request_router.h"

namespace seqlink::client {

class MapCaller {
 public:
  // `router` must outlive the caller.
  explicit MapCaller(RequestRouter& router) : router_(router) {}

  // Has the errors of a MonitorClient call. All its requests together take at most request_timeout.
  [[nodiscard]] Result<map::proto::AdminReply> call_map_service(map::proto::AdminRequest request);

 private:
  [[nodiscard]] Result<map::proto::AdminReply> send_request(const proto::Request& request,
                                                            TimePoint deadline);
  [[nodiscard]] Result<map::proto::AdminReply> change_map(proto::Request request, TimePoint deadline);

  RequestRouter& router_;
};

}  // namespace seqlink::client
