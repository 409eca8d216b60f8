#include "common/assert.h"
#include "common/log.h"
#include "repository/catalog/catalog_log.h"
#include "repository/catalog/catalog_record.h"

namespace bootcache {
namespace {

void append_record(CatalogLog& log, ByteSpan encoded_record) {
  BOOTCACHE_ASSERT(log.append_frame(log.encode_next_frame(encoded_record)));
}

// Gives the fuzzed records a host, versions and orders to refer to.
CatalogLog make_initial_log() {
  CatalogLog log;
  append_record(log, encode_record(InitializeClusterRecord{"cluster", 15000}));
  append_record(
      log, encode_record(SetHostRecord{{.name = "a", .agent_address = NetworkAddress{"a", 1}}}));
  for (const std::uint32_t version : {1, 2, 3}) {
    append_record(log, encode_record(PublishVersionRecord{
                           {.image_name = "a", .version = version, .size_bytes = 1}}));
  }
  append_record(log, encode_record(ResetLabelRecord{1, {"a", 1}, "a"}));
  append_record(log, encode_record(AssignDesktopsRecord{1, {"a", 2}, {{"a", ""}}}));
  return log;
}

void check_order_invariants(const Catalog& catalog) {
  for (const auto& [label, order] : catalog.label_orders) {
    BOOTCACHE_ASSERT(!label.empty() && order.assignment.serial <= order.reset_serial &&
                     order.reset_serial <= catalog.order_serial);
    BOOTCACHE_ASSERT(order.assignment.serial == 0 || catalog.get_version(order.assignment.image));
  }
  for (const auto& [id, assignment] : catalog.desktop_assignments) {
    BOOTCACHE_ASSERT(assignment.serial <= catalog.order_serial &&
                     catalog.get_version(assignment.image));
  }
}

void check_invariants(const Catalog& catalog) {
  check_order_invariants(catalog);
  for (const auto& [name, image] : catalog.images) {
    BOOTCACHE_ASSERT(!image.current_version || image.versions.contains(*image.current_version));
    for (const std::uint32_t version : image.previous_versions) {
      BOOTCACHE_ASSERT(image.versions.contains(version) && image.current_version != version);
    }
  }
  for (const ImageVersion* version : catalog.list_versions()) {
    BOOTCACHE_ASSERT(version->version < catalog.get_next_version_number(version->image_name));
    BOOTCACHE_ASSERT(catalog.find_version(version->digest) != nullptr);
  }
}

void fuzz_catalog(ByteSpan input) {
  set_log_level(LogLevel::kOff);
  CatalogLog().append_frames(input);

  // A fuzzer cannot guess checksums, so the input is also split into records that get valid frames.
  static const CatalogLog initial_log = make_initial_log();
  CatalogLog log = initial_log;
  for (ByteReader reader(input); !reader.get_remaining_bytes().empty();) {
    append_record(log, reader.read_bytes(reader.read_value<std::uint8_t>()));
    check_invariants(log.get_catalog());
  }
}

}  // namespace
}  // namespace bootcache

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  bootcache::fuzz_catalog(std::as_bytes(std::span(data, size)));
  return 0;
}
