// Lets a Messenger look up a peer in the cluster map when it first needs it. Otherwise it would keep a copy
// of every daemon's address, which takes more memory than the map.
#pragma once

#include "seqlink/messenger.h"

namespace seqlink::detail {

class PeerDirectory {
 public:
  struct Entry {
    PeerInfo info;
    bool is_available = true;
  };

  // Runs on any thread until the shutdown, with the messenger's locks held.
  using Lookup = std::function<std::optional<Entry>(std::string_view peer_name)>;

  // The caller still passes each change to Messenger::update_peer or set_peer_available, after `lookup` has
  // begun to return it.
  static void set_lookup(Messenger& messenger, Lookup lookup);
};

}  // namespace seqlink::detail
