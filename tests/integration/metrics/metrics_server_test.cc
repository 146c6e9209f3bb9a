#include <curl/curl.h>
#include <gmock/gmock.h>

#include "seqlink/metrics.h"

namespace seqlink::metrics {
namespace {

using testing::HasSubstr;
using testing::Not;

std::string scrape_metrics(const MetricsServer& server) {
  const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> request(curl_easy_init(), &curl_easy_cleanup);
  std::string body;
  const curl_write_callback append_body = [](char* bytes, std::size_t, std::size_t size, void* output) {
    static_cast<std::string*>(output)->append(bytes, size);
    return size;
  };
  const std::string url = "http://" + to_string(server.get_listen_address()) + "/metrics";
  curl_easy_setopt(request.get(), CURLOPT_URL, url.c_str());
  curl_easy_setopt(request.get(), CURLOPT_PROXY, "");
  curl_easy_setopt(request.get(), CURLOPT_WRITEFUNCTION, append_body);
  curl_easy_setopt(request.get(), CURLOPT_WRITEDATA, &body);
  EXPECT_EQ(curl_easy_perform(request.get()), CURLE_OK);
  return body;
}

class MetricsServerTest : public testing::Test {
 protected:
  std::unique_ptr<MetricsServer> start_server(MetricsCollector collector = {}) {
    return MetricsServer::create({"127.0.0.1", 0}, *messenger, std::move(collector)).value();
  }

  std::unique_ptr<Messenger> messenger =
      Messenger::create(
          {.name = "client",
           .credentials = issue_credentials(create_certificate_authority("test").value(), "client").value(),
           .is_client = true},
          {})
          .value();
};

TEST_F(MetricsServerTest, ExportsCurrentMessengerValuesWithoutPeerNames) {
  const auto server = start_server();
  EXPECT_THAT(scrape_metrics(*server), HasSubstr("\nseqlink_messages_accepted_total 0\n"));

  ASSERT_TRUE(messenger->open_session("daemon.7").value().send({Payload::copy_from("12345")}));
  const std::string text = scrape_metrics(*server);
  EXPECT_THAT(text, HasSubstr("# TYPE seqlink_messages_accepted_total counter\n"));
  EXPECT_THAT(text, HasSubstr("\nseqlink_messages_accepted_total 1\n"));
  EXPECT_THAT(text, HasSubstr("\nseqlink_accepted_payload_bytes_total 5\n"));
  EXPECT_THAT(text, HasSubstr("# TYPE seqlink_sessions gauge\nseqlink_sessions 1\n"));
  EXPECT_THAT(text, Not(HasSubstr("daemon.7")));
}

TEST_F(MetricsServerTest, GroupsAndEscapesApplicationSeries) {
  const auto server = start_server([] {
    return std::vector<Metric>{{"pools", "Two\nlines.", MetricType::gauge, 1, {{"state", "a\"\nb"}}},
                               {"invalid name", "", MetricType::gauge, 9},
                               {"pools", "", MetricType::gauge, 2, {{"state", "up"}}}};
  });
  const std::string text = scrape_metrics(*server);
  EXPECT_THAT(text, HasSubstr("# HELP pools Two lines.\n# TYPE pools gauge\n"
                              "pools{state=\"a\\\"\\nb\"} 1\npools{state=\"up\"} 2\n"));
  EXPECT_THAT(text, Not(HasSubstr("invalid name")));
}

TEST_F(MetricsServerTest, ReportsAnAddressInUse) {
  const auto server = start_server();
  const auto second_server = MetricsServer::create(server->get_listen_address(), *messenger);
  ASSERT_FALSE(second_server);
  EXPECT_THAT(second_server.error().message, HasSubstr(to_string(server->get_listen_address())));
}

}  // namespace
}  // namespace seqlink::metrics
