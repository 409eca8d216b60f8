// Edits one file of a stopped agent, and checks that it starts and can delete the desktop.

#include "common/log.h"
#include "support/booted_host.h"
#include "support/fuzzed_edits.h"

namespace bootcache {
namespace {

constexpr const char* kQueuedStops =
    R"([{"id":"a","type":"release","domain_uuid":"1",)"
    R"("has_managed_save":false,"stop_reason":"save",)"
    R"("has_guest_run":true,"saved_run":{"boot_id":1,"epoch":1}}])";
constexpr const char* kBootHistory =
    R"({"boot_id":1,"desktop":"a","image":"image","version":1,"start_time":1800000000.5,)"
    R"("duration_seconds":1.5,"state":"booting"})"
    "\n";

// Edits the first frame of `record`, and restores its checksum and its copy.
std::string edit_desktop_record(std::string_view record, FuzzedDataProvider& input) {
  constexpr std::size_t kContentLength = kSectorSize - sizeof(std::uint64_t);
  std::string frame = apply_fuzzed_edits(std::string(record.substr(0, kContentLength)), input);
  frame.resize(kContentLength);
  const std::uint64_t checksum = compute_checksum(to_bytes(frame));
  frame += to_text(view_object_bytes(checksum));
  return frame + frame;
}

void edit_agent_file(FileSystem& disk, FuzzedDataProvider& input) {
  const auto get_path = [](const char* name) {
    return fmt::format("{}/{}", SimulatedDaemon::kDataDirectory, name);
  };
  const std::string record_path = get_path("desktops/a.desktop");
  const auto files = std::to_array<std::pair<std::string, std::string>>(
      {{record_path, std::string(to_text(require_value(disk.read_file(record_path))))},
       {get_path("desktops/a.stops-v1"), kQueuedStops},
       {get_path("boots.v1.jsonl"), kBootHistory}});
  const auto [path, content] = input.PickValueInArray(files);
  const std::string edited_content = path == record_path ? edit_desktop_record(content, input)
                                                         : apply_fuzzed_edits(content, input);
  BOOTCACHE_ASSERT(disk.replace_file(path, to_bytes(edited_content)));
}

void fuzz_agent_files(FuzzedDataProvider input) {
  BootedHost site;
  ControlClient& control = site.host.control;
  for (const GuestEventType type : {GuestEventType::kPrepare, GuestEventType::kStarted})
    require_value(site.finish_task(control.report_guest_event({.id = "a", .type = type})));
  SimulatedDaemon& agent = *site.host.list_daemons().back();
  agent.kill_process();
  edit_agent_file(agent.get_disk(), input);
  site.cluster.start_daemons();
  site.cluster.clock.advance_time(2s);

  require_value(site.finish_task(control.list_desktops()));
  require_value(site.finish_task(control.list_boots({})));
  std::ignore = site.open_disk();
  std::ignore = site.finish_task(control.report_guest_event({.id = "a"}));
  std::ignore = site.open_disk();
  BOOTCACHE_ASSERT(site.finish_task(control.delete_desktops({"a"}, /*is_forced=*/true)));
}

}  // namespace
}  // namespace bootcache

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  bootcache::set_log_level(bootcache::LogLevel::kOff);
  bootcache::fuzz_agent_files(FuzzedDataProvider(data, size));
  return 0;
}
