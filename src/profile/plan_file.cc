#include "profile/plan_file.h"

#include <map>

namespace bootcache {
namespace {

struct PlanFileHeader {
  std::array<char, 8> magic = {'B', 'C', 'L', 'E', 'A', 'R', 'N', '\n'};
  std::uint64_t format_version = 3;
  std::uint64_t body_checksum = 0;

  bool operator==(const PlanFileHeader&) const = default;
};

// Hosts with equal `boot_blocks` get the same branch.
PlanDelta convert_profile(const BlockIndexes& boot_blocks, const BlockIndexes& application_blocks) {
  LoadPlan plan;
  BootProfile boot;
  boot.append_blocks(boot_blocks);
  plan.append_blocks(
      PlanBranch::make_boot_id(compute_checksum(std::as_bytes(std::span(boot_blocks)))),
      boot.get_blocks());
  plan.append_blocks(PlanBranch::kSharedId, application_blocks);
  if (!boot_blocks.empty()) plan.confirm_boot(boot, /*written_branch_ids=*/{});
  return plan.make_delta();
}

Result<std::vector<SavedPlan>> read_format_1(ByteReader& reader) {
  std::map<std::string, std::vector<BlockIndexes>> boots_by_image;
  while (!reader.get_remaining_bytes().empty()) {
    const std::string image_name = reader.read_string();
    boots_by_image[image_name].push_back(reader.read_array<std::uint32_t>());
  }
  if (reader.is_truncated())
    return make_error(ErrorCode::kCorruption, "the last boot is truncated");
  std::vector<SavedPlan> plans;
  plans.reserve(boots_by_image.size());
  for (const auto& [image_name, boots] : boots_by_image) {
    plans.push_back({.version = {.image_name = image_name},
                     .replicated_branches = convert_profile(merge_boots(boots), {})});
  }
  return plans;
}

Result<PlanDelta> read_format_2_profile(ByteReader& reader) {
  reader.read_value<std::uint64_t>();  // The revision.
  reader.read_value<std::uint32_t>();  // The number of boots.
  const BlockIndexes boot_blocks = TRY(read_block_list(reader));
  return convert_profile(boot_blocks, TRY(read_block_list(reader)));
}

Status read_format_2_fields(ByteReader& reader, SavedPlan& plan) {
  plan.replicated_branches = TRY(read_format_2_profile(reader));
  // Unsent recordings, each after its phase.
  for (auto count = reader.read_value<std::uint8_t>(); count > 0; --count) {
    reader.read_value<std::uint8_t>();
    TRY(read_block_list(reader));
  }
  plan.stored_fingerprint = reader.read_value<Fingerprint>();
  plan.stored_blocks = TRY(read_block_list(reader));
  TRY(read_format_2_profile(reader));  // An inherited profile.
  return {};
}

Status read_format_3_fields(ByteReader& reader, SavedPlan& plan) {
  plan.stored_fingerprint = reader.read_value<Fingerprint>();
  plan.stored_blocks = TRY(read_block_list(reader));
  plan.replicated_branches = TRY(read_plan_delta(reader));
  plan.stored_inheritance = reader.read_value<ProfileInheritance>();
  plan.unsent_blocks = TRY(read_block_list(reader));
  return {};
}

Result<std::vector<SavedPlan>> read_plans(ByteReader& reader,
                                          Status (*read_fields)(ByteReader&, SavedPlan&)) {
  std::vector<SavedPlan> plans;
  while (!reader.get_remaining_bytes().empty()) {
    SavedPlan& plan = plans.emplace_back();
    plan.version = {reader.read_string(), reader.read_value<VersionDigest>(),
                    reader.read_value<std::uint64_t>()};
    plan.version_number = reader.read_value<std::uint32_t>();
    TRY(read_fields(reader, plan));
  }
  return plans;
}

}  // namespace

Bytes encode_plan_file(std::span<const SavedPlan> plans) {
  Bytes bytes(sizeof(PlanFileHeader));
  ByteWriter writer(bytes);
  for (const SavedPlan& plan : plans) {
    writer.write_string(plan.version.image_name);
    writer.write_value(plan.version.digest);
    writer.write_value(plan.version.size_bytes);
    writer.write_value(plan.version_number);
    writer.write_value(plan.stored_fingerprint);
    write_block_list(writer, plan.stored_blocks);
    write_plan_delta(writer, plan.replicated_branches);
    writer.write_value(plan.stored_inheritance);
    write_block_list(writer, plan.unsent_blocks);
  }
  const PlanFileHeader header{
      .body_checksum = compute_checksum(ByteSpan(bytes).subspan(sizeof(PlanFileHeader)))};
  std::ranges::copy(view_object_bytes(header), bytes.begin());
  return bytes;
}

Result<std::vector<SavedPlan>> decode_plan_file(ByteSpan bytes) {
  ByteReader reader(bytes);
  const auto header = reader.read_value<PlanFileHeader>();
  const std::uint64_t checksum = compute_checksum(reader.get_remaining_bytes());
  const auto has_format = [&](std::uint64_t format_version) {
    return header == PlanFileHeader{.format_version = format_version, .body_checksum = checksum};
  };
  if (has_format(3)) return read_plans(reader, read_format_3_fields);
  if (has_format(2)) return read_plans(reader, read_format_2_fields);
  if (has_format(1)) return read_format_1(reader);
  return make_error(ErrorCode::kCorruption, "the file is damaged or has an unknown format");
}

}  // namespace bootcache
