#include "bench/results/text_report.h"

#include <iterator>

namespace bootcache::bench {
namespace {

void append_parameters(std::string& text, const StormResults& results) {
  const WorkloadOptions& workload = results.workload;
  append_row(text, "Storm", "{} on {}, {}, seed {}", workload.name, results.system,
             describe_conditions(results), workload.seed);
  append_row(text, "Site", "{} desktops on {} hosts within {:g} s, {:g} s of think time",
             workload.desktop_count, workload.host_count, workload.window_s, workload.think_time_s);
  if (workload.cutoff_s > 0)
    append_row(text, "", "only the desktops of the first {:g} s", workload.cutoff_s);
  if (workload.name != "recorded") {
    append_row(text, "Images", "{} of {}; a boot reads {}, {:g}% of it common",
               workload.image_count, format_size(workload.image_bytes),
               format_size(workload.boot_bytes), 100 * (1 - workload.tail_fraction));
  }
  for (const ActionRecord& action : results.actions) {
    append_row(text, "Action", "{} from {:.1f} s to {:.1f} s", action.name, action.start_s,
               action.end_s);
  }
}

void append_percentiles(std::string& text, const Summary& summary) {
  append_row(text, "", "{:>10}{:>11}{:>11}{:>11}{:>11}", "count", "mean", "p50", "p99", "max");
  const std::initializer_list<std::pair<std::string_view, Percentiles>> rows = {
      {"Boot time", summary.boot_time_s},
      {"I/O wait", summary.io_wait_s},
      {"Connect", summary.connect_time_s},
      {"Read", summary.read_latency_s},
      {"Write", summary.write_latency_s},
      {"Flush", summary.flush_latency_s},
      {"Scan and update", summary.bulk_time_s},
      {"  one request", summary.bulk_latency_s},
      {"Background read", summary.background_latency_s},
      {"Replay lag per timer", summary.timer_lag_s},
      {"Replay lag per boot", summary.replay_lag_s},
      {"Array lag per reply", summary.array_lag_s}};
  for (const auto& [label, row] : rows) {
    if (row.count == 0) continue;
    append_row(text, label, "{:>10}{:>11}{:>11}{:>11}{:>11}", row.count, format_seconds(row.mean),
               format_seconds(row.p50), format_seconds(row.p99), format_seconds(row.max));
  }
}

void append_array(std::string& text, const ArraySummary& array, std::size_t process_count) {
  if (process_count == 0) return;
  append_row(text, "Array reads", "{} = {:.3f} x floor ({} of images, {} of the repository)",
             array.reads, array.reads_per_floor, array.image_reads, array.repository_reads);
  if (array.publisher_reads > 0)
    append_row(text, "Publisher reads", "{}, not included above", array.publisher_reads);
  append_row(text, "Floor", "{} blocks = {:.1f} s at {:g} reads/s (array processes: {})",
             array.floor, array.floor_time_s, array.reads_per_second, process_count);
  append_row(text, "Blocks read twice", "{}, in {} duplicate reads; {} of {} common blocks",
             array.blocks_read_twice, array.duplicate_reads, array.common_blocks_read_twice,
             array.common_blocks);
  append_row(text, "Unneeded blocks read", "{}", array.unneeded_blocks);
  append_row(text, "Array utilization",
             "{:.0f}%; {:.0f}% in the {} s with stalled reads; peak {} reads/s",
             100 * array.busy_fraction, 100 * array.busy_fraction_while_stalled,
             array.stalled_seconds, array.peak_reads_per_second);
}

void append_daemons(std::string& text, const Summary& summary) {
  for (const auto& [name, role] : summary.roles) {
    const std::string limit =
        role.memory_limit_bytes == 0
            ? ""
            : fmt::format(" with --memory {}", format_size(role.memory_limit_bytes));
    append_row(text, fmt::format("{} x {}", role.daemon_count, name),
               "{:.1f} CPU s; highest RSS {} at the start, {} at peak{}", role.cpu_time_s,
               format_size(role.max_initial_rss_bytes), format_size(role.max_peak_rss_bytes),
               limit);
  }
  if (summary.mean_node_sent_bytes > 0) {
    append_row(text, "Busiest node", "sent {} = {:.2f} x the mean",
               format_size(static_cast<std::uint64_t>(summary.max_node_sent_bytes)),
               summary.max_node_sent_bytes / summary.mean_node_sent_bytes);
  }
}

void append_desktops(std::string& text, const StormReport& report) {
  const ReplayResults& replay = report.results.replay;
  append_row(text, "Desktops", "read {} at {:.2f} GiB/s, wrote {}, read back {}; {} reconnects",
             format_size(replay.read_bytes), report.summary.read_gib_per_second,
             format_size(replay.written_bytes), format_size(replay.read_back_bytes),
             replay.reconnect_count);
  for (const auto& [name, source] : report.results.sources) {
    append_row(text, "  " + name, "{:>10}, {} of wait per desktop", format_size(source.bytes),
               format_seconds(source.wait_time_s / replay.boots.size()));
  }
  append_row(text, "Replay threads", "{:.1f} CPU s, {:.1f} s waiting for a core",
             to_seconds(Duration(replay.cpu_time_ns)),
             to_seconds(Duration(replay.run_queue_time_ns)));
}

void append_boot_figures(std::string& text, std::string_view label, const Percentiles& boot_time_s,
                         const Percentiles& io_wait_s, double first_boot_time_s) {
  if (boot_time_s.count == 0) return;
  append_row(text, label,
             "boot p50 {:.2f} s, p99 {:.2f} s; I/O wait p50 {:.2f} s, p99 {:.2f} s; first boot "
             "{:.2f} s",
             boot_time_s.p50, boot_time_s.p99, io_wait_s.p50, io_wait_s.p99, first_boot_time_s);
}

void append_main_figures(std::string& text, const Summary& summary) {
  append_boot_figures(text, "Result", summary.boot_time_s, summary.io_wait_s,
                      summary.first_boot_time_s);
  for (const auto& [name, site] : summary.sites) {
    append_row(text, fmt::format("  {} site", name), "I/O wait p50 {:.2f} s, p99 {:.2f} s",
               site.io_wait_s.p50, site.io_wait_s.p99);
  }
  append_boot_figures(text, "Control", summary.control.boot_time_s, summary.control.io_wait_s,
                      summary.control.first_boot_time_s);
  append_row(text, "Longest request", "{}", format_seconds(get_longest_request_time(summary)));
  if (summary.background_latency_s.count > 0)
    append_row(text, "Background read p99", "{}", format_seconds(summary.background_latency_s.p99));
  if (!summary.roles.empty())
    append_row(text, "Daemon CPU", "{:.3f} s per GiB read", summary.daemon_cpu_s_per_gib);
  if (const Percentiles& cores = summary.stolen_cores; cores.count > 0) {
    append_row(text, "Steal time", "mean {:.0f}% of a core, max {:.0f}% (machines: {})",
               100 * cores.mean, 100 * cores.max, cores.count);
  }
}

void append_verdict(std::string& text, const Summary& summary) {
  if (summary.is_correct)
    return append_row(text, "Verification", "passed: every byte correct, no failed I/O");
  const ErrorCounts& errors = summary.errors;
  append_row(text, "Verification",
             "FAILED: {} wrong reads, {} lost writes, {} mixed-version reads, {} failed requests,",
             errors.wrong_reads, errors.lost_writes, errors.mixed_version_reads,
             errors.failed_requests);
  append_row(text, "", "{} incomplete desktops, {} boots of a wrong version, {} crashed daemons",
             summary.incomplete_desktops, summary.wrong_version_boots, summary.crashed_daemons);
}

}  // namespace

std::string format_seconds(double seconds) {
  if (seconds >= 1) return fmt::format("{:.2f} s", seconds);
  if (seconds >= 1e-3) return fmt::format("{:.1f} ms", seconds * 1e3);
  return fmt::format("{:.0f} us", seconds * 1e6);
}

std::string describe_conditions(const StormResults& results) {
  return results.cache_state + (results.workload.is_incompressible ? ", incompressible" : "");
}

std::string format_text_report(const StormReport& report) {
  std::string text;
  append_parameters(text, report.results);
  text += '\n';
  append_percentiles(text, report.summary);
  text += '\n';
  append_desktops(text, report);
  append_daemons(text, report.summary);
  append_array(text, report.summary.array, report.results.arrays.size());
  text += '\n';
  append_main_figures(text, report.summary);
  append_verdict(text, report.summary);
  return text;
}

}  // namespace bootcache::bench
