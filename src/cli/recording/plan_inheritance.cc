#include "cli/recording/plan_inheritance.h"

#include <ranges>

#include "agent/preload/boot_set_method.h"
#include "cli/recording/file_mapper_client.h"
#include "profile/plan_protocol.h"
#include "repository/source/disk_layout.h"
#include "repository/versions.h"

namespace bootcache {
namespace {

constexpr std::size_t kMaxSourceVersionCount = 3;
constexpr Duration kMappingTimeout = 10min;
constexpr std::size_t kMaxAskedAgentCount = 8;
constexpr Duration kAgentQueryTimeout = 2s;
// Separates the boot's blocks from the shared ones. No image has it, so the mapping keeps it.
constexpr std::uint32_t kSeparatorIndex = UINT32_MAX;

struct StoredBlocks {
  BlockIndexes blocks;
  ProfileInheritance inheritance;
};

// A profile that cannot be read is ignored, as agents ignore it.
StoredBlocks read_stored_profile(RepositoryWriter& writer, const ImageVersion& version) {
  if (version.profile_fingerprint.is_zero()) return {};
  const Result<Bytes> bytes =
      writer.get_file_system().read_file(writer.get_path(version.profile_object));
  if (!bytes || compute_fingerprint(*bytes) != version.profile_fingerprint) return {};
  return {decode_stored_profile(*bytes).value_or(BlockIndexes()),
          decode_profile_inheritance(*bytes)};
}

// A query of its boot set makes an agent send its copy of the plan to the owner.
Task<> restore_plan_from_agents(EventLoop& loop, Network& network, const Catalog& catalog,
                                const ImageVersion& version) {
  std::vector<Task<Result<BootSetReport>>> queries;
  for (const DaemonAddress& agent : list_daemons(catalog, DaemonRole::kAgent)) {
    if (agent.is_drained || queries.size() == kMaxAskedAgentCount) continue;
    queries.push_back(apply_timeout(
        loop,
        query_boot_sets(loop, network, agent.address,
                        {.sequence_number = version.publish_sequence_number,
                         .versions = {version.to_string()}}),
        kAgentQueryTimeout, make_error(ErrorCode::kTimeout, "the agent did not answer")));
  }
  co_await gather_results(loop, std::move(queries));
}

// Returns the blocks of the version's boots, kSeparatorIndex and its shared blocks, or nothing.
Task<BlockIndexes> list_planned_blocks(CommandContext& context, RepositoryWriter& writer,
                                       ImageVersion version) {
  const Result<LoadPlan> plan = co_await fetch_version_plan(context, writer, version);
  if (plan && plan->has_complete_boot()) {
    BlockIndexes blocks = plan->list_boot_blocks();
    blocks.push_back(kSeparatorIndex);
    if (const PlanBranch* shared = plan->find_branch(PlanBranch::kSharedId))
      blocks.insert(blocks.end(), shared->blocks.begin(), shared->blocks.end());
    co_return blocks;
  }
  auto [blocks, inheritance] = read_stored_profile(writer, version);
  if (inheritance.source_version != 0 && inheritance.boot_block_count < blocks.size())
    blocks.insert(blocks.begin() + inheritance.boot_block_count, kSeparatorIndex);
  co_return blocks;
}

// Returns the other versions, from the nearest earlier one. A version with the bytes of another
// shares that one's plan, and needs none of them.
std::vector<ImageVersion> list_source_versions(const Catalog& catalog,
                                               const ImageVersion& version) {
  std::vector<ImageVersion> sources;
  for (const auto& [number, other] :
       std::views::reverse(catalog.images.at(version.image_name).versions)) {
    if (number >= version.version || other.is_retired) continue;
    if (other.digest == version.digest) return {};
    if (sources.size() < kMaxSourceVersionCount) sources.push_back(other);
  }
  return sources;
}

Task<Status> store_mapped_plan(CommandContext& context, RepositoryWriter& writer,
                               ImageVersion version, std::vector<ImageVersion> sources) {
  const auto array_source = CO_TRY(co_await open_array_source(context));
  RecordingDisk disk(context.get_runtime(), *array_source, version);
  if (!detect_disk_layout(CO_TRY(co_await context.apply_array_timeout(disk.read_header()))))
    co_return {};
  for (const ImageVersion& source : sources) {
    BlockIndexes blocks = co_await list_planned_blocks(context, writer, source);
    if (blocks.empty()) continue;
    RecordingDisk source_disk(context.get_runtime(), *array_source, source);
    blocks = CO_TRY(co_await apply_timeout(
        context.get_loop(), map_blocks_in_child(context, source_disk, disk, std::move(blocks)),
        kMappingTimeout,
        make_error(ErrorCode::kTimeout, "listing the files took over {:g} s",
                   to_seconds(kMappingTimeout))));
    const std::uint32_t boot_block_count =
        std::ranges::find(blocks, kSeparatorIndex) - blocks.begin();
    std::erase(blocks, kSeparatorIndex);
    CO_TRY(store_profile(writer, {version.image_name, version.version},
                         encode_stored_profile(blocks, {source.version, boot_block_count})));
    fmt::print(stderr, "Mapped the load plan of {} to {} by file: {} blocks ({})\n",
               source.to_string(), version.to_string(), blocks.size(),
               format_size(blocks.size() * kBlockSize));
    break;
  }
  co_return {};
}

}  // namespace

Task<Result<LoadPlan>> fetch_version_plan(CommandContext& context, RepositoryWriter& writer,
                                          ImageVersion version) {
  Network* network = CO_TRY(context.get_network());
  EventLoop& loop = context.get_loop();
  const Catalog& catalog = writer.get_catalog();
  Result<LoadPlan> reply = co_await fetch_cluster_plan(loop, *network, catalog, version.digest);
  // An owner that has just restarted lacks the plan.
  if (!reply && reply.error().code == ErrorCode::kNotFound) {
    co_await restore_plan_from_agents(loop, *network, catalog, version);
    reply = co_await fetch_cluster_plan(loop, *network, catalog, version.digest);
  }
  const LoadPlan learned_plan = CO_TRY(std::move(reply));
  const StoredBlocks stored = read_stored_profile(writer, version);
  LoadPlan plan;
  if (stored.inheritance.source_version == 0)
    plan.append_blocks(PlanBranch::kStoredId, stored.blocks);
  plan.merge_delta(learned_plan.make_delta());
  co_return plan;
}

void inherit_plan(CommandContext& context, RepositoryWriter& writer, const ImageVersion& version) {
  std::vector<ImageVersion> sources = list_source_versions(writer.get_catalog(), version);
  if (sources.empty() || !version.profile_fingerprint.is_zero()) return;
  const Status status =
      context.run_task(store_mapped_plan(context, writer, version, std::move(sources)));
  if (status) return;
  fmt::print(stderr,
             "Warning: the first boots of {0} may be slower, because no load plan could be mapped "
             "to it: {1}; `bootcache image profile {0} --record` records one\n",
             version.to_string(), status.error().message);
}

}  // namespace bootcache
