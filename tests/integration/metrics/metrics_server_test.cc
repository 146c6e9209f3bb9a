#include <curl/curl.h>
#include <gmock/gmock.h>

#include <sys/socket.h>
#include <csignal>
#include <regex>
#include <set>
#include <thread>

#include "build_paths.h"
#include "common/file.h"
#include "metrics/messenger_metrics.h"
#include "seqlink/metrics.h"
#include "seqlink/version.h"
#include "support/cluster/test_cluster.h"
#include "support/messenger/tcp_socket.h"
#include "transport/socket.h"

namespace seqlink::metrics {
namespace {

using testing::HasSubstr;
using testing::Not;

std::string scrape_metrics(const Address& address) {
  const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> request(curl_easy_init(), &curl_easy_cleanup);
  std::string body;
  const curl_write_callback append_body = [](char* bytes, std::size_t, std::size_t size, void* output) {
    static_cast<std::string*>(output)->append(bytes, size);
    return size;
  };
  const std::string url = "http://" + to_string(address) + "/metrics";
  curl_easy_setopt(request.get(), CURLOPT_URL, url.c_str());
  curl_easy_setopt(request.get(), CURLOPT_PROXY, "");
  curl_easy_setopt(request.get(), CURLOPT_WRITEFUNCTION, append_body);
  curl_easy_setopt(request.get(), CURLOPT_WRITEDATA, &body);
  EXPECT_EQ(curl_easy_perform(request.get()), CURLE_OK);
  return body;
}

std::string send_request(const MetricsServer& server, std::string_view request) {
  const auto socket = test::TcpSocket::connect_to(server.get_listen_address());
  EXPECT_TRUE(socket.write_all(request));
  std::string response(std::size_t{1} << 20, 0);
  const ssize_t size = ::recv(socket.get_descriptor(), response.data(), response.size(), MSG_WAITALL);
  return response.substr(0, std::max(size, ssize_t{0}));
}

class MetricsServerTest : public testing::Test {
 protected:
  std::unique_ptr<MetricsServer> start_server(MetricsCollector collector = {}) {
    return MetricsServer::create({test::get_loopback_ip(), 0}, *messenger, std::move(collector)).value();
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
  EXPECT_THAT(scrape_metrics(server->get_listen_address()),
              HasSubstr("\nseqlink_messages_accepted_total 0\n"));

  ASSERT_TRUE(messenger->open_session("daemon.7").value().send({Payload::copy_from("12345")}));
  const std::string text = scrape_metrics(server->get_listen_address());
  EXPECT_THAT(text, HasSubstr("# TYPE seqlink_messages_accepted_total counter\n"));
  EXPECT_THAT(text, HasSubstr("\nseqlink_messages_accepted_total 1\n"));
  EXPECT_THAT(text, HasSubstr("\nseqlink_accepted_payload_bytes_total 5\n"));
  EXPECT_THAT(text, HasSubstr("# TYPE seqlink_sessions gauge\nseqlink_sessions 1\n"));
  EXPECT_THAT(text, Not(HasSubstr("daemon.7")));
}

TEST(TenantMetricsTest, EachMetricHasOnlyItsLargestTenants) {
  std::vector<TenantStatus> tenants;
  tenants.reserve(3000);
  for (std::uint64_t index = 0; index < 3000; ++index)
    tenants.push_back({.name = std::to_string(index), .session_count = index, .inbox_bytes = 3000 - index});
  std::map<std::string, std::vector<std::string>> names_by_metric;
  for (Metric& metric : convert_tenant_metrics(tenants))
    names_by_metric[metric.name].push_back(metric.labels["tenant"]);
  for (const auto& [metric_name, names] : names_by_metric)
    EXPECT_LE(std::ssize(names), kMaxTenantSeriesCount);
  EXPECT_EQ(names_by_metric["seqlink_tenant_sessions"].at(0), "2999");
  EXPECT_EQ(names_by_metric["seqlink_tenant_inbox_bytes"].at(9), "9");
}

TEST_F(MetricsServerTest, GroupsAndEscapesApplicationSeries) {
  const auto server = start_server([] {
    return std::vector<Metric>{{"pools", "Two\nlines.", MetricType::gauge, 1, {{"state", "a\"\nb"}}},
                               {"invalid name", "", MetricType::gauge, 9},
                               {"pools", "", MetricType::gauge, 2, {{"state", "up"}}}};
  });
  const std::string text = scrape_metrics(server->get_listen_address());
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

TEST_F(MetricsServerTest, ExportsVersionCertificateExpiryAndConfirmationLatency) {
  const std::string text = scrape_metrics(start_server()->get_listen_address());
  EXPECT_THAT(text, HasSubstr("\nseqlink_build_info{version=\"" + std::string(kVersion) + "\"} 1\n"));
  const auto expiry = messenger->list_certificates().front().expires_at.time_since_epoch().count();
  EXPECT_THAT(text, HasSubstr("\nseqlink_certificate_expiry_timestamp_seconds{index=\"0\",name=\"client\"} " +
                              std::to_string(expiry) + "\n"));
  EXPECT_THAT(text, HasSubstr("# TYPE seqlink_confirmation_latency_seconds histogram\n"));
  EXPECT_THAT(text, HasSubstr("_bucket{le=\"0.00025\"} 0\n"));
  EXPECT_THAT(text, HasSubstr("_bucket{le=\"+Inf\"} 0\n"));
}

TEST_F(MetricsServerTest, KeepsTheDispositionOfSigpipe) {
  const auto previous_handler = std::signal(SIGPIPE, SIG_DFL);
  const auto server = start_server();
  EXPECT_THAT(send_request(*server, "GET /metrics HTTP/1.1\r\n\r\n"), HasSubstr("200 OK"));
  EXPECT_EQ(std::signal(SIGPIPE, previous_handler), SIG_DFL);
}

TEST_F(MetricsServerTest, ListensOnAnIpv6Address) {
  if (!transport::open_listener({"::1", 0})) GTEST_SKIP() << "the machine has no IPv6 loopback address";
  const auto server = MetricsServer::create({"::1", 0}, *messenger).value();
  EXPECT_THAT(scrape_metrics(server->get_listen_address()), HasSubstr("\nseqlink_sessions 0\n"));
}

TEST_F(MetricsServerTest, AnswersEachKindOfRequest) {
  const auto server = start_server();
  EXPECT_THAT(send_request(*server, "GET /metrics?a=b HTTP/1.0\n\n"), HasSubstr("\nseqlink_sessions 0\n"));
  EXPECT_THAT(send_request(*server, "HEAD /metrics HTTP/1.1\r\n\r\n"),
              testing::AllOf(HasSubstr("200 OK"), testing::EndsWith("\r\n\r\n")));
  EXPECT_THAT(send_request(*server, "GET / HTTP/1.1\r\n\r\n"), HasSubstr("404 Not Found"));
  EXPECT_THAT(send_request(*server, "\xff\n\n"), HasSubstr("405 Method Not Allowed"));
  EXPECT_THAT(send_request(*server, std::string((16 << 10) + 1, 'a')), HasSubstr("431 Request"));
}

TEST_F(MetricsServerTest, SendsALargeResponseBesideSilentConnections) {
  const std::string value(std::size_t{4} << 20, 'v');
  const auto server =
      start_server([&] { return std::vector<Metric>{{.name = "large", .labels = {{"label", value}}}}; });
  std::vector<test::TcpSocket> sockets(100);
  for (auto& socket : sockets) socket = test::TcpSocket::connect_to(server->get_listen_address());
  EXPECT_TRUE(scrape_metrics(server->get_listen_address()).ends_with(value + "\"} 0\n"));
  EXPECT_TRUE(sockets.front().is_closed_by_peer());
}

TEST_F(MetricsServerTest, AnswersEveryOneOfManySimultaneousScrapes) {
  const auto server = start_server();
  std::vector<test::TcpSocket> sockets(40);
  for (auto& socket : sockets) socket = test::TcpSocket::connect_to(server->get_listen_address());
  std::this_thread::sleep_for(std::chrono::milliseconds(100));  // The server sees them all without a request.
  for (auto& socket : sockets) ASSERT_TRUE(socket.write_all("HEAD /metrics HTTP/1.1\r\n\r\n"));
  for (auto& socket : sockets) {
    std::string response(1024, 0);
    ASSERT_GT(::recv(socket.get_descriptor(), response.data(), response.size(), MSG_WAITALL), 0);
    EXPECT_THAT(response, HasSubstr("200 OK"));
  }
}

// The first group of each match.
std::set<std::string> find_matches(const std::string& text, const char* pattern) {
  const std::regex expression(pattern);
  return {std::sregex_token_iterator(text.begin(), text.end(), expression, 1), {}};
}

using ClusterMetricsTest = test::ClusterTest;

TEST_F(ClusterMetricsTest, ProcessesExportTheDocumentedMetricsWithNoPeerLabel) {
  ASSERT_EQ(run_seqlink({"cluster", "up", "--monitors=1", "--daemons=2", "--metrics-port=9100"}).exit_status,
            0);
  const auto scrape_process = [&](const char* name) {
    return scrape_metrics(
        load_process_config(get_layout().get_config_path(name)).value().metrics_address.value());
  };
  std::string text;
  wait_until("daemon.0 is up and has a session", [&] {
    text = scrape_process("daemon.0");
    return testing::Value(text, testing::AllOf(HasSubstr("\nseqlink_cluster_up 1\n"),
                                               HasSubstr("\nseqlink_connected_sessions 1\n")));
  });
  text += scrape_process("monitor.0");
  EXPECT_THAT(text, HasSubstr("\nseqlink_monitor_daemons{state=\"up\"} 2\n"));
  // Whether the monitor has a client's session at this moment varies.
  std::set<std::string> labels = find_matches(text, R"((\w+)=")");
  labels.erase("tenant");
  EXPECT_THAT(labels, testing::ElementsAre("index", "le", "name", "state", "version"));
  const std::string manual = read_file(SEQLINK_SOURCE_DIRECTORY "/docs/operating/metrics.md").value();
  std::set<std::string> exported_names = find_matches(text, R"(# TYPE (seqlink_\w+))");
  // These series exist only while a channel is stalled, and while a network path is bad.
  EXPECT_TRUE(exported_names.insert("seqlink_channel_stall_seconds").second);
  EXPECT_TRUE(exported_names.insert("seqlink_bad_path_replacements").second);
  for (const Metric& metric : convert_tenant_metrics({{.name = "client.a"}}))
    exported_names.insert(metric.name);
  EXPECT_EQ(exported_names, find_matches(manual, R"(`(seqlink_\w+))"));
}

}  // namespace
}  // namespace seqlink::metrics
