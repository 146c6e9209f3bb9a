// An object store in which every daemon holds every object, and a client that verifies it.
//
//   seqlink auth grant client.store write map:placement
//   seqlink auth grant client.store write blocklist:client.store@
//   object_store serve daemon.0/seqlink.toml daemon.0 daemon.1 daemon.2        (likewise for the other two)
//   object_store verify client.store/seqlink.toml daemon.0 daemon.1 daemon.2   (writes until its input ends)
//
// A write is acknowledged once it is on the disks of a majority, so one of three daemons may be down. A
// daemon that has not confirmed a write is repaired in the background. A version is the writer's fencing
// token and a number, and a daemon keeps the highest. A write can therefore be repeated after any error.
//
// One client writes at a time, and others wait for its lock. The holder keeps a table in the cluster map that
// names each object's primary, and changes it when a primary is unavailable. A new holder fences the previous
// one, and reads from a majority. It misses no acknowledged write, because a daemon that has answered it
// takes no further write of the previous holder, whether that comes from the client or from a primary with an
// old map.
//
// The lock is a key under the first client's certificate name. To share the store with another name, grant
// that name `write client.store/`, and let each of the two blocklist the other.
#include "protocol.h"

int main(int argc, char** argv) {
  using object_store::exit_unless;
  const std::string mode = argc > 3 ? argv[1] : "";
  exit_unless(mode == "serve" || mode == "verify", "usage: object_store serve|verify CONFIG_FILE DAEMON...");
  const std::vector<std::string> daemon_names(argv + 3, argv + argc);
  exit_unless(daemon_names.size() <= object_store::kMaxDaemonCount, "more than 64 daemons");
  if (mode == "serve") object_store::run_daemon(argv[2], daemon_names);
  object_store::run_client(argv[2], daemon_names);
  std::cerr << "every daemon holds every acknowledged write\n";
}
