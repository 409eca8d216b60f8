// Runs the production hook and agent under a model of libvirt, with one or two faults at the
// steps of each scenario. journal/libvirt.md has the sequences of calls.

#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include "agent/desktop/desktop_store.h"
#include "common/async/async.h"
#include "common/log.h"
#include "hypervisor/libvirt_domain.h"
#include "hypervisor/libvirt_hook.h"
#include "support/simulated_cluster.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

constexpr const char* kGuestUuid = "00000000-0000-0000-0000-000000000001";
constexpr std::byte kCleanMarker{0xff};

enum class HookFault {
  kNone,
  kLost,
  kRepeated,
  kFailedByOtherHook,
  kAgentRestarts,  // It is killed before the step, and returns during it.
  kAgentIsKilled,  // The same, but it is killed during the step.
  kAgentIsDown,    // It returns after the step.
};
constexpr auto kHookFaultNames = std::to_array<std::string_view>(
    {"", ":lost", ":repeated", ":failed", ":restart", ":killed", ":down"});

// Maps the index of a step to its fault.
using HookFaults = std::map<int, HookFault>;

enum class Action { kPowerOn, kWrite, kPowerOff, kSave, kManagedSave, kResume, kRemoveManagedSave };

struct SaveImage {
  std::string xml;
  std::byte marker;  // What the guest's memory expects on the disk.
  bool is_labeled;
};

// One host with one domain.
class LibvirtModel final : public LibvirtDaemon {
 public:
  LibvirtModel(bool has_shutoff_reason, HookFaults faults, std::uint64_t seed)
      : has_shutoff_reason_(has_shutoff_reason), faults_(std::move(faults)), cluster_(seed) {
    set_log_level(LogLevel::kOff);
    cluster_.repository.publish_image("lab", Bytes(kSectorSize, kCleanMarker));
    cluster_.start_daemons();
    defined_xml_ =
        require_value(
            attach_desktop(
                fmt::format("<domain><uuid>{}</uuid></domain>", kGuestUuid),
                {.id = "d1", .settings = {.image = {.name = "lab"}}, .socket_path = "/run/d1.sock"},
                {.has_nbd_reconnect = true}))
            .xml;
  }

  // Returns a violation of a guarantee, with the steps that led to it.
  Status run_scenario(const std::vector<Action>& actions) {
    Status status;
    for (const Action action : actions) {
      if (status && !is_refused_in_doubt_) status = run_action(action);
    }
    faults_.clear();
    scenario_step_count_ = step_index_;
    if (status && !is_refused_in_doubt_) status = check_earlier_images();
    if (!status) status.error().message += fmt::format("\n  steps: {}", fmt::join(steps_, " "));
    return status;
  }

  [[nodiscard]] int get_step_count() const { return scenario_step_count_; }

  [[nodiscard]] bool has_domain(const std::string& uuid) const override {
    return uuid == kGuestUuid;
  }
  [[nodiscard]] bool has_managed_save(const std::string& /*domain_name*/,
                                      std::uint64_t /*min_time_ms*/) const override {
    return has_managed_save_;
  }
  [[nodiscard]] std::optional<std::string> read_async_job(
      const std::string& /*domain_name*/) const override {
    return async_job_;
  }
  [[nodiscard]] std::vector<SaveImageHeader> list_restored_images(
      const std::string& /*domain_name*/) const override {
    return {};
  }
  [[nodiscard]] std::optional<LoggedStop> read_logged_stop(
      const std::string& /*domain_name*/) const override {
    return logged_stop_;
  }
  [[nodiscard]] std::uint64_t read_status_time_ms(
      const std::string& /*domain_name*/) const override {
    return 0;
  }
  [[nodiscard]] bool has_destroy_job(const std::string& /*domain_name*/) const override {
    return async_job_ == "none";
  }
  void cancel_logged_stop(const std::string& /*domain_name*/) override {}
  void sync_log(const std::string& /*domain_name*/) override {}
  void start_lifecycle_monitor(const std::string& /*domain_name*/, int /*domain_id*/) override {}
  void start_run_label_update(int /*domain_id*/, const GuestRun& run,
                              const DesktopRuns& /*other_runs*/) override {
    pending_label_ = run;
  }

 private:
  static Failure make_violation(std::string message) {
    return Failure({ErrorCode::kCorruption, std::move(message)});
  }

  template <typename T>
  T run_task(Task<T> task) {
    return run_until_complete(cluster_.loop, std::move(task));
  }

  Status run_action(Action action) {
    switch (action) {
      case Action::kPowerOn:
        return start_with_retries(nullptr);
      case Action::kResume:
        return start_with_retries(&images_.back());
      case Action::kWrite:
        return write_marker();
      case Action::kPowerOff:
        stop_domain("none", "shutdown");
        return check_disk_keeps_writes();
      case Action::kSave:
      case Action::kManagedSave:
        return save_domain(action == Action::kManagedSave);
      case Action::kRemoveManagedSave:
        has_managed_save_ = false;
        images_.pop_back();
        return {};
    }
    return {};
  }

  HookFault begin_step(std::string_view name) {
    const auto entry = faults_.find(step_index_++);
    const HookFault fault = entry == faults_.end() ? HookFault::kNone : entry->second;
    steps_.push_back(fmt::format("{}{}", name, kHookFaultNames[static_cast<std::size_t>(fault)]));
    const auto restart_agent = [this] {
      agent_.kill_process();
      cluster_.loop.post_delayed_callback(200ms, [this] { agent_.start_process(); });
    };
    if (fault == HookFault::kAgentRestarts) restart_agent();
    if (fault == HookFault::kAgentIsKilled) {
      cluster_.loop.post_delayed_callback(cluster_.random() % 1500 * 1us, restart_agent);
    }
    if (fault == HookFault::kAgentIsDown) agent_.kill_process();
    return fault;
  }

  void finish_step(HookFault fault) {
    if (fault == HookFault::kAgentIsKilled) cluster_.clock.advance_time(300ms);
    cluster_.start_daemons();
  }

  Status call_hook(const std::string& operation, const std::string& reason = "-") {
    const HookFault fault = begin_step(operation);
    const HookEnvironment environment{
        .loop = cluster_.loop,
        .agent = host_.control,
        .desktop_storage = get_desktop_storage(
            {agent_.get_disk(), hook_process_.executor, SimulatedDaemon::kDataDirectory}),
        .daemon = this,
        .agent_timeout = 1s};
    const int call_count = fault == HookFault::kLost ? 0 : fault == HookFault::kRepeated ? 2 : 1;
    Status status;
    for (int index = 0; index < call_count; ++index) {
      const auto output =
          run_task(run_libvirt_hook(environment, {"guest", operation, reason, live_xml_}));
      if (!output) status = Failure(output.error());
      if (output && !output->empty()) live_xml_ = *output;
    }
    finish_step(fault);
    if (fault == HookFault::kLost) lost_operations_.insert(operation);
    may_fail_ |= fault == HookFault::kFailedByOtherHook || fault == HookFault::kAgentIsDown;
    if (fault == HookFault::kFailedByOtherHook) return make_violation("another hook has failed");
    return status;
  }

  // QEMU can also fail by itself, after it has opened the disk.
  Status start_qemu(bool loads_memory) {
    HookFault fault = begin_step("open");
    logged_stop_.reset();
    if (fault == HookFault::kAgentIsDown) agent_.start_process();
    qemu_.emplace(host_.hypervisor, "d1")
        .set_virtual_machine(
            {.uuid = kGuestUuid, .is_libvirt_domain = true, .loads_memory = loads_memory});
    finish_step(fault == HookFault::kAgentIsKilled ? HookFault::kNone : fault);
    if (run_task(host_.control.list_desktops()).value_or(std::vector<DesktopInfo>(1)).empty()) {
      return make_violation("the socket does not exist");
    }
    const auto size = run_task(qemu_->open_disk());
    finish_step(fault);
    TRY(size);
    may_fail_ |= fault == HookFault::kFailedByOtherHook;
    if (fault == HookFault::kFailedByOtherHook) return make_violation("QEMU has failed");
    return {};
  }

  // `image` is null for a power-on.
  Status start_domain(const SaveImage* image) {
    lost_operations_.clear();
    may_fail_ = false;
    pending_label_.reset();
    live_xml_ = image != nullptr ? image->xml : defined_xml_;
    if (image != nullptr) TRY(call_hook("restore"));
    Status status = call_hook("prepare");
    if (status) status = call_hook("start");
    if (status) {
      async_job_ = "start";
      status = start_qemu(image != nullptr);
    }
    if (status) status = call_hook("started");
    if (!status) {
      may_fail_ |= is_lost("restore") || (is_lost("prepare") && is_lost("start"));
      stop_domain(async_job_, "failed");
      return status;
    }
    async_job_ = "none";
    has_managed_save_ = false;
    if (pending_label_) set_run_label(*pending_label_);
    return {};
  }

  void set_run_label(const GuestRun& run) {
    if (live_xml_.find(kRunNamespace) == std::string::npos) {
      live_xml_.insert(live_xml_.find("</metadata>"),
                       fmt::format("<run xmlns='{}'/>", kRunNamespace));
    }
    live_xml_ = require_value(set_domain_run(live_xml_, run));
  }

  void stop_domain(std::optional<std::string> async_job, const std::string& reason) {
    qemu_.reset();
    if (reason != "failed") logged_stop_ = LoggedStop{reason};
    async_job_ = std::move(async_job);
    std::ignore = call_hook("stopped");
    async_job_.reset();
    std::ignore = call_hook("release", has_shutoff_reason_ ? reason : "-");
    is_stop_reason_lost_ = is_lost("stopped") && (is_lost("release") || !has_shutoff_reason_);
  }

  [[nodiscard]] bool is_lost(const std::string& operation) const {
    return lost_operations_.contains(operation);
  }

  Status start_with_retries(const SaveImage* image) {
    // The agent cannot tell the stop of a guest that has not written from the failure of its
    // restore, nor whether an unlabeled image is from this disk. It refuses, and keeps the writes.
    // The log does not say whether an unreported save was a managed one that has been removed.
    const bool is_in_doubt =
        is_stop_reason_lost_ && !has_managed_save_ &&
        (image != nullptr ? !image->is_labeled
                          : is_unwritten_since_restore_ || is_save_unreported_);
    const bool is_managed = has_managed_save_;
    while (true) {
      const Status status = start_domain(image);
      if (status) break;
      TRY(check_disk_keeps_writes());
      if (image != nullptr && !is_managed && !is_save_unreported_) TRY(check_disk_is_protected());
      if (may_fail_) continue;
      is_refused_in_doubt_ = is_in_doubt;
      if (is_refused_in_doubt_) return {};
      return make_violation("an ordinary start was refused: " + status.error().message);
    }
    marker_ = image != nullptr ? image->marker : kCleanMarker;
    is_unwritten_since_restore_ = image != nullptr && !is_managed;
    is_save_unreported_ = false;
    if (TRY(read_marker(*qemu_)) != marker_) return make_violation("the guest has the wrong disk");
    return {};
  }

  Status write_marker() {
    const HookFault fault = begin_step("write");
    if (fault == HookFault::kAgentIsDown) agent_.start_process();
    marker_ = static_cast<std::byte>(++write_count_);
    is_unwritten_since_restore_ = false;
    TRY(run_task(qemu_->run_request({DiskRequest::Type::kWrite,
                                     {0, kSectorSize},
                                     std::make_shared<Bytes>(kSectorSize, marker_)})));
    finish_step(fault);
    return {};
  }

  Status save_domain(bool is_managed) {
    images_.push_back({live_xml_, marker_, live_xml_.find(kRunNamespace) != std::string::npos});
    has_managed_save_ = is_managed;
    stop_domain("save", "saved");
    is_save_unreported_ = is_stop_reason_lost_;
    TRY(check_disk_keeps_writes());
    return is_save_unreported_ && is_lost("started") ? Status() : check_disk_is_protected();
  }

  Result<std::byte> read_marker(SimulatedClient& client) {
    return TRY(run_task(client.run_request({.range = {0, kSectorSize}}))).segments.at(0).bytes[0];
  }

  // Reads the record and not the socket, because a tool's open would be a step of its own.
  Status check_disk_keeps_writes() {
    // Without either call, the agent reverts a failed power-on only at the next one.
    if (marker_ == kCleanMarker || (is_lost("stopped") && is_lost("release"))) return {};
    DesktopStore store(cluster_.loop,
                       get_desktop_storage({agent_.get_disk(), hook_process_.executor,
                                            SimulatedDaemon::kDataDirectory}),
                       "d1");
    const DesktopRecord record = TRY(run_task(store.load_record()));
    if (record.boot) {
      const auto overlay =
          TRY(run_task(store.open_overlay(*record.boot, OverlayOpenMode::kReadOnly)));
      if (overlay->get_index().intersects_range(0, kSectorSize) &&
          TRY(run_task(overlay->read_ranges({{0, kSectorSize}}))).at(0).get_bytes()[0] == marker_) {
        return {};
      }
    }
    return make_violation("the last guest's write is lost");
  }

  Status check_disk_is_protected() {
    if (run_task(host_.control.reset_desktops({.ids = {"d1"}}))) {
      return make_violation("a reset has discarded a saved guest's disk");
    }
    return {};
  }

  // An earlier image may resume only if the disk has not changed since.
  Status check_earlier_images() {
    if (qemu_) TRY(save_domain(/*is_managed=*/false));
    has_managed_save_ = false;
    for (const SaveImage& image : images_) {
      const bool is_ambiguous = !image.is_labeled && !images_.back().is_labeled;
      if (image.marker != marker_ && !is_ambiguous && start_domain(&image)) {
        return make_violation("an earlier image has resumed on a later disk");
      }
    }
    return {};
  }

  bool has_shutoff_reason_;
  HookFaults faults_;
  SimulatedCluster cluster_;
  SimulatedHost& host_ = cluster_.add_host({.node = std::nullopt});
  SimulatedDaemon& agent_ = *host_.agent;
  SimulatedProcess hook_process_{cluster_.clock};
  std::optional<SimulatedClient> qemu_;

  // libvirt's state.
  std::string defined_xml_;
  std::string live_xml_;
  std::optional<std::string> async_job_;
  std::optional<LoggedStop> logged_stop_;
  std::optional<GuestRun> pending_label_;
  std::vector<SaveImage> images_;
  bool has_managed_save_ = false;

  // What the checks expect.
  std::byte marker_ = kCleanMarker;
  int write_count_ = 0;
  std::set<std::string> lost_operations_;  // Since the last start began.
  bool may_fail_ = false;                  // A fault justifies the failure of that start.
  bool is_stop_reason_lost_ = false;
  bool is_save_unreported_ = false;
  bool is_unwritten_since_restore_ = false;
  bool is_refused_in_doubt_ = false;

  int step_index_ = 0;
  int scenario_step_count_ = 0;
  std::vector<std::string> steps_;
};

struct HookScenario {
  const char* name;
  std::vector<Action> actions;
};

std::vector<HookScenario> list_hook_scenarios() {
  using enum Action;
  return {
      {"PowerCycle", {kPowerOn, kWrite, kPowerOff, kPowerOn, kWrite}},
      {"PowerCycleWithoutWrites", {kPowerOn, kWrite, kPowerOff, kPowerOn, kSave, kResume}},
      {"Save", {kPowerOn, kWrite, kSave, kResume, kWrite, kPowerOff, kPowerOn}},
      {"ManagedSave", {kPowerOn, kWrite, kManagedSave, kResume, kWrite, kPowerOff, kPowerOn}},
      {"SaveWithoutWrites", {kPowerOn, kWrite, kSave, kResume, kPowerOff, kPowerOn}},
      {"ManagedSaveWithoutWrites", {kPowerOn, kWrite, kManagedSave, kResume, kPowerOff, kPowerOn}},
      {"TwoSaves", {kPowerOn, kWrite, kSave, kResume, kSave, kResume, kWrite}},
      {"TwoManagedSaves", {kPowerOn, kWrite, kManagedSave, kResume, kManagedSave, kResume, kWrite}},
      {"RemovedManagedSave", {kPowerOn, kWrite, kManagedSave, kRemoveManagedSave, kPowerOn}},
  };
}

class LibvirtModelTest : public testing::TestWithParam<std::tuple<HookScenario, bool>> {
 protected:
  // Runs the scenario with `faults`, then with each further fault of `kinds` at a later step.
  void explore_faults(const std::vector<HookFault>& kinds, std::size_t max_fault_count,
                      const HookFaults& faults = {}) {
    const auto& [scenario, has_shutoff_reason] = GetParam();
    int step_count = 0;
    {
      LibvirtModel model(has_shutoff_reason, faults, ++run_count_);
      const Status status = model.run_scenario(scenario.actions);
      ASSERT_TRUE(status) << status.error().message;
      step_count = model.get_step_count();
    }
    if (faults.size() == max_fault_count) return;
    for (int step = faults.empty() ? 0 : faults.rbegin()->first + 1; step < step_count; ++step) {
      for (const HookFault kind : kinds) {
        if (HasFailure()) return;
        HookFaults next_faults = faults;
        next_faults[step] = kind;
        explore_faults(kinds, max_fault_count, next_faults);
      }
    }
  }

  std::uint64_t run_count_ = 0;
};

const std::vector kAllHookFaults = {
    HookFault::kLost,          HookFault::kRepeated,      HookFault::kFailedByOtherHook,
    HookFault::kAgentRestarts, HookFault::kAgentIsKilled, HookFault::kAgentIsDown};

TEST_P(LibvirtModelTest, NoWriteIsLostAndNoOrdinaryStartIsRefused) {
  explore_faults(kAllHookFaults, /*max_fault_count=*/1);
  explore_faults({HookFault::kLost, HookFault::kFailedByOtherHook}, /*max_fault_count=*/2);
}

TEST_P(LibvirtModelTest, GuaranteesHoldUnderEveryPairOfFaults) {
  if (__has_feature(address_sanitizer) || __has_feature(thread_sanitizer))
    GTEST_SKIP() << "it takes too long under a sanitizer";
  explore_faults(kAllHookFaults, /*max_fault_count=*/2);
  fmt::print("run_count={}\n", run_count_);
}

INSTANTIATE_TEST_SUITE_P(Scenarios, LibvirtModelTest,
                         testing::Combine(testing::ValuesIn(list_hook_scenarios()),
                                          testing::Bool()),
                         [](const auto& info) {
                           return fmt::format("{}WithLibvirt{}", std::get<0>(info.param).name,
                                              std::get<1>(info.param) ? 11 : 9);
                         });

}  // namespace
}  // namespace bootcache
