// Holds an administrator's recovery request until the other members have been asked for their revoked keys.
// Owned by the node's thread.
//
// The monitors that a recovery needs may all have lost the administrator's revocation. A member that still
// has it refuses that administrator, so the request omits it, and its announcements can come later than the
// request. So this monitor dials every member after the request has arrived, and ignores only one that does
// not answer.
#pragma once

#include "monitor/membership/member_directory.h"
#include "monitor/revocation_exchange.h"

namespace seqlink::monitor {

class RecoveryGate {
 public:
  // The second round of a command has a deadline, and reuses the answers of its first round for this long.
  static constexpr Duration kAnswerLifetime = std::chrono::seconds(10);
  static constexpr std::size_t kMaxWaitingRequests = 64;

  RecoveryGate(MemberDirectory& directory, RevocationExchange& revocations, Environment& environment)
      : directory_(directory), revocations_(revocations), environment_(environment) {}

  // Calls `done` once, possibly before it returns. Errors: unavailable (one of `client_keys` is revoked),
  // would_block.
  void check_client(const std::string& client_name, const ClientKeys& client_keys,
                    std::function<void(Result<void>)> done);

 private:
  struct WaitingRequest {
    std::string client_name;
    ClientKeys client_keys;
    std::function<void(Result<void>)> done;
  };

  void query_members();
  void handle_answers(const std::vector<MemberAnswer>& answers);

  MemberDirectory& directory_;
  RevocationExchange& revocations_;
  Environment& environment_;
  std::vector<WaitingRequest> queried_requests_;  // They arrived before the running query started.
  std::vector<WaitingRequest> next_requests_;
  std::map<std::string, TimePoint> answer_expiry_times_;  // By client name, which is unique to a session.
};

}  // namespace seqlink::monitor
