"""The shipped alert rules and dashboard, against a Prometheus that scrapes a running cluster."""

import json
import re
import tomllib
import urllib.error
import urllib.parse
import urllib.request

from processes import BINARY_DIRECTORY, SEQLINK, SOURCE_DIRECTORY, find_free_address, run_program, wait_until

RULES_PATH = SOURCE_DIRECTORY / "packaging/monitoring/alerts.yml"
DASHBOARD = json.loads((SOURCE_DIRECTORY / "packaging/monitoring/dashboard.json").read_text())

# For each alert, series that raise it. "0+1x20" is a counter that rises for 20 minutes.
FAULTS = {
    "SeqlinkNoCommits": {"seqlink_monitor_can_commit": "0x20"},
    "SeqlinkLostWrite": {"seqlink_monitor_lost_write_reports_total": "1x20"},
    "SeqlinkMonitorNotFollowing": {
        "seqlink_monitor_following_voters": "2x20",
        "seqlink_monitor_members": "3x20",
    },
    "SeqlinkMonitorFull": {"seqlink_monitor_full": "1x20"},
    "SeqlinkMonitorSpaceLow": {"seqlink_monitor_space_low": "1x20"},
    "SeqlinkMonitorDiskDamaged": {"seqlink_monitor_disk_damaged": "1x20"},
    "SeqlinkMonitorRefusesSessions": {"seqlink_monitor_refused_sessions_total": "0+1x20"},
    "SeqlinkUnhealthyDaemons": {"seqlink_monitor_unhealthy_daemons": "1x20"},
    "SeqlinkSlowDaemons": {"seqlink_monitor_slow_daemons": "1x20"},
    "SeqlinkProcessDown": {"seqlink_cluster_up": "0x20"},
    "SeqlinkDeliveryStalled": {"seqlink_stalled_channels": "1x20"},
    "SeqlinkPeersUnreachable": {"seqlink_sessions": "2x20", "seqlink_connected_sessions": "1x20"},
    "SeqlinkBadNetworkPath": {
        "seqlink_bad_path_replacements": "20x20",
        "seqlink_path_replacements_total": "0+2x20",
    },
    "SeqlinkOverloaded": {"seqlink_monitor_overloaded_requests_total": "0+1x20"},
    "SeqlinkHandshakesFail": {"seqlink_failed_handshakes_total": "0+1x20"},
    "SeqlinkAcceptErrors": {"seqlink_accept_errors_total": "0+1x20"},
    "SeqlinkCertificateExpires": {"seqlink_certificate_expiry_timestamp_seconds": "86400x20"},
}


def test_each_fault_fires_only_its_alert_beside_a_healthy_cluster(tmp_path):
    assert re.findall(r"- alert: (\w+)", RULES_PATH.read_text()) == list(FAULTS)
    healthy = {"up": "1x20", "seqlink_monitor_can_commit": "1x20"}

    def make_test(series_by_job, expected_alert):
        return {
            "interval": "1m",
            "input_series": [
                {"series": f'{name}{{job="{job}",instance="{job}:1"}}', "values": values}
                for job, series in series_by_job.items()
                for name, values in series.items()
            ],
            "promql_expr_test": [
                {
                    "expr": 'count by (alertname, job) (ALERTS{alertstate="firing"})',
                    "eval_time": "20m",
                    "exp_samples": [{"labels": expected_alert, "value": 1}],
                }
            ],
        }

    tests = [
        make_test(
            {"seqlink-a": healthy, "seqlink-b": healthy | series}, f'{{alertname="{name}",job="seqlink-b"}}'
        )
        for name, series in FAULTS.items()
    ]
    tests.append(make_test({"another": {"up": "0x20"}}, '{alertname="SeqlinkNoCommits"}'))
    (tmp_path / "tests.yml").write_text(json.dumps({"rule_files": [str(RULES_PATH)], "tests": tests}))
    run_program("promtool", "test", "rules", tmp_path / "tests.yml")


class Prometheus:
    def __init__(self, process_group, directory, targets):
        self.address = find_free_address()
        config = {
            "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
            "rule_files": [str(RULES_PATH)],
            "scrape_configs": [{"job_name": "seqlink", "static_configs": [{"targets": targets}]}],
        }
        (directory / "prometheus.yml").write_text(json.dumps(config))
        process_group.start_program(
            "prometheus",
            f"--config.file={directory}/prometheus.yml",
            f"--storage.tsdb.path={directory}/tsdb",
            f"--web.listen-address={self.address}",
        )
        wait_until(self.is_ready)

    def call_api(self, path, **parameters):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        url = f"http://{self.address}/api/v1/{path}?{urllib.parse.urlencode(parameters)}"
        with opener.open(url, timeout=100) as response:
            return json.load(response)["data"]

    def is_ready(self):
        try:
            return bool(self.call_api("rules")["groups"])
        except urllib.error.URLError:
            return False

    def query_values(self, expression):
        """Substitutes the variables as Grafana does."""
        query = expression.replace("$job", "seqlink").replace("$__rate_interval", "2m")
        values = [sample["value"][1] for sample in self.call_api("query", query=query)["result"]]
        return [float(value) for value in values if value != "NaN"]

    def list_active_alerts(self):
        return {alert["labels"]["alertname"] for alert in self.call_api("alerts")["alerts"]}


def test_dashboard_and_alerts_follow_a_running_cluster(process_group, tmp_path):
    directory = tmp_path / "cluster"
    # The cluster has loopback addresses of its own, and these ports are below the ephemeral range.
    run_program(
        SEQLINK, "cluster", "init", "-d", directory, "--monitors=3", "--daemons=3", "--metrics-port=28100"
    )
    config_paths = {path.parent.name: path for path in directory.glob("[dm]*/seqlink.toml")}
    commands = {"monitor": ["seqlink-monitor", "run"], "daemon": ["seqlink-load"]}
    processes = {}
    for name, path in config_paths.items():
        program, *arguments = commands[name.split(".")[0]]
        processes[name] = process_group.start_program(
            BINARY_DIRECTORY / program, *arguments, "--config", path
        )
    targets = [tomllib.loads(path.read_text())["metrics_address"] for path in config_paths.values()]
    prometheus = Prometheus(process_group, tmp_path, targets)
    run_program(SEQLINK, "status", "--wait=100", "--daemons=3", "-d", directory)

    queries = {
        panel["title"]: [target["expr"] for target in panel["targets"]]
        for panel in DASHBOARD["panels"]
        if panel["type"] != "row"
    }

    def wait_for_values(expected_values):
        wait_until(
            lambda: all(
                prometheus.query_values(queries[title][0]) == [value]
                for title, value in expected_values.items()
            )
        )

    wait_for_values(
        {"Writes commit": 1, "Monitors not following": 0, "Daemons up": 3, "Processes not scraped": 0}
    )
    all_queries = [query for panel_queries in queries.values() for query in panel_queries]
    for query in all_queries:
        print(query)  # pytest shows the last one on a failure.
        wait_until(lambda query=query: prometheus.query_values(query))
    wait_until(lambda: prometheus.query_values(queries["Messages"][0])[0] > 0)

    rules = prometheus.call_api("rules")["groups"][0]["rules"]
    used_text = " ".join([json.dumps(DASHBOARD), *(rule["query"] for rule in rules)])
    exported_names = set(prometheus.call_api("label/__name__/values"))
    # That series exists only after a network fault, which test_network_faults.py injects.
    assert set(re.findall(r"seqlink_\w+", used_text)) - exported_names <= {"seqlink_bad_path_replacements"}
    # The other two rules remember the start of the cluster for 5 minutes, and then end without firing.
    wait_until(lambda: prometheus.list_active_alerts() <= {"SeqlinkHandshakesFail", "SeqlinkOverloaded"})

    processes["daemon.2"].kill_process()
    processes["monitor.2"].kill_process()
    wait_for_values({"Monitors not following": 1, "Unhealthy daemons": 1, "Processes not scraped": 2})
    expected_alerts = {"SeqlinkMonitorNotFollowing", "SeqlinkUnhealthyDaemons", "SeqlinkProcessDown"}
    wait_until(lambda: prometheus.list_active_alerts() >= expected_alerts)
    processes["monitor.1"].kill_process()
    wait_for_values({"Writes commit": 0})
    wait_until(lambda: "SeqlinkNoCommits" in prometheus.list_active_alerts())
    assert [
        rule for rule in prometheus.call_api("rules")["groups"][0]["rules"] if rule["health"] != "ok"
    ] == []
