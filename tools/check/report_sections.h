// The report as titled tables of text, shared by the terminal and the HTML output. Pure functions.
#pragma once

#include <string>
#include <vector>

#include "check/report.h"

namespace seqlink::check {

struct ReportSection {
  std::string title;
  bool has_header = false;  // The first row names the columns.
  std::vector<std::vector<std::string>> rows;
};

[[nodiscard]] std::vector<ReportSection> list_report_sections(const Report& report);
// One line that names the run's parameters.
[[nodiscard]] std::string describe_run(const Report& report);
// The result in one line, followed by the described violations and errors.
[[nodiscard]] std::vector<std::string> describe_verdict(const Report& report);

// With thousands separators, and about three significant digits below 100.
[[nodiscard]] std::string format_number(double value);

}  // namespace seqlink::check
