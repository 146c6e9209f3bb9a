// A client's blocking calls of the map service. A change applies once: see map::proto::AdminRequest.
//
// Safe from any thread.
#pragma once

#include <mutex>
#include <vector>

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
  std::mutex mutex_;
  // The changes that may still apply although their calls have ended, oldest first. A leader of release 0.5.0
  // cancels them only with the next change. Guarded by mutex_.
  std::vector<std::uint64_t> abandoned_request_ids_;
};

}  // namespace seqlink::client
