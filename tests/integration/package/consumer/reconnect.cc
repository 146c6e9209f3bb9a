// Usage: reconnect DATA_DIRECTORY
// Sends numbered messages between two messengers, aborts the connection halfway, and checks the delivery.
#include <seqlink/messenger.h>

#include <atomic>
#include <iostream>

namespace {

constexpr int kMessageCount = 1000;
constexpr std::chrono::seconds kTimeout{60};

seqlink::MessengerConfig make_config(const seqlink::CertificateAuthority& authority, const std::string& name,
                                     const std::filesystem::path& data_directory) {
  return {.name = name,
          .credentials = seqlink::issue_credentials(authority, name).value(),
          .data_directory = data_directory / name,
          .listen_address = {"127.0.0.1", 0}};
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  const auto authority = seqlink::create_certificate_authority("consumer").value();

  std::atomic<int> delivered_count = 0;
  std::atomic<int> misordered_count = 0;
  const auto handle_message = [&](seqlink::Delivery& delivery) {
    if (delivery.message.payload.get_text() != std::to_string(delivered_count++)) ++misordered_count;
  };
  const auto receiver =
      seqlink::Messenger::create(make_config(authority, "receiver", argv[1]), {.on_message = handle_message})
          .value();
  const auto sender = seqlink::Messenger::create(make_config(authority, "sender", argv[1]), {}).value();
  sender->update_peer("receiver", {.address = receiver->get_listen_address()});

  const seqlink::Session session = sender->open_session("receiver").value();
  for (int index = 0; index < kMessageCount; ++index) {
    if (!session.send_wait({seqlink::Payload::copy_from(std::to_string(index))}, kTimeout)) return 1;
    if (index == 0 && !session.flush(kTimeout)) return 1;
    if (index == kMessageCount / 2) session.abort_connection();
  }
  if (!session.flush(kTimeout)) return 1;

  const bool has_reconnected = session.get_status().connection.connection_count > 1;
  std::cout << "delivered " << delivered_count << " misordered " << misordered_count << " reconnected "
            << has_reconnected << '\n';
  return 0;
}
