#include "frontend/vhost_user/guest_memory.h"

#include <algorithm>

#include "common/assert.h"
#include "common/byte_range.h"
#include "common/units.h"

namespace bootcache::vhost_user {
namespace {

// Linux's default for fault_around_bytes.
constexpr std::size_t kFaultAroundBytes = 64 * kKiB;

// A booting guest reads into pages that this process has not mapped yet. A write fault maps one
// page, but a read fault maps all that exist in its aligned window, writable (journal/hit-path.md).
void prefault_pages(ByteSpan span) {
  const auto address = reinterpret_cast<std::uintptr_t>(span.data());
  for (std::size_t offset = 0; offset < span.size();
       offset += kFaultAroundBytes - (address + offset) % kFaultAroundBytes) {
    static_cast<void>(*static_cast<const volatile std::byte*>(&span[offset]));
  }
}

}  // namespace

void GuestBuffers::append_span(MutableByteSpan span) {
  size_ += span.size();
  if (!spans_.empty() && spans_.back().data() + spans_.back().size() == span.data()) {
    spans_.back() = {spans_.back().data(), spans_.back().size() + span.size()};
  } else {
    spans_.push_back(span);
  }
}

MutableByteSpan GuestBuffers::take_front_span(std::size_t max_length) {
  BOOTCACHE_ASSERT(max_length <= size_);
  MutableByteSpan& front = spans_[front_index_];
  const MutableByteSpan span = front.first(std::min(max_length, front.size()));
  front = front.subspan(span.size());
  if (front.empty()) ++front_index_;
  size_ -= span.size();
  return span;
}

void GuestBuffers::read_bytes(MutableByteSpan destination) {
  while (!destination.empty()) {
    const ByteSpan span = take_front_span(destination.size());
    std::memcpy(destination.data(), span.data(), span.size());
    destination = destination.subspan(span.size());
  }
}

void GuestBuffers::write_bytes(ByteSpan source) {
  while (!source.empty()) {
    const MutableByteSpan span = take_front_span(source.size());
    prefault_pages(span);
    std::memcpy(span.data(), source.data(), span.size());
    source = source.subspan(span.size());
  }
}

std::byte& GuestBuffers::take_last_byte() {
  BOOTCACHE_ASSERT(size_ > 0);
  --size_;
  std::byte& last_byte = spans_.back().back();
  spans_.back() = spans_.back().first(spans_.back().size() - 1);
  if (spans_.back().empty()) spans_.pop_back();
  return last_byte;
}

Status GuestMemory::add_region(const MemoryRegion& description, const FileDescriptor& file) {
  auto mapping = TRY(SharedMapping::map_file(file, description.file_offset, description.size));
  regions_.push_back({description, std::move(mapping)});
  return {};
}

MutableByteSpan GuestMemory::translate_guest_range(std::uint64_t address,
                                                   std::uint64_t length) const {
  for (const auto& [description, mapping] : regions_) {
    const std::uint64_t offset = address - description.guest_address;
    if (offset >= description.size) continue;
    return mapping->get_bytes().subspan(offset, std::min(length, description.size - offset));
  }
  return {};
}

bool GuestMemory::append_guest_range(std::uint64_t address, std::uint64_t length,
                                     GuestBuffers& buffers) const {
  while (length > 0) {
    const MutableByteSpan span = translate_guest_range(address, length);
    if (span.empty()) return false;
    buffers.append_span(span);
    address += span.size();
    length -= span.size();
  }
  return true;
}

void* GuestMemory::translate_client_range(std::uint64_t address, std::size_t length,
                                          std::size_t alignment) const {
  for (const auto& [description, mapping] : regions_) {
    const ByteRange range{address - description.client_address, length};
    if (!range.is_within(description.size)) continue;
    std::byte* pointer = mapping->get_bytes().data() + range.offset;
    if (reinterpret_cast<std::uintptr_t>(pointer) % alignment == 0) return pointer;
  }
  return nullptr;
}

Status GuestMemory::check_integrity() const {
  for (const auto& [description, mapping] : regions_) {
    if (mapping->is_truncated()) {
      return make_error(
          ErrorCode::kCorruption,
          "guest memory file was truncated, or its file system is full: guest_address={:#x}",
          description.guest_address);
    }
  }
  return {};
}

}  // namespace bootcache::vhost_user
