// A standalone Messenger or a ClusterMember. Records its incarnations, and starts a new one when the current
// one is superseded or retired.
#pragma once

#include <memory>

#include "recorder.h"
#include "seqlink/cluster.h"

namespace audit {

class Endpoint {
 public:
  Endpoint(const Json& options, seqlink::Handlers handlers);

  [[nodiscard]] seqlink::Messenger& get_messenger() const;
  // Call periodically from one thread.
  void recover_incarnation();
  // Leaves a superseded process superseded, because another one now runs under its name.
  void disable_recovery() { is_recovery_enabled_ = false; }
  void reload_credentials() const;
  void shut_down();

 private:
  const std::filesystem::path config_path_;
  std::atomic<bool> is_recovery_enabled_ = true;
  std::atomic<std::uint64_t> superseding_incarnation_ = 0;
  std::atomic<bool> is_retired_ = false;
  std::unique_ptr<seqlink::Messenger> messenger_;
  std::unique_ptr<seqlink::ClusterMember> member_;
};

}  // namespace audit
