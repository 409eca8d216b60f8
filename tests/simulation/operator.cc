#include "simulation/operator.h"

#include "cluster/rpc/json_method.h"
#include "common/async/async.h"
#include "node/warm_up.h"
#include "repository/removal.h"
#include "repository/versions.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

// Returns `content` with a fraction of its blocks zeroed, duplicated or replaced.
ImageContent patch_content(Scenario& scenario, const ImageModel& image, ImageContent content,
                           double changed_fraction) {
  for (const std::uint64_t block_index : image.active_block_indexes) {
    if (!scenario.draw_boolean(changed_fraction)) continue;
    if (scenario.draw_boolean(0.1)) {
      content.content_ids.erase(block_index);
    } else {
      const std::uint32_t new_id = scenario.next_content_id++;
      content.content_ids[block_index] =
          scenario.draw_boolean(0.1) ? scenario.draw_integer(1, new_id) : new_id;
    }
  }
  content.content_ids[0] = scenario.next_content_id++;  // Guests identify their version by block 0.
  return content;
}

void record_current_version(Scenario& scenario, ImageModel& image) {
  image.current_version_history.push_back(
      *scenario.cluster.repository.get_catalog().images.at(image.name).current_version);
}

void publish_version(Scenario& scenario, ImageModel& image, ImageContent content, bool is_staged) {
  const ImageVersion version =
      require_value(publish_image(scenario.cluster.repository.get_writer(), content,
                                  {.image_name = image.name, .is_staged = is_staged}));
  image.versions.emplace(version.version, std::move(content));
  record_current_version(scenario, image);
  scenario.record_event(is_staged ? "command_publish_staged" : "command_publish",
                        version.to_string());
}

Task<> publish_patch(Scenario& scenario, ImageModel& image) {
  ImageContent content = scenario.draw_element(image.versions).second;
  // Otherwise two versions share a digest.
  if (scenario.draw_boolean(0.9)) content = patch_content(scenario, image, content, 0.4);
  publish_version(scenario, image, content, /*is_staged=*/scenario.draw_boolean(0.2));
  co_return;
}

Task<> change_current_version(Scenario& scenario, ImageModel& image) {
  const bool is_rollback = scenario.draw_boolean(0.5);
  const Result<ImageVersion> version =
      set_current_version(scenario.cluster.repository.get_writer(), {.name = image.name},
                          is_rollback ? VersionChange::kRollBack : VersionChange::kPromote);
  if (!version) co_return;
  record_current_version(scenario, image);
  scenario.record_event(is_rollback ? "command_rollback" : "command_promote", version->to_string());
}

Task<UsageReport> query_version_users(SimulatedCluster& cluster, UsageQuery query) {
  const Json argument = {{"sequence_number", query.position.sequence_number},
                         {"checksum", query.position.checksum},
                         {"image", query.version->image_name},
                         {"version", query.version->version}};
  for (const Host& host : query.agent_hosts) {
    const Result<std::string> reply =
        co_await call_method(cluster.loop, *cluster.hosts[0].command_network, *host.agent_address,
                             {.method = "list_version_users", .argument = encode_json(argument)});
    if (!reply) co_return {Failure(reply.error())};
    if (!Json::parse(*reply).at("desktops").empty())
      co_return {make_error(ErrorCode::kFailedPrecondition, "in use on {}", host.name)};
  }
  co_return {};
}

Task<> remove_random_version(Scenario& scenario, ImageModel& image) {
  SimulatedCluster& cluster = scenario.cluster;
  const ImageReference reference{image.name, scenario.draw_element(image.versions).first};
  if (reference.version == image.current_version_history.back())
    co_return;  // Guests need it to boot.
  const Result<ImageVersion> version = co_await remove_version(
      cluster.repository.get_writer(), reference,
      [&](UsageQuery query) { return query_version_users(cluster, std::move(query)); });
  scenario.record_event(version ? "command_remove" : "command_remove_refused",
                        reference.to_string());
}

// An agent that cannot read the catalog may never learn that the node of `host` is a member.
void exclude_node_from_sources(Scenario& scenario, const std::string& host_name) {
  const auto host = std::ranges::find(scenario.cluster.hosts, host_name, &SimulatedHost::name);
  scenario.faults.add_fault({Impairment::kNode, &*host, {.start_time = TimePoint::min()}});
}

Task<> change_membership(Scenario& scenario, ImageModel& /*image*/) {
  // A change of owners permits further array reads.
  if (scenario.profile == FaultProfile::kNone || scenario.has_sparse_faults) co_return;
  TestRepository& repository = scenario.cluster.repository;
  const Host host = scenario.draw_element(repository.get_catalog().hosts).second;
  if (scenario.has_sites && scenario.draw_boolean(0.5)) {
    assign_random_site(scenario, host.name);
    exclude_node_from_sources(scenario, host.name);
    scenario.record_event("command_host_site", host.name);
  } else if (scenario.draw_boolean(0.25)) {
    SimulatedHost& new_host = scenario.add_host(/*has_node=*/true, /*has_agent=*/false);
    new_host.node->start_process();
    exclude_node_from_sources(scenario, new_host.name);
    scenario.record_event("command_host_add");
  } else if (!host.agent_address && scenario.draw_boolean(0.5)) {
    repository.remove_host(host.name);
    exclude_node_from_sources(scenario, host.name);
    scenario.record_event("command_host_remove", host.name);
  } else if (host.node_address) {
    repository.set_host_drained(host.name, !host.is_drained);
    exclude_node_from_sources(scenario, host.name);
    scenario.record_event(host.is_drained ? "command_host_resume" : "command_host_drain",
                          host.name);
  }
}

}  // namespace

void assign_random_site(Scenario& scenario, const std::string& host_name) {
  constexpr std::array kSites = {kMainSite, "north", "north", "north", "south"};
  const std::string site = scenario.draw_element(kSites);
  const SiteLink link{.latency = scenario.draw_duration(100us, 20ms)};
  scenario.cluster.repository.set_host_site(host_name, site);
  scenario.cluster.network.set_site_link(
      host_name,
      site == kMainSite ? nullptr : &scenario.site_links.try_emplace(site, link).first->second);
  scenario.record_event("site_" + site, host_name);
}

void create_image(Scenario& scenario) {
  ImageModel& image = scenario.images.emplace_back(fmt::format("image{}", scenario.images.size()));
  // Runs of blocks at the start, across a map page boundary, and up to a short last block. A page
  // of zeroes can precede the last run.
  const std::uint64_t run_length = scenario.draw_integer(8, 48);
  const std::uint64_t block_count =
      scenario.draw_integer(2 * kFingerprintsPerPage, 4 * kFingerprintsPerPage);
  for (const std::uint64_t first_index :
       {std::uint64_t{0}, kFingerprintsPerPage - run_length / 2, block_count - run_length}) {
    for (std::uint64_t offset = 0; offset < run_length; ++offset)
      image.active_block_indexes.push_back(first_index + offset);
  }
  ImageContent content;
  content.size_bytes =
      block_count * kBlockSize - scenario.draw_integer(0, kSectorsPerBlock - 1) * kSectorSize;
  publish_version(scenario, image, patch_content(scenario, image, content, 1), /*is_staged=*/false);
}

Task<> warm_current_version(Scenario& scenario, ImageModel& image) {
  SimulatedCluster& cluster = scenario.cluster;
  const Catalog catalog = cluster.repository.get_catalog();
  const ImageVersion version = require_value(catalog.resolve_version({.name = image.name}));
  scenario.record_event("command_warm", version.to_string());
  const Result<WarmUpReport> result = co_await warm_version(
      cluster.runtime, *cluster.hosts[0].command_network, catalog, version, {});
  if (!result && result.error().code != ErrorCode::kNoSpace &&
      scenario.profile != FaultProfile::kCache && scenario.profile != FaultProfile::kAll) {
    scenario.report_violation("P5", "warm-up failed without a fault: " + result.error().message);
  }
}

Task<> run_operator(Scenario& scenario) {
  constexpr std::array kCommands = {&publish_patch,          &publish_patch,
                                    &change_current_version, &remove_random_version,
                                    &remove_random_version,  &warm_current_version,
                                    &change_membership,      &change_membership};
  while (scenario.cluster.clock.get_time() < scenario.end_time) {
    co_await sleep_for(scenario.cluster.loop, scenario.draw_duration(1ms, 10s));
    const auto run_command = scenario.draw_element(kCommands);
    co_await run_command(scenario, scenario.draw_element(scenario.images));
  }
}

}  // namespace bootcache
