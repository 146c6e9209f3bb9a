#include "bench/transports/factories.h"

int main(int argc, char** argv) {
  return seqlink::bench::run_load_daemon(argc, argv, seqlink::bench::create_grpc_transport);
}
