#include "cluster/address_prober.h"

#include "transport/socket.h"

namespace seqlink::cluster {

void AddressProber::run_probes(AddressChecker& checker, TimePoint now) {
  std::erase_if(probes_, [&](const RunningProbe& running) {
    const bool has_ended = transport::has_connect_ended(running.socket.get());
    if (!has_ended && now < running.deadline) return false;
    // A proxy without a backend accepts the connection and closes it.
    checker.handle_probe_result(running.probe, has_ended &&
                                                   transport::get_connect_result(running.socket.get()) &&
                                                   transport::is_connected(running.socket.get()));
    return true;
  });
  for (AddressProbe& probe : checker.take_probes()) {
    auto socket = transport::start_connect(probe.is_client_address ? "0.0.0.0" : source_ip_, probe.address);
    if (!socket) {
      checker.handle_probe_result(probe, false);
      continue;
    }
    transport::set_abortive_close(socket->get());  // Leaves no socket in TIME_WAIT.
    probes_.push_back({std::move(probe), std::move(*socket), now + kProbeTimeout});
  }
}

}  // namespace seqlink::cluster
