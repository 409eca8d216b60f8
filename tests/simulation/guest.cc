#include "simulation/guest.h"

#include <fmt/format.h>

#include <ranges>

#include "common/async/async.h"
#include "simulation/liveness.h"

namespace bootcache {
namespace {

using enum DiskRequest::Type;

constexpr std::uint64_t kMaxQueuedWriteCount = 16;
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
    has_session_failed_ = false;
    co_await run_session();
    co_await sleep_for(scenario_.cluster.loop, scenario_.draw_duration(10us, 2s));
    if (scenario_.draw_boolean(0.6)) {
      state_ = State::kResetting;
      image_ = &scenario_.draw_element(scenario_.images);
      boot_history_index_.reset();
      booted_content_ = nullptr;
      writes_ = {};
      written_ranges_.clear();
      interrupted_ranges_.clear();
    }
  } while (scenario_.cluster.clock.get_time() < scenario_.end_time || has_session_failed_);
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
      reset_time_ = scenario_.cluster.clock.get_time();
    } else {
      scenario_.record_event("command_desktop_retry",
                             fmt::format("{} {}", desktop_id_, status.error().message));
      co_await sleep_for(scenario_.cluster.loop, 200ms);
    }
  }
}

Task<> Guest::run_session() {
  const TimePoint start_time = scenario_.cluster.clock.get_time();
  SimulatedClient client(host_.hypervisor, desktop_id_);
  if (!co_await open_and_identify_version(client)) co_return;
  co_await overwrite_interrupted_writes(client);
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
    if (scenario_.draw_boolean(0.01)) co_await check_reset_is_refused(start_time);
    if (scenario_.draw_boolean(0.01)) co_await reconnect_during_writes(client);
    co_await sleep_for(scenario_.cluster.loop, scenario_.draw_duration(100us, 2s));
  }
  co_await exit_during_requests(client);
}

Task<> Guest::reconnect_during_writes(SimulatedClient& client) {
  scenario_.record_event("fault_client_reconnect", desktop_id_);
  const Timer timer = scenario_.cluster.loop.start_timer(scenario_.draw_duration(1us, 1ms),
                                                         [&] { client.close_connection(); });
  interrupted_ranges_ = draw_disjoint_ranges(kMaxQueuedWriteCount);
  const std::size_t count = interrupted_ranges_.size();
  co_await run_concurrently(scenario_.cluster.loop, count, count, [&](std::size_t index) {
    return modify_range(client, kWrite, interrupted_ranges_[index]);
  });
  co_await overwrite_interrupted_writes(client);
}

Task<> Guest::exit_during_requests(SimulatedClient& client) {
  TaskScope abandoned_requests;
  if (scenario_.draw_boolean(0.6)) {
    co_return abandoned_requests.spawn_task(read_and_check(client, draw_range()));
  }
  scenario_.record_event("fault_client_crash", desktop_id_);
  interrupted_ranges_ = draw_disjoint_ranges(kMaxQueuedWriteCount);
  for (const ByteRange range : interrupted_ranges_)
    abandoned_requests.spawn_task(modify_range(client, kWrite, range));
  co_await sleep_for(scenario_.cluster.loop, scenario_.draw_duration(1us, 100us));
}

// The last write is the most likely to be still in progress on the closed connection.
Task<> Guest::overwrite_interrupted_writes(SimulatedClient& client) {
  const std::vector<ByteRange> ranges = std::exchange(interrupted_ranges_, {});
  for (const ByteRange range : std::views::reverse(ranges)) {
    if (scenario_.draw_boolean(0.5)) co_await modify_range(client, kWrite, range);
  }
}

Task<bool> Guest::open_and_identify_version(SimulatedClient& client) {
  const std::vector<std::uint32_t>& history = image_->current_version_history;
  if (!boot_history_index_) boot_history_index_ = history.size() - 1;
  const TimePoint start_time = scenario_.cluster.clock.get_time();
  const Result<std::uint64_t> size_bytes = co_await client.open_disk();
  check_completion({.type = kOpen}, start_time, size_bytes ? nullptr : &size_bytes.error());
  if (!size_bytes) co_return false;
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

Task<> Guest::run_concurrent_requests(SimulatedClient& client) {
  const std::vector<ByteRange> ranges = draw_disjoint_ranges(4);
  co_await run_concurrently(
      scenario_.cluster.loop, ranges.size(), ranges.size(), [&](std::size_t index) {
        if (scenario_.draw_boolean(0.75)) return read_and_check(client, ranges[index]);
        if (scenario_.draw_boolean(0.15)) return check_allocation(client, ranges[index]);
        constexpr std::array kTypes = {kWrite, kWrite, kWrite, kWriteZeroes, kTrim};
        return modify_range(client, scenario_.draw_element(kTypes), ranges[index]);
      });
}

Task<> Guest::check_reset_is_refused(TimePoint session_start_time) {
  // An agent cannot remember a client across a restart unless its disk works.
  if (has_fault_since(Impairment::kAgentDiskSpace | Impairment::kAgentDiskCalls,
                      session_start_time) ||
      has_fault_since(Impairment::kAgentWriteback, reset_time_)) {
    co_return;
  }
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

std::vector<ByteRange> Guest::draw_disjoint_ranges(std::uint64_t max_count) {
  std::vector<ByteRange> ranges;
  for (std::uint64_t count = scenario_.draw_integer(1, max_count); count > 0; --count) {
    const ByteRange range = draw_range();
    if (std::ranges::none_of(ranges, [&](ByteRange other) {
          return range.offset < other.get_end() && other.offset < range.get_end();
        })) {
      ranges.push_back(range);
    }
  }
  return ranges;
}

Task<std::optional<DiskReply>> Guest::run_request(SimulatedClient& client, DiskRequest request) {
  const TimePoint start_time = scenario_.cluster.clock.get_time();
  Result<DiskReply> reply = co_await client.run_request(request);
  check_completion(request, start_time, reply ? nullptr : &reply.error());
  if (!reply) co_return std::nullopt;
  co_return reply.take_value();
}

void Guest::check_completion(const DiskRequest& request, TimePoint start_time, const Error* error) {
  const TimePoint now = scenario_.cluster.clock.get_time();
  const std::string name = kRequestEventNames.at(static_cast<std::size_t>(request.type));
  const std::string details =
      fmt::format("offset={} length={} seconds={:.3f}", request.range.offset, request.range.length,
                  to_seconds(now - start_time));
  scenario_.record_event(name, desktop_id_ + " " + details);
  if (const auto source = find_unused_source(scenario_, host_, {start_time, now},
                                             /*needs_catalog=*/request.type == kOpen)) {
    report_violation("P5", fmt::format("{} {}: too slow, {}", name, details, *source));
  }
  if (error == nullptr) return;
  has_session_failed_ = true;
  scenario_.record_event("guest_error", desktop_id_ + " " + error->message);
  if (!is_error_justified(request.type, start_time))
    report_violation("P5", fmt::format("{} {}: {}", name, details, error->message));
}

// Only the agent's own disk may cause an error, and only lost writes may cause a lasting one.
bool Guest::is_error_justified(DiskRequest::Type type, TimePoint start_time) const {
  const bool needs_space = type != kRead && type != kGetAllocation;
  return has_fault_since(Impairment::kAgentDiskCalls, start_time) ||
         (needs_space && has_fault_since(Impairment::kAgentDiskSpace, start_time)) ||
         has_fault_since(Impairment::kAgentWriteback, reset_time_);
}

bool Guest::has_fault_since(unsigned impairments, TimePoint start_time) const {
  return scenario_.faults.has_fault(impairments, &host_, {.start_time = start_time});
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
  for (std::uint64_t index = 0; index < sector_count; ++index) {
    if (!reply) {
      writes_.fail_write(first_sector + index, get_tag(index));
    } else if (type != kTrim) {  // A trim may leave the bytes unchanged.
      writes_.complete_write(first_sector + index, get_tag(index));
    }
  }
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
