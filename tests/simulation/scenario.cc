#include "simulation/scenario.h"

#include <cmath>

#include "common/log.h"

namespace bootcache {
namespace {

// More than all versions together.
constexpr std::uint64_t kAmpleBytes = kGiB;

void check_array_read(Scenario& scenario, const SimulatedHost& host, const SimulatedDaemon& daemon,
                      const Block& block) {
  // A health probe reads the start of the catalog or, after a fault, of a block.
  if (block.get_size() < kSectorSize) return;
  if (block.get_size() == kDirectIoAlignment && scenario.profile != FaultProfile::kNone) return;
  scenario.record_event("array_read", host.name);
  const Fingerprint& fingerprint = block.get_fingerprint();
  if (!scenario.cluster_array_reads.insert(fingerprint).second &&
      scenario.profile == FaultProfile::kNone) {
    scenario.report_violation(
        "P4", fmt::format("the cluster read {} twice without a fault", fingerprint.to_hex()));
  }
  const auto reads = scenario.process_array_reads.find(&daemon);
  if (reads != scenario.process_array_reads.end() && !reads->second.insert(fingerprint).second) {
    scenario.report_violation(
        "P4", fmt::format("one node process on {} read {} twice", host.name, fingerprint.to_hex()));
  }
}

void observe_array_reads(Scenario& scenario, const SimulatedHost& host, SimulatedDaemon& daemon,
                         bool can_hold_all_blocks) {
  daemon.set_start_observer([&, can_hold_all_blocks](SimulatedDaemon::Process& process) {
    scenario.process_array_reads.erase(&daemon);
    if (can_hold_all_blocks && !scenario.daemons_with_disk_fault.contains(&daemon))
      scenario.process_array_reads[&daemon] = {};
    process.array.set_read_observer([&](const Block& block, bool is_faulty) {
      if (!is_faulty) check_array_read(scenario, host, daemon, block);
    });
  });
}

}  // namespace

Duration Scenario::draw_duration(Duration min_duration, Duration max_duration) {
  std::uniform_real_distribution exponent(std::log(to_seconds(min_duration)),
                                          std::log(to_seconds(max_duration)));
  return from_seconds(std::exp(exponent(cluster.random)));
}

SimulatedHost& Scenario::add_host(bool has_node, bool has_agent) {
  const auto draw_capacity = [&](double ample_probability) {
    return draw_boolean(ample_probability) ? kAmpleBytes : draw_integer(1, 4) * kMiB;
  };
  NodeOptions node{.memory_bytes = draw_capacity(0.3),
                   .disk_bytes = draw_boolean(0.2) ? 0 : draw_capacity(0.8),
                   .use_preloading = draw_boolean(0.5)};
  // P4 needs a node's share to fit its tiers.
  if (profile == FaultProfile::kNone && node.memory_bytes != kAmpleBytes)
    node.disk_bytes = kAmpleBytes;
  if (profile == FaultProfile::kWarmCache) node.disk_bytes = kAmpleBytes;
  const AgentOptions agent{
      .memory_bytes = draw_capacity(0.2),
      .disk_bytes = draw_boolean(0.2) ? 0 : draw_capacity(0.5),
      .use_preloading = draw_boolean(0.8),
      .journal_bytes = 8 * kBlockSize,
      .prefetch = {.use_readahead = draw_boolean(0.8), .use_profiles = draw_boolean(0.8)}};
  SimulatedHost& host =
      cluster.add_host({.node = has_node ? std::optional(node) : std::nullopt,
                        .agent = has_agent ? std::optional(agent) : std::nullopt});
  // An agent uses a journal only if it can read the page cache.
  if (has_agent && agent.use_preloading) host.agent->get_disk().set_cached_length(UINT64_MAX);
  host.hypervisor.set_max_concurrent_write_count(draw_integer(1, 4));
  if (has_node)
    observe_array_reads(*this, host, *host.node,
                        std::max(node.memory_bytes, node.disk_bytes) == kAmpleBytes);
  if (has_agent) observe_array_reads(*this, host, *host.agent, /*can_hold_all_blocks=*/false);
  return host;
}

void Scenario::record_event(const std::string& name, std::string_view details) {
  const Duration time = cluster.clock.get_time() - end_time;
  log_info(name, "time={:.6f} {}", to_seconds(time), details);
  ++report.event_counts[name];
  report.history_checksum =
      compute_checksum(to_bytes(name), report.history_checksum + time.count());
}

void Scenario::report_violation(std::string_view promise, std::string_view description) {
  if (report.violation) return;
  report.violation = fmt::format("{}: {}", promise, description);
  record_event("violation", *report.violation);
}

}  // namespace bootcache
