// Calls a simulated daemon's method with an edited argument, and checks that the agent still works.

#include "cluster/catalog/catalog_peers.h"
#include "cluster/fetch/block_hints.h"
#include "common/log.h"
#include "image/map_reader.h"
#include "node/warm_up.h"
#include "profile/plan_protocol.h"
#include "support/booted_host.h"
#include "support/fuzzed_edits.h"

namespace bootcache {
namespace {

template <typename... Values>
std::string encode_values(const Values&... values) {
  return (std::string(to_text(view_object_bytes(values))) + ...);
}

std::pair<Endpoint, MethodCall> select_call(const ImageVersion& version,
                                            FuzzedDataProvider& input) {
  const NetworkAddress node{"host0", 7000};
  const LocalAddress agent = get_control_address("/run/bootcache");
  Bytes node_bytes;
  ByteWriter writer(node_bytes);
  write_node(writer, {"host0", node});
  const std::string encoded_node(to_text(node_bytes));
  const LoadRequest load_request{.digest = version.digest, .geometry = {version.size_bytes}};
  return input.PickValueInArray(std::to_array<std::pair<Endpoint, MethodCall>>({
      {node, {kLoadMethod, encode_values(load_request) + encoded_node}},
      {node, {kReadCatalogMethod, encode_values(0UL, compute_checksum({}), '\0', 0UL)}},
      {node,
       {"get_page_share_v1",
        encode_values(version.digest, MapEntry{}, 0UL, 0UL, 0U, std::uint8_t{0})}},
      {node, {"offer_blocks_v1", encoded_node + encode_values(Fingerprint{})}},
      {node, {"hint_blocks_v1", encode_values(VersionBlockHint{.digest = version.digest})}},
      {node,
       {kSyncPlanMethod, encode_sync_request({.digest = version.digest,
                                              .append = {1, PlanBranch::kMinBootId, {0}}})}},
      {agent,
       {kReportGuestEventMethod,
        R"({"id":"a","type":"prepare","domain_uuid":"1","hardware_uuid":"2",)"
        R"("stop_reason":"save","saved_run":{"boot_id":1,"epoch":1}})"}},
      {agent, {kListDesktopsMethod, R"({"desktops":["a"],"sequence_number":1})"}},
      {agent, {kResetDesktopsMethod, R"({"ids":["a"],"image":"image@1","label":"B12"})"}},
  }));
}

void fuzz_method(FuzzedDataProvider input) {
  BootedHost site;
  auto [endpoint, call] = select_call(site.version, input);
  call.argument = apply_fuzzed_edits(call.argument, input);
  std::ignore =
      site.finish_task(call_method(site.cluster.loop, *site.host.command_network, endpoint, call));
  site.cluster.clock.advance_time(1s);
  BOOTCACHE_ASSERT(require_value(site.finish_task(site.host.control.list_desktops())).size() == 1);
}

}  // namespace
}  // namespace bootcache

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  bootcache::set_log_level(bootcache::LogLevel::kOff);
  bootcache::fuzz_method(FuzzedDataProvider(data, size));
  return 0;
}
