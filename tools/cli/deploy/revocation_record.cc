#include "cli/deploy/revocation_record.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include "client/revoked_keys_file.h"
#include "common/file.h"
#include "common/result.h"

namespace seqlink::deploy {

Result<void> record_revoked_keys(const ClusterLayout& layout, const std::set<std::string>& keys) {
  const std::filesystem::path directory = layout.get_authority_directory();
  const FileDescriptor lock(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock || TEMP_FAILURE_RETRY(::flock(lock.get(), LOCK_EX)) != 0)
    return make_system_error("lock " + directory.string());
  SEQLINK_RETURN_IF_ERROR(client::add_revoked_keys(directory, keys));
  for (const std::string& name : layout.list_names(""))
    SEQLINK_RETURN_IF_ERROR(copy_revoked_keys(layout, name));
  return {};
}

Result<void> copy_revoked_keys(const ClusterLayout& layout, std::string_view name) {
  if (get_peer_role(name) != PeerRole::monitor && get_peer_role(name) != PeerRole::admin) return {};
  return client::read_revoked_keys(layout.get_authority_directory())
      .and_then([&](const std::set<std::string>& keys) {
        return client::add_revoked_keys(layout.get_credentials_directory(name), keys);
      });
}

}  // namespace seqlink::deploy
