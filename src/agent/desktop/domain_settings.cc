#include "agent/desktop/domain_settings.h"

namespace bootcache {
namespace {

DesktopSettings merge_copies(const Catalog& catalog, const std::string& id, DesktopSettings older,
                             DesktopSettings newer) {
  older = apply_own_assignment(catalog, id, older);
  const std::string label = older.label_time_ms > newer.label_time_ms ? older.label : newer.label;
  // An order for an outdated label must not reach the domain. Its own orders apply again.
  const auto has_foreign_image = [&](const DesktopSettings& copy) {
    return copy.label != label &&
           catalog.get_assignment(copy.label, id, std::nullopt).image == copy.image;
  };
  if (has_foreign_image(newer)) return older;
  newer.label = label;
  newer.label_time_ms = std::max(older.label_time_ms, newer.label_time_ms);
  if (older.image_time_ms > newer.image_time_ms && !has_foreign_image(older)) {
    newer.image = older.image;
    newer.image_time_ms = older.image_time_ms;
  }
  return newer;
}

}  // namespace

bool has_settings_of_domain(const DesktopRecord& record, const DesktopSettings& configured) {
  const DesktopSettings& stored = record.settings;
  // Each instance of a transient domain can have a new UUID.
  if (stored.creation_id == configured.creation_id) return true;
  return stored.domain_uuid.empty() ? record.ownership.epoch == 0
                                    : stored.domain_uuid == configured.domain_uuid;
}

DesktopSettings select_domain_settings(const Catalog& catalog, const std::string& id,
                                       const DesktopRecord& record,
                                       const DesktopSettings& configured) {
  const DesktopSettings& stored = record.settings;
  // The record follows the orders for its label, whereas the XML does not.
  DesktopSettings settings =
      apply_assignment(configured, catalog.get_assignment(configured.label, id, std::nullopt));
  if (has_settings_of_domain(record, configured)) {
    settings = settings.get_change_time_ms() > stored.get_change_time_ms()
                   ? merge_copies(catalog, id, stored, settings)
                   : merge_copies(catalog, id, settings, stored);
  }
  if (!configured.domain_uuid.empty()) settings.domain_uuid = configured.domain_uuid;
  settings.creation_id = configured.creation_id;
  settings.protocol = stored.protocol;
  settings.has_volatile_writes = stored.has_volatile_writes;
  return settings;
}

ImageAssignment find_assignment(const Catalog& catalog, const DesktopSettings& settings,
                                const std::string& id,
                                const std::optional<std::string>& domain_uuid) {
  ImageAssignment assignment = catalog.get_assignment(settings.label, id, domain_uuid);
  if (!domain_uuid) return assignment;
  // Release 0.4.0 has stored this key for XML that was made after a forced reset.
  const DesktopSettings takeover{
      .creation_id = settings.creation_id ^ (compute_machine_checksum(*domain_uuid) & INT32_MAX)};
  return std::ranges::max(
      {assignment, catalog.get_assignment("", id, settings.format_creation_key()),
       catalog.get_assignment("", id, takeover.format_creation_key())},
      {}, &ImageAssignment::serial);
}

DesktopSettings apply_assignment(DesktopSettings settings, const ImageAssignment& assignment) {
  if (assignment.serial > settings.order_serial.value_or(0)) {
    settings.image = assignment.image;
    settings.order_serial = assignment.serial;
  }
  return settings;
}

DesktopSettings apply_own_assignment(const Catalog& catalog, const std::string& id,
                                     const DesktopSettings& settings) {
  return apply_assignment(settings, find_assignment(catalog, {.creation_id = settings.creation_id},
                                                    id, settings.domain_uuid));
}

}  // namespace bootcache
