// Turns history directories into a report: the violations of each promise, and the run's figures.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "seqlink/error.h"

namespace seqlink::check {

// The keys are listed in docs/reference/reports.md.
using Report = nlohmann::ordered_json;

// `history_directories` hold one run, usually one directory for each machine; they are searched
// recursively. Fails if a file is malformed or the directories belong to different runs.
[[nodiscard]] Result<Report> build_report(
    const std::vector<std::filesystem::path>& history_directories,
    const std::optional<std::filesystem::path>& external_faults_file = std::nullopt);

// 1 if a promise was violated; otherwise 2 if the history is incomplete or shows no progress; otherwise 0.
[[nodiscard]] int get_exit_status(const Report& report);

[[nodiscard]] std::string format_report_json(const Report& report);
[[nodiscard]] std::string format_report_table(const Report& report);
// A self-contained page that plots throughput and latency over time, with the faults marked.
[[nodiscard]] std::string format_report_html(const Report& report);

}  // namespace seqlink::check
