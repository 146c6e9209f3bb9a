// Runs an AddressChecker's probes: TCP connects that send nothing. One thread owns it, and no call blocks.
#pragma once

#include <string>
#include <vector>

#include "cluster/address_checker.h"
#include "common/file.h"

namespace seqlink::cluster {

class AddressProber {
 public:
  // `source_ip` is that of the messenger's dials, so that the same routes and firewall rules apply. The
  // probes of client addresses take the source address of their route.
  explicit AddressProber(std::string source_ip) : source_ip_(std::move(source_ip)) {}

  // Reports the probes that have ended, and starts those that `checker` has scheduled.
  void run_probes(AddressChecker& checker, TimePoint now);

 private:
  struct RunningProbe {
    AddressProbe probe;
    FileDescriptor socket;
    TimePoint deadline;
  };

  std::string source_ip_;
  std::vector<RunningProbe> probes_;
};

}  // namespace seqlink::cluster
