#include "cli/recording/headless_guest.h"

#include <unistd.h>

#include <boost/algorithm/string/trim.hpp>
#include <ctime>

#include "cli/hypervisor/qemu_arguments.h"

namespace bootcache {
namespace {

constexpr const char* kQemuProgram = "qemu-system-x86_64";
constexpr const char* kUefiFirmwarePath = "/usr/share/ovmf/OVMF.fd";

// What SeaBIOS, OVMF, GRUB, Linux and Debian's initramfs print when they give up.
constexpr auto kBootFailureMessages = std::to_array<std::string_view>(
    {"No bootable device", "No bootable option or device", "UEFI Interactive Shell", "grub rescue>",
     "Kernel panic", "Gave up waiting for root"});
// QEMU pauses the guest after these, instead of exiting.
constexpr auto kKvmFailureMessages =
    std::to_array<std::string_view>({"KVM internal error", "KVM: entry failed", "kvm run failed"});

Result<std::vector<std::string>> make_guest_arguments(const GuestOptions& options,
                                                      const std::string& overlay_path,
                                                      const std::string& console_path) {
  // Without graphics in the machine, SeaBIOS copies its screen to the serial port.
  std::vector<std::string> arguments = {kQemuProgram, "-nodefaults", "-no-user-config"};
  const auto add_option = [&arguments](const char* name, std::string value) {
    arguments.insert(arguments.end(), {name, std::move(value)});
  };
  add_option("-machine", "q35,graphics=off");
  add_option("-accel", options.accelerator == Accelerator::kKvm ? "kvm" : "tcg");
  add_option("-cpu", "max");
  add_option("-smp", "2");
  add_option("-m", fmt::format("{}M", divide_rounding_up(options.memory_bytes, kMiB)));
  add_option("-display", "none");
  add_option("-vga", "std");
  add_option("-nic", "none");
  add_option("-chardev", "file,id=console,append=on,path=" + escape_option_value(console_path));
  add_option("-serial", "chardev:console");
  add_option("-blockdev", "driver=nbd,node-name=base,read-only=on,server.type=unix,server.path=" +
                              escape_option_value(options.socket_path));
  add_option("-blockdev",
             "driver=qcow2,node-name=disk,backing=base,cache.no-flush=on,file.driver=file,"
             "file.filename=" +
                 escape_option_value(overlay_path));
  add_option("-device", "virtio-blk-pci,drive=disk,bootindex=1,werror=report");
  if (options.firmware == Firmware::kUefi) add_option("-bios", TRY(find_uefi_firmware()));
  return arguments;
}

}  // namespace

Result<std::string> find_uefi_firmware() {
  if (::access(kUefiFirmwarePath, R_OK) == 0) return kUefiFirmwarePath;
  return make_error(ErrorCode::kNotFound, "a UEFI guest needs {}; install the package ovmf",
                    kUefiFirmwarePath);
}

Result<HeadlessGuest> HeadlessGuest::start_guest(const GuestOptions& options) {
  const std::string overlay_path = options.directory + "/overlay.qcow2";
  const std::string console_path = options.directory + "/console.log";
  const std::string log_path = options.directory + "/qemu.log";
  // With subclusters of 4 KiB, an aligned write reads nothing from the version.
  TRY(run_checked_command({"qemu-img", "create", "-q", "-f", "qcow2", "-o",
                           "extended_l2=on,cluster_size=128k", overlay_path,
                           std::to_string(options.disk_size_bytes)}));
  FileSystem& file_system = get_posix_file_system();
  auto overlay = TRY(file_system.open_file(overlay_path, OpenMode::kReadOnly));
  const std::uint64_t empty_overlay_size = TRY(overlay->get_size());
  auto console = TRY(file_system.open_file(console_path, OpenMode::kCreateOrTruncate));
  auto log = TRY(file_system.open_file(log_path, OpenMode::kCreateOrTruncate));

  Result<Subprocess> process = Subprocess::start_logged_process(
      TRY(make_guest_arguments(options, overlay_path, console_path)), log_path);
  if (!process) {
    return make_error(process.error().code, "{}; install the package qemu-system-x86",
                      process.error().message);
  }
  HeadlessGuest guest(process.take_value());
  guest.console_.file = std::move(console);
  guest.qemu_log_.file = std::move(log);
  guest.overlay_ = std::move(overlay);
  guest.empty_overlay_size_ = empty_overlay_size;
  return guest;
}

Status HeadlessGuest::check_for_failure() {
  const int exit_code = process_.poll_exit_code().value_or(0);
  TRY(console_.read_new_output());
  TRY(qemu_log_.read_new_output());
  for (const std::string_view message : kBootFailureMessages) {
    if (console_.text.find(message) != std::string::npos)
      return make_error(ErrorCode::kFailedPrecondition, "the guest printed '{}'", message);
  }
  for (const std::string_view message : kKvmFailureMessages) {
    if (qemu_log_.text.find(message) != std::string::npos)
      return make_error(ErrorCode::kUnavailable, "QEMU printed '{}'", message);
  }
  if (exit_code == 0) return {};
  return make_error(ErrorCode::kUnavailable, "{} exited with code {}: {}", kQemuProgram, exit_code,
                    boost::trim_copy(qemu_log_.text));
}

bool HeadlessGuest::has_written_to_disk() const {
  return overlay_->get_size().value_or(0) > empty_overlay_size_;
}

Duration HeadlessGuest::get_cpu_time() const {
  clockid_t clock = 0;
  timespec time{};
  if (::clock_getcpuclockid(process_.get_pid(), &clock) == 0) ::clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

Status HeadlessGuest::OutputTail::read_new_output() {
  constexpr std::size_t kRetainedLength = 1024;
  text.erase(0, text.size() - std::min(text.size(), kRetainedLength));
  Bytes bytes(kBlockSize);
  const std::size_t length = TRY(file->read_at(offset, bytes));
  offset += length;
  text += to_text(ByteSpan(bytes).first(length));
  return {};
}

}  // namespace bootcache
