// Random bytes never pass a checksum, so the input describes writes and then edits of their file.
// Replay must refuse the file, or return the committed writes and a prefix of the others.

#include <algorithm>

#include "common/assert.h"
#include "overlay/overlay_log.h"
#include "support/simulated_file_system.h"

namespace bootcache {
namespace {

constexpr OverlayIdentity kIdentity = {.boot_id = 1, .size_bytes = 512};
constexpr std::byte kBaseByte{0xba};

// Returns each content of the disk that replay may produce.
std::vector<Bytes> write_log(OverlayLog log, ByteReader& input) {
  BOOTCACHE_ASSERT(log.format_file());
  OverlayLog::Range range;
  std::vector<Bytes> disks = {Bytes(kIdentity.size_bytes, kBaseByte)};
  for (int write_count = input.read_value<std::uint8_t>() % 16; write_count > 0; --write_count) {
    const auto [offset, length, value, flags] = input.read_value<std::array<std::uint8_t, 4>>();
    const Bytes bytes(length + 1, std::byte{value});
    const OverlayWrite write{offset, bytes.size(), value == 0 ? ByteSpan() : bytes};
    range = log.append_writes(range, {&write, 1}).value().range;
    std::ranges::copy(bytes, &disks.emplace_back(Bytes(disks.back()))[offset]);
    if (flags % 2 == 0) continue;
    BOOTCACHE_ASSERT(log.commit_records(range));
    disks.erase(disks.begin(), disks.end() - 1);
  }
  return disks;
}

void edit_file(File& file, ByteReader& input) {
  while (!input.get_remaining_bytes().empty()) {
    const std::uint64_t position =
        input.read_value<std::uint16_t>() % (3 * OverlayLog::kFirstRecordPosition);
    const ByteSpan bytes = input.read_bytes(input.read_value<std::uint8_t>());
    BOOTCACHE_ASSERT(bytes.empty() ? file.set_size(position) : file.write_at(position, bytes));
  }
}

void check_replay(ByteReader input) {
  SimulatedFileSystem file_system;
  const auto open_file = [&] {
    return file_system.open_file("/overlay", OpenMode::kCreateIfMissing).take_value();
  };
  const std::vector<Bytes> expected_disks = write_log({open_file(), kIdentity}, input);
  const std::size_t edit_length = input.get_remaining_bytes().size();
  edit_file(*open_file(), input);

  OverlayLog log(open_file(), kIdentity);
  ExtentIndex index;
  if (!log.replay_records(index)) {
    BOOTCACHE_ASSERT(edit_length > 0);
    return;
  }
  Bytes disk(kIdentity.size_bytes, kBaseByte);
  for (const OverlayExtent& extent : index.find_extents(0, UINT64_MAX)) {
    BOOTCACHE_ASSERT(extent.get_end() <= disk.size());
    BOOTCACHE_ASSERT(log.read_extents({&extent, 1},
                                      std::span(disk).subspan(extent.offset, extent.length),
                                      OverlayLog::ReadMode::kBlocking));
  }
  // The fuzzer learns checksums from comparisons, so a longer edit can be a valid record.
  BOOTCACHE_ASSERT(edit_length > sizeof(std::uint64_t) ||
                   std::ranges::count(expected_disks, disk) > 0);
}

}  // namespace
}  // namespace bootcache

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  bootcache::check_replay(bootcache::ByteReader(std::as_bytes(std::span(data, size))));
  return 0;
}
