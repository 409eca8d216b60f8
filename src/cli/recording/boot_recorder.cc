#include "cli/recording/boot_recorder.h"

#include <sys/socket.h>

#include "cli/recording/recording_disk.h"
#include "frontend/nbd/server.h"
#include "repository/source/disk_layout.h"

namespace bootcache {
namespace {

constexpr Duration kGuestPollInterval = 100ms;
constexpr Duration kRecordingProgressInterval = 5s;
// Firmware and a boot loader that find nothing to load read less.
constexpr std::size_t kMinRecordedBlockCount = 16;
// A boot loader that waits at a prompt or menu writes nothing, and has read less than a kernel and
// its initial file system. A graphical prompt does not appear on the serial port.
constexpr std::size_t kMinReadOnlyBlockCount = 256;
// An idle desktop still reads a new block now and then.
constexpr std::size_t kMaxIdleBlockCount = 7;
// An emulated kernel computes for up to a minute before its first read, so time in which the guest
// uses this share of a core counts less towards the idle time.
constexpr double kBusyCpuShare = 0.3;
constexpr int kBusyTimeDivisor = 3;

class BootRecorder {
 public:
  BootRecorder(CommandContext& context, BlockSource& array_source, const ImageVersion& version,
               const RecordingOptions& options)
      : loop_(context.get_loop()),
        version_(version),
        options_(options),
        deadline_(loop_.get_time() + options.timeout),
        disk_(context.get_runtime(), array_source, version) {}

  // Also sets the guest's sector size.
  Task<Result<Firmware>> inspect_disk() {
    const std::string header = CO_TRY(co_await disk_.read_header());
    sector_size_ = detect_sector_size(header).value_or(kSectorSize);
    const BootMethods methods = detect_boot_methods(header);
    const bool use_uefi = methods.has_efi_system_partition &&
                          (!methods.has_bios_boot_code || find_uefi_firmware().has_value());
    co_return use_uefi ? Firmware::kUefi : Firmware::kBios;
  }

  // The errors are those of HeadlessGuest::check_for_failure, kTimeout and those of the array.
  Task<Result<BlockIndexes>> run_guest(Firmware firmware, Accelerator accelerator) {
    fmt::print(stderr, "Booting {} with {} and {}\n", version_.to_string(),
               firmware == Firmware::kUefi ? "UEFI" : "BIOS",
               accelerator == Accelerator::kKvm ? "KVM" : "TCG, which is slow");
    SocketPair sockets = CO_TRY(create_socket_pair(SOCK_NONBLOCK));
    TaskScope server_scope;
    server_scope.spawn_task(serve_disk(std::move(sockets.server)));
    disk_.clear_recording();
    HeadlessGuest guest =
        CO_TRY(HeadlessGuest::start_guest({.disk_socket = sockets.client.get(),
                                           .disk_size_bytes = disk_.get_size_bytes(),
                                           .sector_size = sector_size_,
                                           .firmware = firmware,
                                           .accelerator = accelerator,
                                           .memory_bytes = options_.guest_memory_bytes}));
    CO_TRY(co_await wait_until_idle(guest));

    const BlockIndexes& blocks = disk_.get_recorded_blocks();
    const bool has_run = guest.has_written_to_disk() || guest.has_powered_off();
    if (guest.lacks_disk_driver() ||
        blocks.size() < (has_run ? kMinRecordedBlockCount : kMinReadOnlyBlockCount)) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "the guest stopped after reading {}; check whether its boot loader "
                           "waits at a prompt or menu, and that it has a virtio-blk driver",
                           format_size(blocks.size() * kBlockSize));
    }
    if (!guest.has_written_to_disk()) {
      fmt::print(stderr,
                 "Warning: the guest never wrote to its disk, so it may have stopped early; check "
                 "that it has a virtio-blk driver\n");
    }
    co_return blocks;
  }

 private:
  Task<> serve_disk(FileDescriptor socket) {
    SharedBufferBudget budget;
    SocketStream stream(loop_, std::move(socket), budget);
    nbd::ConnectionGroup group(loop_);
    // QEMU reports a failed connection itself.
    std::ignore = co_await nbd::serve_connection(stream, /*export_name=*/"", disk_, group);
  }

  Task<Status> wait_until_idle(HeadlessGuest& guest) {
    const TimePoint start_time = loop_.get_time();
    TimePoint progress_time = start_time;
    Duration idle_duration{};
    std::size_t active_block_count = 0;  // When idle_duration was last reset.
    while (idle_duration < options_.idle_duration) {
      const Duration cpu_time = guest.get_cpu_time();
      co_await sleep_for(loop_, kGuestPollInterval);
      const bool has_powered_off = guest.has_powered_off();
      CO_TRY(disk_.get_read_status());
      CO_TRY(guest.check_for_failure());
      const std::size_t block_count = disk_.get_recorded_blocks().size();
      if (has_powered_off || block_count == BootProfile::kMaxBlockCount) break;

      if (block_count > active_block_count + kMaxIdleBlockCount) {
        active_block_count = block_count;
        idle_duration = {};
      } else if (!disk_.has_pending_reads()) {
        const bool is_busy = guest.get_cpu_time() - cpu_time > kBusyCpuShare * kGuestPollInterval;
        idle_duration += kGuestPollInterval / (is_busy ? kBusyTimeDivisor : 1);
      }

      const TimePoint now = loop_.get_time();
      if (now >= deadline_) {
        co_return make_error(
            ErrorCode::kTimeout,
            "the disk of {} was not idle within --timeout {:g}s, after {} of reads",
            version_.to_string(), to_seconds(options_.timeout),
            format_size(block_count * kBlockSize));
      }
      if (now - progress_time < kRecordingProgressInterval) continue;
      progress_time = now;
      fmt::print(stderr, "{:4.0f} s: read {}, idle for {:.0f} of {:g} s\n",
                 to_seconds(now - start_time), format_size(block_count * kBlockSize),
                 to_seconds(idle_duration), to_seconds(options_.idle_duration));
    }
    co_return {};
  }

  AsioEventLoop& loop_;
  const ImageVersion& version_;
  const RecordingOptions& options_;
  TimePoint deadline_;
  RecordingDisk disk_;
  std::uint64_t sector_size_ = kSectorSize;
};

}  // namespace

void add_recording_options(Command& command, RecordingOptions& options) {
  command
      .add_flag(
          "record", options.is_enabled,
          "Boot the version in QEMU without a network, and store what it reads as its profile")
      .restrict_to_command();
  command
      .add_option("timeout", kDurationValue, options.timeout, "With --record: limit for the boot")
      .restrict_to_command();
  command
      .add_option("idle-time", kDurationValue, options.idle_duration,
                  "With --record: the time without new reads that ends the boot; three times as "
                  "long while the guest computes")
      .restrict_to_command();
  command.add_option("guest-memory", kSizeValue, options.guest_memory_bytes,
                     "With --record: the guest's memory");
  command
      .add_option("firmware", kEnumValue<Firmware, kFirmwareNames>, options.firmware,
                  "With --record: bios or uefi; detected from the partition table if omitted")
      .restrict_to_command();
  command.add_option("accelerator", kEnumValue<Accelerator, kAcceleratorNames>, options.accelerator,
                     "With --record: kvm or tcg; kvm if omitted, and tcg if that fails");
}

Result<BlockIndexes> record_boot(CommandContext& context, const ImageVersion& version,
                                 const RecordingOptions& options) {
  const auto array_source = TRY(context.run_task(open_array_source(context)));
  BootRecorder recorder(context, *array_source, version, options);
  const Firmware firmware = options.firmware.value_or(
      TRY(context.run_task(context.apply_array_timeout(recorder.inspect_disk()))));

  Result<BlockIndexes> blocks = context.run_task(
      recorder.run_guest(firmware, options.accelerator.value_or(Accelerator::kKvm)));
  if (!blocks && blocks.error().code == ErrorCode::kUnavailable && !options.accelerator) {
    fmt::print(stderr, "KVM does not work: {}\n", blocks.error().message);
    blocks = context.run_task(recorder.run_guest(firmware, Accelerator::kTcg));
  }
  if (blocks || blocks.error().code != ErrorCode::kFailedPrecondition) return blocks;
  return make_error(ErrorCode::kFailedPrecondition, "{} does not boot with --firmware {}: {}",
                    version.to_string(), kFirmwareNames.at(static_cast<std::size_t>(firmware)),
                    blocks.error().message);
}

}  // namespace bootcache
