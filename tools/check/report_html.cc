// The report as one page with inline SVG. It has no script and loads nothing.
#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "check/report_sections.h"

namespace seqlink::check {
namespace {

constexpr double kPlotLeft = 80;
constexpr double kPlotWidth = 860;
constexpr double kPlotTop = 36;
constexpr double kPlotHeight = 190;
constexpr double kPlotBottom = kPlotTop + kPlotHeight;
constexpr double kLabelCharacterWidth = 7;  // An upper estimate for the 12 px font.

constexpr std::string_view kStyle = R"(
:root { color-scheme: light dark; }
body { font: 15px/1.45 system-ui, sans-serif; max-width: 980px; margin: 2em auto; padding: 0 1em; }
h1 { margin-bottom: 0; overflow-wrap: anywhere; }
h2 { font-size: 1.05em; margin: 1.6em 0 .3em; overflow-wrap: anywhere; }
.verdict { padding: .6em 1em; border-left: 4px solid #d33; background: #d332; }
.verdict.status0 { border-color: #2a5; background: #2a52; }
.verdict p { margin: .2em 0; }
.tables { display: flex; flex-wrap: wrap; column-gap: 3em; }
section { max-width: 100%; overflow-x: auto; }
table { border-collapse: collapse; font-variant-numeric: tabular-nums; }
td, th { padding: .2em .55em; text-align: right; border-bottom: 1px solid #8884; }
td:first-child, th:first-child { text-align: left; padding-left: 0; }
svg { width: 100%; min-width: 640px; font-size: 12px; fill: currentColor; }
.grid { stroke: #8884; }
.fault { fill: #d33; fill-opacity: .12; }
.onset { stroke: #d33; stroke-dasharray: 4 3; }
.label { fill: #d33; }
.second { fill: transparent; } .second:hover { fill: #8883; }
polyline { fill: none; stroke: currentColor; stroke-width: 2; stroke-linejoin: round; }
.series0 { color: #2878d0; } .series1 { color: #e07b00; } .series2 { color: #2a9d55; stroke-dasharray: 5 3; }
h2 span { display: inline-block; font-weight: normal; margin-left: 1.2em; }
)";

struct Series {
  std::string name;
  std::vector<double> values;  // One for each second.
};

// Maps values to y coordinates. A logarithmic axis has no point for 0, which means no operation.
struct ValueAxis {
  bool is_logarithmic;
  std::vector<double> ticks;

  [[nodiscard]] double get_y(double value) const {
    const double fraction = is_logarithmic
                                ? std::log(value / ticks.front()) / std::log(ticks.back() / ticks.front())
                                : value / ticks.back();
    return kPlotBottom - fraction * kPlotHeight;
  }
};

std::string escape_html(const std::string& text) {
  return absl::StrReplaceAll(
      text, {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\"", "&quot;"}, {"'", "&#39;"}});
}

// The smallest of 1, 2 or 5 times a power of ten that is at least `minimum`.
double choose_tick_step(double minimum) {
  const double power = std::pow(10, std::floor(std::log10(minimum)));
  for (const double factor : {1, 2, 5}) {
    if (factor * power >= minimum) return factor * power;
  }
  return 10 * power;
}

ValueAxis make_value_axis(const std::vector<Series>& all_series, bool is_logarithmic) {
  std::vector<double> values;
  for (const Series& series : all_series) {
    std::ranges::copy_if(series.values, std::back_inserter(values), [](double value) { return value > 0; });
  }
  if (values.empty()) values.push_back(1);
  const auto [lowest, highest] = std::ranges::minmax(values);
  ValueAxis axis{is_logarithmic, {is_logarithmic ? std::pow(10, std::floor(std::log10(lowest))) : 0}};
  const double step = choose_tick_step(highest / 5);
  while (axis.ticks.back() <= highest) {
    axis.ticks.push_back(is_logarithmic ? axis.ticks.back() * 10 : axis.ticks.back() + step);
  }
  return axis;
}

double get_x(double time_s, double duration_s) {
  return kPlotLeft + std::clamp(time_s / duration_s, 0.0, 1.0) * kPlotWidth;
}

std::string draw_axes(const ValueAxis& axis, double duration_s) {
  std::string svg;
  for (const double tick : axis.ticks) {
    svg += fmt::format(R"(<line class="grid" x1="{0}" x2="{1}" y1="{2:.1f}" y2="{2:.1f}"/>)"
                       R"(<text x="{0}" y="{2:.1f}" dx="-8" dy="4" text-anchor="end">{3}</text>)",
                       kPlotLeft, kPlotLeft + kPlotWidth, axis.get_y(tick), format_number(tick));
  }
  const double step_s = choose_tick_step(duration_s / 12);
  for (int index = 0; index * step_s <= duration_s; ++index) {
    svg += fmt::format(R"(<text x="{:.1f}" y="{}" text-anchor="middle">{} s</text>)",
                       get_x(index * step_s, duration_s), kPlotBottom + 18, format_number(index * step_s));
  }
  return svg;
}

std::string describe_fault(const Report& fault) {
  return fmt::format("{} \u00d7{}", fault.at("kind").get<std::string>(), format_number(fault.at("targets")));
}

std::string draw_faults(const Report& faults, double duration_s) {
  std::string svg;
  std::array<double, 2> row_ends{};  // The x coordinate at which each row of labels is free.
  for (const Report& fault : faults) {
    const double at_s = fault.at("at_s");
    const double x = get_x(at_s, duration_s);
    const double end_s =
        at_s + fault.at("duration_s").get<double>() + fault.at("recovery_ms").get<double>() / 1000;
    const std::string label = describe_fault(fault);
    svg += fmt::format(R"(<rect class="fault" x="{0:.1f}" y="{1}" width="{2:.1f}" height="{3}"/>)"
                       R"(<line class="onset" x1="{0:.1f}" x2="{0:.1f}" y1="{1}" y2="{4}"/>)",
                       x, kPlotTop, get_x(end_s, duration_s) - x, kPlotHeight, kPlotBottom);
    // A label that fits in neither row is omitted. The tooltip of its second still names the fault.
    const double label_width = kLabelCharacterWidth * static_cast<double>(label.size());
    const bool ends_at_line = x + label_width > kPlotLeft + kPlotWidth;
    const double label_x = ends_at_line ? x - label_width : x;
    auto* const row_end = std::ranges::find_if(row_ends, [&](double end) { return end <= label_x; });
    if (row_end == row_ends.end()) continue;
    *row_end = label_x + label_width;
    svg += fmt::format(R"(<text class="label" x="{:.1f}" y="{}" text-anchor="{}">{}</text>)", x,
                       kPlotTop - (row_end == row_ends.begin() ? 6 : 21), ends_at_line ? "end" : "start",
                       escape_html(label));
  }
  return svg;
}

std::string draw_series(const Series& series, const ValueAxis& axis, double duration_s) {
  std::string svg = R"(<polyline points=")";
  for (std::size_t second = 0; second < series.values.size(); ++second) {
    const double value = series.values[second];
    if (axis.is_logarithmic && value <= 0) {
      svg += R"("/><polyline points=")";
      continue;
    }
    const auto start_s = static_cast<double>(second);
    svg += fmt::format("{0:.1f},{2:.1f} {1:.1f},{2:.1f} ", get_x(start_s, duration_s),
                       get_x(start_s + 1, duration_s), axis.get_y(value));
  }
  return svg + R"("/>)";
}

// One invisible column for each second, whose tooltip has its values and the faults that start in it.
std::string draw_tooltips(const std::vector<Series>& all_series, const Report& faults, double duration_s) {
  std::string svg;
  for (std::size_t second = 0; second < all_series.front().values.size(); ++second) {
    const auto start_s = static_cast<double>(second);
    std::string text = fmt::format("{} s", second);
    for (const Series& series : all_series) {
      text += fmt::format("\n{}: {}", series.name, format_number(series.values.at(second)));
    }
    for (const Report& fault : faults) {
      if (std::floor(fault.at("at_s").get<double>()) == start_s) text += "\n" + describe_fault(fault);
    }
    const double x = get_x(start_s, duration_s);
    svg += fmt::format(
        R"(<rect class="second" x="{:.1f}" y="{}" width="{:.1f}" height="{}"><title>{}</title></rect>)", x,
        kPlotTop, get_x(start_s + 1, duration_s) - x, kPlotHeight, escape_html(text));
  }
  return svg;
}

std::string draw_chart(const Report& report, const std::string& title, const std::vector<Series>& all_series,
                       bool is_logarithmic) {
  const double duration_s = report.at("duration_s");
  const ValueAxis axis = make_value_axis(all_series, is_logarithmic);
  std::string legend;
  std::string svg = draw_axes(axis, duration_s) + draw_faults(report.at("faults"), duration_s);
  for (std::size_t index = 0; index < all_series.size(); ++index) {
    const Series& series = all_series[index];
    if (all_series.size() > 1)
      legend += fmt::format(R"(<span class="series{}">&#9632; {}</span>)", index, series.name);
    svg += fmt::format(R"(<g class="series{}">{}</g>)", index, draw_series(series, axis, duration_s));
  }
  svg += draw_tooltips(all_series, report.at("faults"), duration_s);
  return fmt::format(
      "<h2>{0}{1}</h2>\n<section><svg viewBox=\"0 0 960 250\" role=\"img\" "
      "aria-label=\"{0}\">{2}</svg></section>\n",
      escape_html(title), legend, svg);
}

std::string format_section(const ReportSection& section) {
  std::string html = fmt::format("<section><h2>{}</h2><table>\n", escape_html(section.title));
  for (const auto& row : section.rows) {
    const char* tag = section.has_header && &row == section.rows.data() ? "th" : "td";
    html += "<tr>";
    for (const std::string& cell : row) html += fmt::format("<{0}>{1}</{0}>", tag, escape_html(cell));
    html += "</tr>\n";
  }
  return html + "</table></section>\n";
}

}  // namespace

std::string format_report_html(const Report& report) {
  std::string html = fmt::format(
      "<!DOCTYPE html>\n<html lang=\"en\"><head><meta charset=\"utf-8\">"
      "<meta name=\"viewport\" content=\"width=device-width, initial-scale=1\">"
      "<title>seqlink: {0}</title><style>{1}</style></head><body>\n<h1>{0}</h1>\n<p>{2}</p>\n"
      "<div class=\"verdict status{3}\">",
      escape_html(report.at("workload")), kStyle, escape_html(describe_run(report)), get_exit_status(report));
  for (const std::string& line : describe_verdict(report))
    html += fmt::format("<p>{}</p>", escape_html(line));
  html += "</div>\n";
  if (!report.at("faults").empty()) {
    html +=
        "<p>A dashed line marks the start of a fault. The shading lasts until its targets have recovered. "
        "Healthy p99 leaves out the operations that involve a target.</p>\n";
  }
  html += "<p>A refused operation counts as 60,000 ms. Hover over a chart for its values.</p>\n";

  const Report& timeline = report.at("timeline");
  html += draw_chart(report, "Delivered messages/s", {{"messages/s", timeline.at("messages_per_s")}}, false);
  for (const auto& traffic : timeline.at("traffic").items()) {
    const Report& series = traffic.value();
    html += draw_chart(report, fmt::format("Latency of {} (ms, logarithmic)", traffic.key()),
                       {{"p50", series.at("p50_ms")},
                        {"p99", series.at("p99_ms")},
                        {"healthy p99", series.at("healthy_p99_ms")}},
                       true);
  }
  html += draw_chart(report, "CPU of all daemons (cores)", {{"cores", timeline.at("daemon_cores")}}, false);
  html += "<div class=\"tables\">\n";
  const std::vector<ReportSection> sections = list_report_sections(report);
  for (const bool has_header : {true, false}) {  // The wide tables come first.
    for (const ReportSection& section : sections) {
      if (section.has_header == has_header) html += format_section(section);
    }
  }
  return html + "</div></body></html>\n";
}

}  // namespace seqlink::check
