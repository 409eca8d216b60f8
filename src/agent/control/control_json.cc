#include "agent/control/control_json.h"

#include <algorithm>

#include "common/json.h"

namespace bootcache {
namespace {

// Each visit_fields lists the fields of a message once, for both encoding and decoding.

void visit_fields(StartCheck& check, auto visit) {
  visit("name", check.name);
  visit("is_successful", check.is_successful);
  visit("detail", check.detail);
}

void visit_fields(StartCheckRequest& request, auto visit) { visit("qemu_user", request.qemu_user); }

void visit_fields(AgentLocations& locations, auto visit) {
  visit("storage_directory", locations.storage_directory);
  visit("repository", locations.repository);
}

void visit_fields(BootFilter& filter, auto visit) {
  visit("desktop", filter.desktop);
  visit("label", filter.label);
  visit("since", filter.since);
  visit("until", filter.until);
  visit("max_count", filter.max_count);
}

void visit_fields(ReadStatistics::Totals& totals, auto visit) {
  visit("bytes", totals.byte_count);
  visit("wait_seconds", totals.wait_time);
}

void visit_fields(ReadStatistics& statistics, auto visit) {
  for (std::size_t index = 0; index < kReadSourceNames.size(); ++index) {
    visit(std::string(kReadSourceNames[index]), statistics.totals[index]);
  }
}

void visit_fields(BootRecord& boot, auto visit) {
  visit("boot_id", boot.boot_id);
  visit("desktop", boot.desktop);
  visit("host", boot.host);
  visit("label", boot.label);
  visit("image", boot.image);
  visit("version", boot.version);
  visit("start_time", boot.start_time);
  visit("duration_seconds", boot.duration);
  visit("open_seconds", boot.open_time);
  visit("read_wait_seconds", boot.read_wait_time);
  visit("write_wait_seconds", boot.write_wait_time);
  visit("longest_read_seconds", boot.longest_read_time);
  visit("pause_seconds", boot.pause_time);
  visit("cpu_wait_seconds", boot.cpu_wait_time);
  visit("read_count", boot.read_count);
  visit("written_bytes", boot.written_bytes);
  visit("sources", boot.sources);
  visit("state", boot.state);
  visit("began_in_outage", boot.began_in_outage);
}

void visit_fields(ImageReference& image, auto visit) {
  visit("image", image.name);
  visit("pinned_version", image.version);
}

void visit_fields(DesktopSettings& settings, auto visit) {
  visit_fields(settings.image, visit);
  visit("frontend", settings.protocol);
  visit("label", settings.label);
  visit("order_serial", settings.order_serial);
  visit("change_time_ms", settings.image_time_ms);
  visit("label_time_ms", settings.label_time_ms);
  visit("creation_id", settings.creation_id);
  visit("configured_domain_uuid", settings.domain_uuid);
  visit("volatile_writes", settings.has_volatile_writes);
}

void visit_fields(CreateDesktopsRequest& request, auto visit) {
  visit("ids", request.ids);
  visit_fields(request.settings, visit);
  visit("domain_uuid", request.domain_uuid);
  visit("defined_domains", request.defined_domains);
}

void visit_fields(GuestRun& run, auto visit) {
  visit("boot_id", run.boot_id);
  visit("epoch", run.epoch);
}

void visit_fields(GuestEvent& event, auto visit) {
  visit("id", event.id);
  visit("type", event.type);
  visit("domain_uuid", event.domain_uuid);
  visit("domain_name", event.domain_name);
  visit("is_configured_domain", event.is_configured_domain);
  visit("has_managed_save", event.has_managed_save);
  visit("reverts_snapshot", event.loads_foreign_memory);
  visit("saved_run", event.saved_run);
  visit("stop_reason", event.stop_reason);
  visit("has_guest_run", event.has_guest_run);
  visit("hardware_uuid", event.hardware_uuid);
  visit("undefined_owner_uuid", event.undefined_owner_uuid);
  visit("queued_epoch", event.queued_epoch);
  visit("logged_stop_reason", event.logged_stop_reason);
  visit("call_time_ms", event.call_time_ms);
  visit("image_time_ms", event.image_time_ms);
  visit("min_image_time_ms", event.min_image_time_ms);
  visit("configured_settings", event.configured_settings);
  visit("is_from_monitor", event.is_from_monitor);
  visit("is_further_desktop", event.is_further_desktop);
  visit("snapshot_count", event.snapshot_count);
  visit("saved_host", event.saved_host);
}

void visit_fields(DesktopInfo& info, auto visit) {
  visit("id", info.id);
  visit("host", info.host);
  visit_fields(info.settings, visit);
  visit("state", info.state);
  visit("socket_path", info.socket_path);
  visit("uri", info.uri);
  visit("version", info.version);
  visit("digest", info.digest);
  visit("size_bytes", info.size_bytes);
  visit("overlay_bytes", info.overlay_bytes);
  visit("client_pids", info.client_pids);
  visit("owner_uuid", info.owner_uuid);
  visit("guest_state", info.guest_state);
  visit_fields(info.run, visit);
  visit("has_missed_hook", info.has_missed_hook);
  visit("is_save_removed", info.is_save_removed);
  visit("has_pending_order", info.has_pending_order);
  visit("next_image", info.next_image);
  visit("error", info.error);
}

void visit_fields(DesktopSelection& selection, auto visit) {
  visit("desktops", selection.ids);
  visit("sequence_number", selection.sequence_number);
  visit("checksum", selection.checksum);
}

void visit_fields(ResetDesktopsRequest& request, auto visit) {
  visit("ids", request.ids);
  visit("image", request.image);
  visit("label", request.label);
  visit("force", request.is_forced);
  visit("defined_domains", request.defined_domains);
}

void visit_fields(ConfigureDomainRequest& request, auto visit) {
  visit("id", request.id);
  visit("domain_uuid", request.domain_uuid);
  visit("configured_settings", request.configured_settings);
  visit("defined_domain_uuid", request.defined_domain_uuid);
}

void visit_fields(DeleteDesktopsRequest& request, auto visit) {
  visit("desktops", request.ids);
  visit("force", request.is_forced);
}

void visit_fields(VersionUsers& users, auto visit) {
  visit("host", users.host);
  visit("desktops", users.ids);
  visit("sequence_number", users.position.sequence_number);
  visit("checksum", users.position.checksum);
  visit("directory_id", users.directory_id);
  visit("pins", users.pins);
  visit("is_durable", users.is_durable);
}

void visit_fields(ReleasePinsRequest& request, auto visit) {
  visit_fields(request.image, visit);
  visit("holder", request.holder);
}

void visit_fields(VersionUsersQuery& query, auto visit) {
  visit("sequence_number", query.sequence_number);
  visit("checksum", query.checksum);
  visit("digest", query.digest);
  visit("image", query.image);
  visit("version", query.version);
  visit("lists_pins", query.lists_pins);
}

constexpr auto& get_names(BootRecordState /*value*/) { return kBootRecordStateNames; }
constexpr auto& get_names(FrontendProtocol /*value*/) { return kProtocolNames; }
constexpr auto& get_names(DesktopState /*value*/) { return kDesktopStateNames; }
constexpr auto& get_names(GuestState /*value*/) { return kGuestStateNames; }
constexpr auto& get_names(GuestEventType /*value*/) { return kGuestEventNames; }
constexpr auto& get_names(StopReason /*value*/) { return kStopReasonNames; }

template <typename T>
concept Message = requires(T message) { visit_fields(message, [](auto&&...) {}); };
template <typename T>
concept Optional = std::same_as<T, std::optional<typename T::value_type>>;

template <typename T>
Json encode_value(const T& value) {
  if constexpr (Message<T>) {
    Json json = Json::object();
    T message = value;
    visit_fields(message,
                 [&](const std::string& key, auto& field) { json[key] = encode_value(field); });
    return json;
  } else if constexpr (Optional<T>) {
    return value ? encode_value(*value) : Json();
  } else if constexpr (std::is_enum_v<T>) {
    return get_names(value)[static_cast<std::size_t>(value)];
  } else if constexpr (std::same_as<T, WallTime>) {
    return to_seconds(value.time_since_epoch());
  } else if constexpr (std::same_as<T, Duration>) {
    return to_seconds(value);
  } else {
    return Json(value);
  }
}

// decode_json converts the exception to an Error.
void check_value(bool is_valid, const Json& json) {
  if (!is_valid) throw Json::other_error::create(501, "unsupported value " + json.dump(), &json);
}

Duration decode_seconds(const Json& json) {
  check_value(std::abs(json.get<double>()) < to_seconds(Duration::max()) - 1, json);
  return from_seconds(json.get<double>());
}

template <typename T>
void decode_value(const Json& json, T& value) {
  if constexpr (Message<T>) {
    const auto& object = json.get_ref<const Json::object_t&>();
    visit_fields(value, [&](const std::string& key, auto& field) {
      if (object.contains(key)) decode_value(object.at(key), field);
    });
  } else if constexpr (Optional<T>) {
    if (!json.is_null()) decode_value(json, value.emplace());
  } else if constexpr (std::is_enum_v<T>) {
    const auto& names = get_names(value);
    const auto name = std::ranges::find(names, json.get<std::string>());
    check_value(name != names.end(), json);
    value = static_cast<T>(name - names.begin());
  } else if constexpr (std::same_as<T, WallTime> || std::same_as<T, Duration>) {
    value = T(decode_seconds(json));
  } else {
    json.get_to(value);
  }
}

}  // namespace

// NOLINTBEGIN(bugprone-macro-parentheses): Type is a type.
#define BOOTCACHE_DEFINE_JSON(Type)                                           \
  void to_json(Json& json, const Type& value) { json = encode_value(value); } \
  void from_json(const Json& json, Type& value) { decode_value(json, value); }
// NOLINTEND(bugprone-macro-parentheses)

BOOTCACHE_DEFINE_JSON(AgentLocations)
BOOTCACHE_DEFINE_JSON(BootFilter)
BOOTCACHE_DEFINE_JSON(BootRecord)
BOOTCACHE_DEFINE_JSON(ConfigureDomainRequest)
BOOTCACHE_DEFINE_JSON(CreateDesktopsRequest)
BOOTCACHE_DEFINE_JSON(DeleteDesktopsRequest)
BOOTCACHE_DEFINE_JSON(DesktopInfo)
BOOTCACHE_DEFINE_JSON(DesktopSelection)
BOOTCACHE_DEFINE_JSON(DesktopSettings)
BOOTCACHE_DEFINE_JSON(GuestEvent)
BOOTCACHE_DEFINE_JSON(ReleasePinsRequest)
BOOTCACHE_DEFINE_JSON(ResetDesktopsRequest)
BOOTCACHE_DEFINE_JSON(StartCheck)
BOOTCACHE_DEFINE_JSON(StartCheckRequest)
BOOTCACHE_DEFINE_JSON(VersionUsers)
BOOTCACHE_DEFINE_JSON(VersionUsersQuery)

}  // namespace bootcache
