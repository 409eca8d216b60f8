#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "agent/base_image/read_statistics.h"
#include "frontend/frontend.h"
#include "repository/catalog/catalog.h"

// The names, arguments and results of an agent's control methods.

namespace bootcache {

inline constexpr const char* kCreateDesktopsMethod = "create_desktops";
inline constexpr const char* kResetDesktopsMethod = "reset_desktops";
inline constexpr const char* kConfigureDomainMethod = "configure_domain";
inline constexpr const char* kDeleteDesktopsMethod = "delete_desktops";
inline constexpr const char* kReportGuestEventMethod = "report_guest_event";
inline constexpr const char* kFindSavedGuestsMethod = "find_saved_guests";
inline constexpr const char* kListDesktopsMethod = "list_desktops";
inline constexpr const char* kListBootsMethod = "list_boots";
inline constexpr const char* kListVersionUsersMethod = "list_version_users";
inline constexpr const char* kReleasePinsMethod = "release_pins";
inline constexpr const char* kGetLocationsMethod = "get_locations";
inline constexpr const char* kReadSectorSizeMethod = "read_sector_size";
inline constexpr const char* kRunStartChecksMethod = "run_start_checks";

inline std::uint64_t to_unix_milliseconds(WallTime time) { return time.time_since_epoch() / 1ms; }
inline std::uint32_t to_unix_seconds(WallTime time) {
  return static_cast<std::uint32_t>(time.time_since_epoch() / 1s);
}

// What the operator chose for a desktop.
struct DesktopSettings {
  ImageReference image;
  FrontendProtocol protocol = FrontendProtocol::kNbd;
  std::string label;  // Free text that groups desktops, such as a room name.
  // These settings supersede the orders up to this Catalog::order_serial. If a request omits it,
  // they supersede all existing orders.
  std::optional<std::uint32_t> order_serial;
  // When the operator last chose the image, and the label, in Unix milliseconds. 0 if unknown.
  std::uint64_t image_time_ms = 0;
  std::uint64_t label_time_ms = 0;
  // From `desktop create` or `config`. It identifies a domain's XML, whose UUID can change.
  // 0 if the desktop or that XML is from release 0.3.0 or earlier.
  std::uint32_t creation_id = 0;
  std::string domain_uuid;  // The domain that these settings belong to, or empty.
  // Flushes skip the disk, which cut the p99 of 40 boots on a disk with 3 ms flushes from about 23
  // to 14 s (journal/group-commit.md). It is off by default, because a host crash then loses
  // flushed writes. Turn it on for desktops whose disks are discarded anyway.
  bool has_volatile_writes = false;

  bool operator==(const DesktopSettings&) const = default;

  [[nodiscard]] std::uint64_t get_change_time_ms() const {
    return std::max(image_time_ms, label_time_ms);
  }
  // Replaces the domain's UUID in an assignment to a desktop that has no domain.
  [[nodiscard]] std::string format_creation_key() const {
    return fmt::format("creation:{}", creation_id);
  }
};

enum class DesktopState : std::uint8_t {
  kNew,           // The next open is a boot.
  kConnected,     // A client has the disk open.
  kReconnecting,  // A live client lost its connection when the agent restarted.
  kDisconnected,  // It has booted and keeps its version and writes, but has no client.
  kDamaged,       // Opens are refused.
};

// The state of the virtual machine that last used a desktop. The values are stored.
enum class GuestState : std::uint8_t {
  kOff,       // Powered off, or never started.
  kStarting,  // A power-on has opened a new disk, and can still fail.
  kResuming,  // A restore has opened the saved guest's disk, and can still fail.
  kRunning,
  kSaved,         // Its memory is in a file that libvirt does not track.
  kManagedSaved,  // Its memory is in libvirt's managed save image.
  kUnknown,       // It is powered off or saved.
};

// Each is indexed by the enumeration's value.
inline constexpr auto kProtocolNames = std::to_array<std::string_view>({"nbd", "vhost-user"});
inline constexpr auto kDesktopStateNames = std::to_array<std::string_view>(
    {"new", "connected", "reconnecting", "disconnected", "damaged"});
inline constexpr auto kGuestStateNames = std::to_array<std::string_view>(
    {"off", "starting", "resuming", "running", "saved", "managed-saved", "unknown"});

// Identifies the time from one start or resume of a guest to its next stop.
struct GuestRun {
  std::uint64_t boot_id = 0;
  std::uint64_t epoch = 0;

  bool operator==(const GuestRun&) const = default;
};

struct DesktopInfo {
  std::string id;
  std::string host;
  DesktopSettings settings;
  DesktopState state = DesktopState::kNew;
  std::string socket_path;
  // The nbd+unix:// URI, whose export name is `id`, or `socket_path` for vhost-user.
  std::string uri;
  // Of the booted version. Absent, empty and zero until the boot.
  std::optional<std::uint32_t> version;
  std::string digest;
  std::uint64_t size_bytes = 0;
  std::uint64_t overlay_bytes = 0;
  std::vector<std::int32_t> client_pids;
  std::string owner_uuid;  // Empty if no domain owns the desktop.
  GuestState guest_state = GuestState::kOff;
  GuestRun run;  // The current or last one.
  // libvirt has started a guest without the hook, and has not called the hook since.
  bool has_missed_hook = false;
  bool is_save_removed = false;              // See DesktopOwnership.
  std::uint32_t boot_order_serial = 0;       // See DesktopRecord.
  bool has_pending_order = false;            // For its label. Only list_desktops sets it.
  std::optional<ImageReference> next_image;  // That of the next power-on. The same applies.
  std::string error;                         // The cause of kDamaged.
};

struct StartCheckRequest {
  std::string qemu_user;  // Empty selects libvirt's user, if it exists.
};

struct StartCheck {
  std::string name;
  bool is_successful = false;
  std::string detail;
};

struct DesktopSelection {
  std::vector<std::string> ids;
  // If not 0, the agent first reads the catalog up to this record, and follows its orders.
  std::uint64_t sequence_number = 0;
  std::uint64_t checksum = 0;  // With `sequence_number`, a CatalogPosition.
};

// By desktop ID: the settings in the XML of the one domain that libvirt has defined with it.
using DefinedDomains = std::map<std::string, DesktopSettings>;

struct CreateDesktopsRequest {
  std::vector<std::string> ids;
  DesktopSettings settings;
  // Of the domain that is powering on. Its assignment may replace an image that has been removed.
  std::optional<std::string> domain_uuid;
  DefinedDomains defined_domains;
};

struct ResetDesktopsRequest {
  std::vector<std::string> ids;
  // If present, these replace the desktops' settings.
  std::optional<ImageReference> image;
  std::optional<std::string> label;
  // Revokes the clients that have yet to reconnect, and discards a saved guest's writes, instead of
  // failing. It also removes the owner.
  bool is_forced = false;
  DefinedDomains defined_domains;
};

// Asks for the settings that `desktop config` puts in the XML of a domain.
struct ConfigureDomainRequest {
  std::string id;
  std::string domain_uuid;                             // Empty if the XML has none.
  std::optional<DesktopSettings> configured_settings;  // Those that the XML already has for `id`.
  std::optional<std::string> defined_domain_uuid;      // See DefinedDomains.
};

struct DeleteDesktopsRequest {
  std::vector<std::string> ids;
  bool is_forced = false;  // Also deletes the disk of a saved guest.
};

// The names are those of libvirt's hook operations. kStart repeats kPrepare.
enum class GuestEventType : std::uint8_t {
  kRestore,
  kPrepare,
  kStart,
  kStarted,
  kStopped,
  kReleased
};
inline constexpr auto kGuestEventNames = std::to_array<std::string_view>(
    {"restore", "prepare", "start", "started", "stopped", "release"});

enum class StopReason : std::uint8_t { kUnknown, kPowerOff, kSave };
inline constexpr auto kStopReasonNames =
    std::to_array<std::string_view>({"unknown", "power-off", "save"});

// A step in the start or stop of the domain that uses desktop `id`. It may be repeated.
struct GuestEvent {
  std::string id;
  GuestEventType type = GuestEventType::kPrepare;
  std::string domain_uuid;
  std::string domain_name;
  bool is_configured_domain = false;  // `desktop config` has recorded `domain_uuid` in the XML.
  bool has_managed_save = false;
  bool loads_foreign_memory = false;              // For kStarted: a snapshot revert or a migration.
  std::optional<GuestRun> saved_run;              // If the XML, or a save image's, names it.
  StopReason stop_reason = StopReason::kUnknown;  // If is_stop().
  // If is_stop(), and if it is known: whether libvirt had finished starting the guest.
  std::optional<bool> has_guest_run;
  std::string hardware_uuid;         // QEMU's -uuid, if it is not `domain_uuid`.
  std::string undefined_owner_uuid;  // The desktop's owner, if libvirt no longer has that domain.
  std::optional<std::uint64_t> queued_epoch;  // The desktop's epoch when the hook queued this stop.
  // Before a start: why the domain's last QEMU exited, according to libvirt's log. Absent unless a
  // libvirt daemon has called the hook.
  std::optional<StopReason> logged_stop_reason;
  // These are in Unix milliseconds, or 0 if they are unknown.
  std::uint64_t call_time_ms = 0;
  std::uint64_t image_time_ms = 0;      // The modification time of the image being restored.
  std::uint64_t min_image_time_ms = 0;  // If is_stop(): an older save image is not from this stop.
  std::optional<DesktopSettings> configured_settings;  // Those in the domain's XML.
  // For kReleased: the guest's monitor reports the save of `saved_run`, possibly much later.
  // For kStarted: it has changed the label to `saved_run` after a snapshot.
  bool is_from_monitor = false;
  bool is_further_desktop = false;  // Before a start: the domain's first desktop has accepted it.
  // How often snapshots have incremented the epoch of `saved_run` since its start.
  std::uint32_t snapshot_count = 0;
  std::string saved_host;  // For find_saved_guests: a host that must answer, or empty.

  [[nodiscard]] bool is_prepare() const {
    return type == GuestEventType::kPrepare || type == GuestEventType::kStart;
  }
  [[nodiscard]] bool is_stop() const {
    return type == GuestEventType::kStopped || type == GuestEventType::kReleased;
  }
};

// The remedy for a domain that refers to another domain's desktop.
inline std::string format_own_desktop_advice(const std::string& domain_name) {
  return fmt::format(
      "give this domain its own desktop with 'bootcache desktop create NEW_ID --image IMAGE' and "
      "'virsh dumpxml --inactive --security-info {} | bootcache desktop config NEW_ID --domain - | "
      "virsh define /dev/stdin'",
      domain_name);
}

// Asks which desktops have booted from a retired version, or name it in their settings.
struct VersionUsersQuery {
  std::uint64_t sequence_number = 0;  // Of a catalog in which the version is retired.
  std::string image;                  // Empty selects every desktop.
  std::uint32_t version = 0;
  std::uint64_t checksum = 0;  // With `sequence_number`, a CatalogPosition.
  // If present, a boot of this content counts under any name and number.
  std::optional<std::string> digest = std::nullopt;
  // False from commands up to 0.4.0, which get the pins among the `ids`.
  bool lists_pins = false;
};

struct VersionUsers {
  std::string host;  // Addresses can be reassigned, so the reply names its sender.
  std::vector<std::string> ids;
  // Releases up to 0.3.0 omit these.
  CatalogPosition position;
  std::optional<std::uint64_t> directory_id;  // See AgentIdentity. 0 if it cannot be loaded.
  // Releases up to 0.4.0 omit these.
  std::vector<std::string> pins;  // Their descriptions.
  // The agent has stored the queried catalog, and obeys RemovalProgress::confirmations.
  bool is_durable = false;
};

// The reply has the descriptions of the released pins.
struct ReleasePinsRequest {
  ImageReference image;
  std::optional<std::string> holder;  // Absent: every holder.
};

// What `desktop export` needs to read a desktop's disk by itself.
struct AgentLocations {
  std::string storage_directory;
  std::string repository;
};

enum class BootRecordState : std::uint8_t {
  kFinished,
  kBooting,
  kIncomplete,  // The agent stopped during the boot, so the record lacks the rest.
  kFailed,      // The open failed, or libvirt did not start the guest.
};
inline constexpr auto kBootRecordStateNames =
    std::to_array<std::string_view>({"finished", "booting", "incomplete", "failed"});

// One boot, from the first open until the guest stops reading.
struct BootRecord {
  std::uint64_t boot_id = 0;  // Random.
  std::string desktop;
  std::string host;
  std::string label;
  std::string image;
  std::uint32_t version = 0;  // 0 if the open has not succeeded.
  WallTime start_time;
  Duration duration{};   // From `start_time` until the disk became idle, within one second.
  Duration open_time{};  // Resolving the version and creating the overlay.
  Duration read_wait_time{};
  Duration write_wait_time{};  // Includes flushes.
  Duration longest_read_time{};
  Duration pause_time{};     // The agent did not run. Pending reads count it for their sources too.
  Duration cpu_wait_time{};  // The client was runnable, but had no CPU.
  std::uint64_t read_count = 0;
  std::uint64_t written_bytes = 0;
  ReadStatistics sources;
  BootRecordState state = BootRecordState::kFinished;
  bool began_in_outage = false;  // It got its version without a read of the repository.
  std::int32_t client_pid = 0;   // For `cpu_wait_time`. It is neither stored nor sent.
};

// Absent fields match every boot.
struct BootFilter {
  std::optional<std::string> desktop;
  std::optional<std::string> label;
  std::optional<WallTime> since;
  std::optional<WallTime> until;
  std::uint32_t max_count = 10'000;  // Selects the most recent matches.
};

}  // namespace bootcache
