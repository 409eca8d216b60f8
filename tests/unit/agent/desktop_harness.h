#pragma once

#include "agent/control/control_json.h"
#include "cluster/rpc/json_method.h"
#include "common/async/async.h"
#include "common/log.h"
#include "support/simulated_cluster.h"
#include "support/test_helpers.h"

namespace bootcache {

// One host with the desktop "d1".
struct DesktopHarness {
  using RequestType = DiskRequest::Type;
  static constexpr std::uint64_t kImageSize = 2 * kBlockSize;
  static constexpr const char* kDomainUuid = "00000000-0000-0000-0000-000000000001";

  explicit DesktopHarness(std::uint64_t seed = 1) : cluster(seed) {
    set_log_level(LogLevel::kOff);
    cluster.repository.publish_image("lab", version_1);
    cluster.start_daemons();
    require_value(run_task(create_desktop("d1")));
  }

  template <typename T>
  T run_task(Task<T> task) {
    return run_until_complete(cluster.loop, std::move(task));
  }

  Task<Result<std::vector<DesktopInfo>>> create_desktop(const std::string& id,
                                                        std::optional<std::uint32_t> version = {}) {
    return host.control.create_desktops({.ids = {id}, .settings = {.image = {"lab", version}}});
  }

  Status reset_desktop() { return run_task(host.control.reset_desktops({.ids = {"d1"}})); }

  void assign_label() {
    require_value(run_task(host.control.reset_desktops({.ids = {"d1"}, .label = "B12"})));
  }

  void order_label_reset() {
    require_value(cluster.repository.get_writer().append_record(ResetLabelRecord{.label = "B12"}));
  }

  bool has_pending_order() {
    const DesktopSelection selection{.sequence_number =
                                         cluster.repository.get_catalog().sequence_number};
    return require_value(run_task(host.control.select_desktops(selection))).at(0).has_pending_order;
  }

  bool has_desktop() { return !require_value(run_task(host.control.list_desktops())).empty(); }

  Status delete_desktop() { return run_task(host.control.delete_desktops({"d1"})); }

  Result<std::uint64_t> start_client() {
    return run_task(client.emplace(host.hypervisor, "d1").open_disk());
  }

  Result<DesktopInfo> report_event(GuestEventType type,
                                   StopReason stop_reason = StopReason::kUnknown) {
    return run_task(host.control.report_guest_event(
        {.id = "d1", .type = type, .domain_uuid = kDomainUuid, .stop_reason = stop_reason}));
  }

  Result<std::uint64_t> start_qemu(bool loads_memory = false) {
    client.emplace(host.hypervisor, "d1")
        .set_virtual_machine(
            {.uuid = kDomainUuid, .is_libvirt_domain = true, .loads_memory = loads_memory});
    return run_task(client->open_disk());
  }

  Status power_on_guest() {
    TRY(report_event(GuestEventType::kPrepare));
    TRY(start_qemu());
    TRY(report_event(GuestEventType::kStarted));
    return {};
  }

  void stop_guest(StopReason reason) {
    client.reset();
    require_value(report_event(GuestEventType::kStopped, reason));
  }

  Bytes read_disk() {
    const DiskReply reply =
        require_value(run_task(client->run_request({.range = {0, kImageSize}})));
    Bytes bytes;
    for (const ReadSegment& segment : reply.segments) ByteWriter(bytes).write_bytes(segment.bytes);
    return bytes;
  }

  void write_and_flush_disk() {
    require_value(run_task(client->run_request(
        {RequestType::kWrite, {0, kImageSize}, std::make_shared<Bytes>(written_disk)})));
    require_value(run_task(client->run_request({.type = RequestType::kFlush})));
  }

  void restart_agent(bool loses_power) {
    agent.kill_process();
    agent.get_disk().set_fault_injector(nullptr);
    if (loses_power) {
      client.reset();
      agent.get_disk().simulate_power_loss();
    }
    cluster.start_daemons();
  }

  // Fails each `operation` on a path that ends with `suffix`, except the first `success_count`.
  void fail_later_operations(FileOperation operation, std::string_view suffix, int success_count) {
    agent.get_disk().set_fault_injector(
        [=](FileOperation actual_operation, const std::string& path) mutable -> Status {
          if (actual_operation != operation || !path.ends_with(suffix)) return {};
          if (success_count-- > 0) return {};
          return make_system_error(EIO, "injected fault");
        });
  }

  // Fails every file operation after the first `success_count`, and then sets `has_failed`.
  void cut_power_after_operations(int success_count, bool& has_failed) {
    agent.get_disk().set_fault_injector(
        [&has_failed, success_count](FileOperation, const std::string&) mutable -> Status {
          has_failed = --success_count < 0;
          if (has_failed) return make_error(ErrorCode::kIoError, "power is off");
          return {};
        });
  }

  NetworkAddress get_agent_address() {
    return *cluster.repository.get_catalog().hosts.at(host.name).agent_address;
  }

  std::vector<std::string> list_version_users(std::uint32_t version) {
    const VersionUsersQuery query{cluster.repository.get_catalog().sequence_number, "lab", version};
    return require_value(run_task(call_json_method<VersionUsers>(
                             cluster.loop, *host.command_network, get_agent_address(),
                             "list_version_users", query)))
        .ids;
  }

  const Bytes version_1 = make_random_bytes(kImageSize, 1);
  const Bytes version_2 = make_random_bytes(kImageSize, 2);
  const Bytes written_disk = make_random_bytes(kImageSize, 3);
  SimulatedCluster cluster;
  SimulatedHost& host = cluster.add_host({.node = std::nullopt});
  SimulatedDaemon& agent = *host.agent;
  std::optional<SimulatedClient> client;
  TaskScope scope;
};

}  // namespace bootcache
