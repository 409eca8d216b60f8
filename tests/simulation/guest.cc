#include "simulation/guest.h"

#include <fmt/format.h>

#include "common/async/async.h"

namespace bootcache {
namespace {

using enum DiskRequest::Type;

constexpr Duration kMaxRequestDuration = 10s;
constexpr auto kRequestEventNames =
    std::to_array<const char*>({"guest_open", "guest_read", "guest_write", "guest_write_zeroes",
                                "guest_trim", "guest_flush", "guest_get_allocation"});

std::uint64_t get_first_sector(ByteRange range) { return range.offset / kSectorSize; }

Bytes concatenate_segments(const ReadSegments& segments) {
  Bytes bytes;
  for (const ReadSegment& segment : segments) ByteWriter(bytes).write_bytes(segment.bytes);
  return bytes;
}

}  // namespace

Guest::Guest(Scenario& scenario, SimulatedHost& host, std::string desktop_id)
    : scenario_(scenario),
      host_(host),
      desktop_id_(std::move(desktop_id)),
      image_(&scenario.draw_element(scenario.images)) {
  task_.spawn_task(run_sessions());
}

void Guest::restart_after_power_loss() {
  task_.cancel_tasks();
  writes_.apply_power_loss();
  task_.spawn_task(run_sessions());
}

Task<> Guest::run_sessions() {
  do {
    co_await prepare_desktop();
    co_await run_session();
    co_await sleep_for(scenario_.cluster.loop, scenario_.draw_duration(10us, 2s));
    if (scenario_.draw_boolean(0.6)) {
      state_ = State::kResetting;
      image_ = &scenario_.draw_element(scenario_.images);
      boot_history_index_.reset();
      booted_content_ = nullptr;
      writes_ = {};
      written_ranges_.clear();
    }
  } while (scenario_.cluster.clock.get_time() < scenario_.end_time);
}

// Both commands are idempotent, so they are repeated until their outcome is known.
Task<> Guest::prepare_desktop() {
  const ImageReference image{.name = image_->name};
  while (state_ != State::kReady) {
    Status status;
    if (state_ == State::kResetting) {
      status = co_await host_.control.reset_desktops({.ids = {desktop_id_}, .image = image});
    } else if (auto desktops = co_await host_.control.create_desktops(
                   {.ids = {desktop_id_}, .settings = {.image = image}});
               !desktops) {
      status = Failure(desktops.error());
    }
    if (status) {
      scenario_.record_event(
          state_ == State::kAbsent ? "command_desktop_create" : "command_desktop_reset",
          desktop_id_);
      state_ = State::kReady;
    } else {
      scenario_.record_event("command_desktop_retry",
                             fmt::format("{} {}", desktop_id_, status.error().message));
      co_await sleep_for(scenario_.cluster.loop, 200ms);
    }
  }
}

Task<> Guest::run_session() {
  SimulatedClient client(host_.hypervisor, desktop_id_);
  if (!co_await open_and_identify_version(client)) co_return;
  for (const ByteRange range : written_ranges_) co_await read_and_check(client, range);
  // Boots start with the same reads, which causes herds and trains the boot profiles.
  const std::size_t common_block_count =
      scenario_.draw_integer(0, image_->active_block_indexes.size() / 2);
  for (const std::uint64_t block_index :
       std::span(image_->active_block_indexes).first(common_block_count)) {
    co_await read_and_check(client, {block_index * kBlockSize, 4 * kKiB});
  }
  for (std::uint64_t count = scenario_.draw_integer(1, 60); count > 0; --count) {
    co_await run_concurrent_requests(client);
    if (scenario_.draw_boolean(0.15) && co_await run_request(client, {.type = kFlush}))
      writes_.complete_flush();
    if (scenario_.draw_boolean(0.01)) co_await check_reset_is_refused();
    co_await sleep_for(scenario_.cluster.loop, scenario_.draw_duration(100us, 2s));
  }
  // The client exits with a read in progress.
  TaskScope abandoned_read;
  abandoned_read.spawn_task(read_and_check(client, draw_range()));
}

Task<bool> Guest::open_and_identify_version(SimulatedClient& client) {
  const std::vector<std::uint32_t>& history = image_->current_version_history;
  if (!boot_history_index_) boot_history_index_ = history.size() - 1;
  if (const Result<std::uint64_t> size_bytes = co_await client.open_disk(); !size_bytes) {
    report_violation("P5", "open failed: " + size_bytes.error().message);
    co_return false;
  }
  scenario_.record_event("guest_open", desktop_id_);
  if (booted_content_ != nullptr) co_return true;

  const std::vector allowed_versions(history.begin() + *boot_history_index_, history.end());
  const std::optional<DiskReply> reply = co_await run_request(client, {.range = {0, kSectorSize}});
  if (!reply) co_return false;
  const std::optional<SectorTag> tag = decode_sector(concatenate_segments(reply->segments));
  for (const std::uint32_t version : allowed_versions) {
    if (image_->versions.at(version).get_tag(0) == tag)
      booted_content_ = &image_->versions.at(version);
  }
  if (booted_content_ == nullptr) {
    report_violation(
        tag ? "P3" : "P1",
        fmt::format("the boot got none of the versions that were current during its open: {}",
                    fmt::join(allowed_versions, ",")));
  }
  co_return booted_content_ != nullptr;
}

// The ranges do not overlap, so the order of their effects does not matter.
Task<> Guest::run_concurrent_requests(SimulatedClient& client) {
  std::vector<ByteRange> ranges;
  for (std::uint64_t count = scenario_.draw_integer(1, 4); count > 0; --count) {
    const ByteRange range = draw_range();
    if (std::ranges::none_of(ranges, [&](ByteRange other) {
          return range.offset < other.get_end() && other.offset < range.get_end();
        })) {
      ranges.push_back(range);
    }
  }
  co_await run_concurrently(
      scenario_.cluster.loop, ranges.size(), ranges.size(), [&](std::size_t index) {
        if (scenario_.draw_boolean(0.75)) return read_and_check(client, ranges[index]);
        if (scenario_.draw_boolean(0.15)) return check_allocation(client, ranges[index]);
        constexpr std::array kTypes = {kWrite, kWrite, kWrite, kWriteZeroes, kTrim};
        return modify_range(client, scenario_.draw_element(kTypes), ranges[index]);
      });
}

Task<> Guest::check_reset_is_refused() {
  const Status status = co_await host_.control.reset_desktops({.ids = {desktop_id_}});
  if (status) report_violation("P2", "the desktop was reset while its client was alive");
  scenario_.record_event("command_desktop_reset_in_use", desktop_id_);
}

ByteRange Guest::draw_range() {
  const std::uint64_t size_bytes = booted_content_->size_bytes;
  std::uint64_t offset = next_sequential_offset_;
  if (!written_ranges_.empty() && scenario_.draw_boolean(0.2)) {
    offset = scenario_.draw_element(written_ranges_).offset;
    offset -= std::min(offset, scenario_.draw_integer(0, 16) * kSectorSize);
  } else if (offset >= size_bytes || scenario_.draw_boolean(0.6)) {
    offset = scenario_.draw_element(image_->active_block_indexes) * kBlockSize;
    offset = std::min(offset + scenario_.draw_integer(0, kSectorsPerBlock - 1) * kSectorSize,
                      size_bytes - kSectorSize);
  }
  const std::uint64_t max_sector_count = scenario_.draw_boolean(0.2) ? 3 * kSectorsPerBlock : 32;
  const ByteRange range{offset, std::min(scenario_.draw_integer(1, max_sector_count) * kSectorSize,
                                         size_bytes - offset)};
  next_sequential_offset_ = range.get_end();
  return range;
}

Task<std::optional<DiskReply>> Guest::run_request(SimulatedClient& client, DiskRequest request) {
  const TimePoint start_time = scenario_.cluster.clock.get_time();
  Result<DiskReply> reply = co_await client.run_request(request);
  const Duration duration = scenario_.cluster.clock.get_time() - start_time;
  const std::string name = kRequestEventNames.at(static_cast<std::size_t>(request.type));
  const std::string details =
      fmt::format("offset={} length={} seconds={:.3f}", request.range.offset, request.range.length,
                  to_seconds(duration));
  scenario_.record_event(name, desktop_id_ + " " + details);
  const bool is_late = duration > kMaxRequestDuration && scenario_.fault_level != FaultLevel::kAll;
  if (reply && !is_late) co_return reply.take_value();
  report_violation(
      "P5", fmt::format("{} {}: {}", name, details, reply ? "too slow" : reply.error().message));
  co_return std::nullopt;
}

Task<> Guest::read_and_check(SimulatedClient& client, ByteRange range) {
  const std::optional<DiskReply> reply = co_await run_request(client, {.range = range});
  if (!reply) co_return;
  const Bytes bytes = concatenate_segments(reply->segments);
  if (bytes.size() != range.length) {
    co_return report_violation(
        "P1", fmt::format("a read of {} bytes returned {}", range.length, bytes.size()));
  }
  for (std::uint64_t index = 0; index < range.length / kSectorSize; ++index) {
    check_sector(get_first_sector(range) + index,
                 decode_sector(ByteSpan(bytes).subspan(index * kSectorSize)));
  }
}

Task<> Guest::check_allocation(SimulatedClient& client, ByteRange range) {
  const std::optional<DiskReply> reply =
      co_await run_request(client, {.type = kGetAllocation, .range = range});
  if (!reply) co_return;
  std::uint64_t sector_index = get_first_sector(range);
  for (const AllocationExtent& extent : reply->allocation) {
    for (std::uint64_t count = extent.length / kSectorSize; count > 0; --count, ++sector_index) {
      if (extent.is_zero) check_sector(sector_index, kZeroTag);
    }
  }
}

Task<> Guest::modify_range(SimulatedClient& client, DiskRequest::Type type, ByteRange range) {
  const std::uint32_t content_id = scenario_.next_content_id++;
  const auto get_tag = [&](std::uint64_t index) {
    return type == kWrite ? make_sector_tag(content_id, index) : kZeroTag;
  };
  const std::uint64_t first_sector = get_first_sector(range);
  const std::uint64_t sector_count = range.length / kSectorSize;
  const auto payload = std::make_shared<Bytes>(range.length);
  for (std::uint64_t index = 0; index < sector_count; ++index) {
    encode_sector(get_tag(index), MutableByteSpan(*payload).subspan(index * kSectorSize));
    writes_.start_write(first_sector + index, get_tag(index),
                        booted_content_->get_tag(first_sector + index));
  }
  written_ranges_.push_back(range);
  const std::optional<DiskReply> reply = co_await run_request(client, {type, range, payload});
  if (!reply || type == kTrim) co_return;  // A trim may leave the bytes unchanged.
  for (std::uint64_t index = 0; index < sector_count; ++index)
    writes_.confirm_value(first_sector + index, get_tag(index));
}

void Guest::check_sector(std::uint64_t sector_index, std::optional<SectorTag> actual_tag) {
  const WriteModel::TagSet* written_tags = writes_.find_allowed_tags(sector_index);
  const WriteModel::TagSet expected_tags =
      written_tags != nullptr ? *written_tags
                              : WriteModel::TagSet{booted_content_->get_tag(sector_index)};
  if (actual_tag && expected_tags.contains(*actual_tag)) {
    if (written_tags != nullptr) writes_.confirm_value(sector_index, *actual_tag);
    return;
  }
  const bool is_from_other_version =
      actual_tag != kZeroTag && std::ranges::any_of(image_->versions, [&](const auto& version) {
        return version.second.get_tag(sector_index) == actual_tag;
      });
  const char* base_promise = is_from_other_version ? "P3" : "P1";
  report_violation(written_tags != nullptr ? "P2" : base_promise,
                   fmt::format("sector_index={} expected_tags={:x} actual_tag={}", sector_index,
                               fmt::join(expected_tags, ","),
                               actual_tag ? fmt::format("{:x}", *actual_tag) : "corrupt"));
}

void Guest::report_violation(std::string_view promise, std::string_view description) {
  scenario_.report_violation(promise, fmt::format("{}: {}", desktop_id_, description));
}

}  // namespace bootcache
