#include "transport/exit_order.h"

#include <gtest/gtest.h>

#include "support/cluster/unwrap_result.h"
#include "transport/socket.h"

namespace seqlink::transport {
namespace {

using test::unwrap_result;

TEST(ExitOrderTest, ListenerAndDuplicateAreAboveLaterConnections) {
  FileDescriptor listener = raise_listener_descriptor(unwrap_result(open_listener({"127.0.0.1", 0})));
  const Address address = unwrap_result(get_local_address(listener.get()));
  const FileDescriptor first = unwrap_result(start_connect("127.0.0.1", address));
  const FileDescriptor duplicate = duplicate_for_early_close(first.get());
  const FileDescriptor second = unwrap_result(start_connect("127.0.0.1", address));
  EXPECT_GT(listener.get(), second.get() + 200);
  EXPECT_GT(duplicate.get(), second.get() + 200);

  listener.close();
  EXPECT_TRUE(open_listener(address)) << "the listener's first descriptor must be closed";
}

}  // namespace
}  // namespace seqlink::transport
