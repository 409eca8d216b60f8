#include "bench/report/html_report.h"

#include <fmt/chrono.h>

#include "bench/report/markup.h"
#include "bench/report/plots.h"

namespace bootcache::bench {
namespace {

constexpr std::string_view kStyleSheet = R"(
body { max-width: 1216px; margin: 40px auto; padding: 0 20px; background: #f6f8fb; color: #0f172a;
       font: 15px/1.5 Inter, system-ui, sans-serif }
header { display: flex; flex-wrap: wrap; gap: 12px; justify-content: space-between;
         align-items: center; margin-bottom: 24px }
h1 { margin: 0; font-size: 28px; letter-spacing: -0.02em }
h2 { margin: 0; font-size: 16px }
p { margin: 0; color: #5b677a }
section { display: grid; gap: 16px; margin-bottom: 16px }
svg { width: 100%; height: auto }
pre { margin-bottom: 0; overflow-x: auto; font-size: 13px }
.figures { grid-template-columns: repeat(auto-fit, minmax(200px, 1fr)) }
.plots { grid-template-columns: repeat(auto-fit, minmax(min(460px, 100%), 1fr)) }
.card { padding: 16px 24px; border: 1px solid #e2e8f0; border-radius: 12px; background: white }
.card strong { display: block; font-size: 30px; font-weight: 600; letter-spacing: -0.02em }
.card p { font-size: 13px }
.passed, .failed { padding: 6px 16px; border-radius: 20px; font-weight: 600 }
.passed { background: #dcfce7; color: #166534 }
.failed { background: #fee2e2; color: #991b1b }
)";

constexpr std::string_view kPageTemplate = R"(<!DOCTYPE html>
<html lang="en">
<head>
<meta charset="utf-8"/>
<meta name="viewport" content="width=device-width, initial-scale=1"/>
<title>{title}</title>
<style>{style_sheet}</style>
</head>
<body>
<header><div><h1>{title}</h1><p>{parameters}</p></div>{verdict}</header>
<section class="figures">{figures}</section>
<section class="plots">{plots}</section>
<div class="card"><h2>All figures</h2><pre>{text_report}</pre></div>
</body>
</html>
)";

std::string format_card(std::string_view label, std::string_view value, std::string_view detail) {
  return fmt::format(R"(<div class="card">{}<strong>{}</strong><p>{}</p></div>)", label, value,
                     detail);
}

std::string format_percentiles_card(const std::string& label, const Percentiles& seconds) {
  if (seconds.count == 0) return "";
  return format_card(
      label + " p99", format_seconds(seconds.p99),
      fmt::format("p50 {}, maximum {}", format_seconds(seconds.p50), format_seconds(seconds.max)));
}

std::string format_figures(const Summary& summary) {
  std::string cards = format_percentiles_card("Boot time", summary.boot_time_s) +
                      format_percentiles_card("I/O wait", summary.io_wait_s);
  if (summary.array.floor > 0) {
    cards += format_card(
        "Array reads", std::to_string(summary.array.reads),
        fmt::format("{:.2f} × the distinct blocks needed", summary.array.reads_per_floor));
  }
  return cards + format_percentiles_card("Background read", summary.background_latency_s);
}

}  // namespace

std::string format_html_report(const StormReport& report) {
  const StormResults& results = report.results;
  const WorkloadOptions& workload = results.workload;
  const std::string title = fmt::format("Boot storm: {} on {}, {}", workload.name, results.system,
                                        describe_conditions(results));
  const std::string parameters =
      fmt::format("{} desktops on {} hosts within {:g} s · array of {:g} reads/s · {:%F %R} UTC",
                  workload.desktop_count, workload.host_count, workload.window_s,
                  workload.array_reads_per_second, fmt::gmtime(results.start_unix_time_s));
  const std::string_view verdict = report.summary.is_correct
                                       ? R"(<p class="passed">Every byte verified</p>)"
                                       : R"(<p class="failed">Verification failed</p>)";
  std::string plots;
  for (const Plot& plot : draw_plots(report)) plots += plot.svg;
  return fmt::format(kPageTemplate, fmt::arg("title", escape_markup(title)),
                     fmt::arg("style_sheet", kStyleSheet), fmt::arg("parameters", parameters),
                     fmt::arg("verdict", verdict),
                     fmt::arg("figures", format_figures(report.summary)), fmt::arg("plots", plots),
                     fmt::arg("text_report", escape_markup(format_text_report(report))));
}

}  // namespace bootcache::bench
