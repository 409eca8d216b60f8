#include "cli/recording/headless_guest.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <pwd.h>
#include <sys/stat.h>
#include <unistd.h>

#include <boost/algorithm/string/trim.hpp>
#include <cstdlib>
#include <ctime>
#include <filesystem>
#include <sstream>

#include "common/os/file_descriptor.h"
#include "hypervisor/qemu_arguments.h"

namespace bootcache {
namespace {

constexpr const char* kQemuProgram = "qemu-system-x86_64";
constexpr const char* kUefiFirmwarePath = "/usr/share/ovmf/OVMF.fd";

// What SeaBIOS, OVMF, GRUB, Linux, an initramfs and systemd print when they give up.
constexpr auto kBootFailureMessages = std::to_array<std::string_view>(
    {"No bootable device", "No bootable option or device", "UEFI Interactive Shell", "grub rescue>",
     "grub> ", "Kernel panic", "Gave up waiting for root", "(initramfs) ", "in emergency mode",
     "Entering emergency mode"});
// QEMU pauses the guest after these, instead of exiting.
constexpr auto kKvmFailureMessages =
    std::to_array<std::string_view>({"KVM internal error", "KVM: entry failed", "kvm run failed"});

// Trace events of QEMU. The first occurs at reset. The second is a prefix of those for an interrupt
// of the disk, which firmware suppresses because it polls.
constexpr std::string_view kDeviceStatusEvent = "virtio_set_status";
constexpr std::string_view kInterruptEvent = "virtio_notify";

Result<FileDescriptor> open_descriptor(const std::string& path, int flags) {
  FileDescriptor file(::open(path.c_str(), flags | O_CREAT | O_CLOEXEC, 0600));
  if (!file) return make_errno_error("cannot open '{}'", path);
  return file;
}

// The image may be hostile, so its QEMU must not have root's access to the repository and the key.
Result<std::optional<ProcessCredentials>> find_guest_credentials() {
  if (::geteuid() != 0) return std::nullopt;
  const passwd* user = ::getpwnam("nobody");
  if (user == nullptr)
    return make_error(ErrorCode::kNotFound, "user 'nobody' does not exist, and QEMU runs as it");
  ProcessCredentials credentials{.user = user->pw_uid, .group = user->pw_gid};
  if (struct stat device{}; ::stat("/dev/kvm", &device) == 0 && device.st_gid != 0)
    credentials.supplementary_groups.push_back(device.st_gid);
  return credentials;
}

// QEMU gets descriptors, because its user cannot open the files.
std::vector<std::string> make_guest_arguments(const GuestOptions& options,
                                              const FileDescriptor& overlay,
                                              const FileDescriptor& console,
                                              const FileDescriptor& flash) {
  // Without graphics in the machine, SeaBIOS copies its screen to the serial port.
  std::vector<std::string> arguments = {kQemuProgram, "-nodefaults", "-no-user-config"};
  const auto add_option = [&arguments](const char* name, std::string value) {
    arguments.insert(arguments.end(), {name, std::move(value)});
  };
  add_option("-sandbox", "on,obsolete=deny,elevateprivileges=deny,spawn=deny,resourcecontrol=deny");
  add_option("-add-fd", fmt::format("fd={},set=1", overlay.get()));
  add_option("-add-fd", fmt::format("fd={},set=2", console.get()));
  add_option("-machine", "q35,graphics=off");
  add_option("-accel", options.accelerator == Accelerator::kKvm ? "kvm" : "tcg");
  add_option("-cpu", "max");
  add_option("-smp", "2");
  add_option("-m", fmt::format("{}M", divide_rounding_up(options.memory_bytes, kMiB)));
  add_option("-trace", fmt::format("enable={}", kDeviceStatusEvent));
  add_option("-trace", fmt::format("enable={}*", kInterruptEvent));
  add_option("-display", "none");
  add_option("-vga", "std");
  add_option("-nic", "none");
  add_option("-chardev", "file,id=console,append=on,path=/dev/fdset/2");
  add_option("-serial", "chardev:console");
  add_option("-blockdev",
             fmt::format("driver=nbd,node-name=base,read-only=on,server.type=fd,server.str={}",
                         options.disk_socket));
  add_option("-blockdev",
             "driver=qcow2,node-name=disk,backing=base,cache.no-flush=on,file.driver=file,"
             "file.filename=/dev/fdset/1");
  add_option("-device", "virtio-blk-pci,drive=disk,bootindex=1,werror=report" +
                            format_sector_properties(options.sector_size));
  if (flash) {
    add_option("-add-fd", fmt::format("fd={},set=3", flash.get()));
    add_option("-blockdev", "driver=file,node-name=flash,filename=/dev/fdset/3");
    add_option("-machine", "pflash0=flash");
  }
  return arguments;
}

}  // namespace

Result<std::string> find_uefi_firmware() {
  if (::access(kUefiFirmwarePath, R_OK) == 0) return kUefiFirmwarePath;
  return make_error(ErrorCode::kNotFound, "a UEFI guest needs {}; install the package ovmf",
                    kUefiFirmwarePath);
}

Result<HeadlessGuest> HeadlessGuest::start_guest(const GuestOptions& options) {
  // The default is on disk, because the guest's writes can be large.
  const char* parent = ::secure_getenv("TMPDIR");
  std::string directory =
      fmt::format("{}/bootcache-XXXXXX", parent == nullptr ? "/var/tmp" : parent);
  if (::mkdtemp(directory.data()) == nullptr)
    return make_errno_error("cannot create '{}'", directory);
  const absl::Cleanup remove_directory = [&directory] {
    std::error_code error;
    std::filesystem::remove_all(directory, error);
  };
  const std::string overlay_path = directory + "/overlay.qcow2";
  const std::string console_path = directory + "/console.log";
  const std::string log_path = directory + "/qemu.log";
  // With subclusters of 4 KiB, an aligned write reads nothing from the version.
  TRY(run_checked_command({"qemu-img", "create", "-q", "-f", "qcow2", "-o",
                           "extended_l2=on,cluster_size=128k", overlay_path,
                           std::to_string(options.disk_size_bytes)}));
  FileSystem& file_system = get_posix_file_system();
  auto overlay = TRY(file_system.open_file(overlay_path, OpenMode::kReadOnly));
  const std::uint64_t empty_overlay_size = TRY(overlay->get_size());
  auto console = TRY(file_system.open_file(console_path, OpenMode::kCreateOrTruncate));
  auto log = TRY(file_system.open_file(log_path, OpenMode::kCreateOrTruncate));

  const FileDescriptor overlay_output = TRY(open_descriptor(overlay_path, O_RDWR));
  const FileDescriptor console_output = TRY(open_descriptor(console_path, O_WRONLY));
  const FileDescriptor log_output = TRY(open_descriptor(log_path, O_WRONLY));
  // Without writable flash memory, OVMF stores its variables on the disk, like a guest's write.
  FileDescriptor flash;
  if (options.firmware == Firmware::kUefi) {
    const std::string flash_path = directory + "/firmware.fd";
    TRY(file_system.replace_file(flash_path,
                                 TRY(file_system.read_file(TRY(find_uefi_firmware())))));
    flash = TRY(open_descriptor(flash_path, O_RDWR));
  }
  Result<Subprocess> process = Subprocess::start_process(
      {.arguments = make_guest_arguments(options, overlay_output, console_output, flash),
       .output_descriptor = log_output.get(),
       .error_descriptor = log_output.get(),
       .inherited_descriptors = {options.disk_socket, overlay_output.get(), console_output.get(),
                                 flash.get()},
       .credentials = TRY(find_guest_credentials())});
  if (!process) {
    return make_error(
        process.error().code,
        "{}; install the package qemu-system-x86, which user nobody must be able to run",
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
  const auto has_event = [&](std::string_view event, std::string_view suffix) {
    return qemu_log_.text.find(fmt::format("{}{} vdev", event, suffix)) != std::string::npos;
  };
  has_trace_events_ |= has_event(kDeviceStatusEvent, "");
  has_disk_interrupt_ |= has_event(kInterruptEvent, "") || has_event(kInterruptEvent, "_irqfd");
  for (const std::string_view message : kBootFailureMessages) {
    if (console_.text.find(message) != std::string::npos)
      return make_error(ErrorCode::kFailedPrecondition, "the guest printed '{}'", message);
  }
  for (const std::string_view message : kKvmFailureMessages) {
    if (qemu_log_.text.find(message) != std::string::npos)
      return make_error(ErrorCode::kUnavailable, "QEMU printed '{}'", message);
  }
  if (exit_code == 0) return {};
  std::string output;
  std::istringstream lines(qemu_log_.text);
  for (std::string line; std::getline(lines, line);) {
    if (line.find(" vdev 0x") == std::string::npos) output += line + "\n";
  }
  return make_error(ErrorCode::kUnavailable, "{} exited with code {}: {}", kQemuProgram, exit_code,
                    boost::trim_copy(output));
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
  Bytes bytes(kMiB);
  const std::size_t length = TRY(file->read_at(offset, bytes));
  offset += length;
  text += to_text(ByteSpan(bytes).first(length));
  return {};
}

}  // namespace bootcache
