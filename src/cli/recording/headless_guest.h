#pragma once

#include <array>
#include <memory>
#include <string>

#include "common/os/file_system.h"
#include "common/os/subprocess.h"
#include "common/units.h"

namespace bootcache {

enum class Firmware : std::uint8_t { kBios, kUefi };
inline constexpr auto kFirmwareNames = std::to_array<std::string_view>({"bios", "uefi"});

enum class Accelerator : std::uint8_t { kKvm, kTcg };
inline constexpr auto kAcceleratorNames = std::to_array<std::string_view>({"kvm", "tcg"});

struct GuestOptions {
  int disk_socket = -1;  // Connected to the disk's NBD server, whose export name is empty.
  std::uint64_t disk_size_bytes = 0;
  std::uint64_t sector_size = kSectorSize;
  Firmware firmware = Firmware::kBios;
  Accelerator accelerator = Accelerator::kKvm;
  std::uint64_t memory_bytes = 0;
};

// Returns the path of the UEFI firmware, or kNotFound.
Result<std::string> find_uefi_firmware();

// A QEMU without a display or a network, whose disk writes go to a temporary file. It has a system
// call filter, and runs as nobody if the caller is root. Destroying it kills the process.
class HeadlessGuest {
 public:
  static Result<HeadlessGuest> start_guest(const GuestOptions& options);

  // Returns kFailedPrecondition if the guest's new output reports a failed boot, and kUnavailable
  // if QEMU or its accelerator has failed.
  Status check_for_failure();
  bool has_powered_off() { return process_.poll_exit_code() == 0; }
  // Returns whether only firmware, which boot loaders use, had driven the disk at the last
  // check_for_failure. It is false if QEMU cannot tell, because it was built without its trace log.
  [[nodiscard]] bool lacks_disk_driver() const { return has_trace_events_ && !has_disk_interrupt_; }
  [[nodiscard]] bool has_written_to_disk() const;
  [[nodiscard]] Duration get_cpu_time() const;

 private:
  // The end of a file that QEMU appends to.
  struct OutputTail {
    Status read_new_output();

    std::unique_ptr<File> file;
    std::uint64_t offset = 0;
    std::string text;
  };

  explicit HeadlessGuest(Subprocess process) : process_(std::move(process)) {}

  Subprocess process_;
  OutputTail console_;
  OutputTail qemu_log_;
  std::unique_ptr<File> overlay_;
  std::uint64_t empty_overlay_size_ = 0;
  bool has_trace_events_ = false;
  bool has_disk_interrupt_ = false;
};

}  // namespace bootcache
