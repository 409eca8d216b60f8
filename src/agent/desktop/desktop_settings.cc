// The members of Desktop that change its image, its label, or the domain that they belong to.

#include "agent/desktop/desktop.h"
#include "agent/desktop/domain_settings.h"
#include "common/async/async.h"
#include "common/names.h"

namespace bootcache {
namespace {

bool has_named_version(const Catalog& catalog, const std::string& id,
                       const DesktopSettings& settings) {
  const ImageAssignment assignment = find_assignment(catalog, settings, id, settings.domain_uuid);
  const ImageReference image = apply_assignment(settings, assignment).image;
  return image.version && catalog.resolve_version(image);
}

void replace_settings(DesktopRecord& record, DesktopSettings settings) {
  for (std::optional<BootedVersion>* boot : {&record.boot, &record.replaced_boot}) {
    if (*boot) (*boot)->has_former_image |= settings.image.name != record.settings.image.name;
  }
  record.settings = std::move(settings);
}

bool has_equal_choices(const DesktopSettings& first, const DesktopSettings& second) {
  return first.image == second.image && first.label == second.label;
}

}  // namespace

std::uint32_t Desktop::draw_creation_id() { return 1 + random_() % INT32_MAX; }

// Returns the record with the settings of the domain whose XML has `configured`. XML without
// metadata for this desktop has no image, and takes over the desktop's settings.
Task<Result<DesktopRecord>> Desktop::switch_to_domain(DesktopSettings configured) {
  DesktopRecord record = *record_;
  if (configured.image.name.empty()) {
    if (!configured.domain_uuid.empty()) record.settings.domain_uuid = configured.domain_uuid;
    co_return record;
  }
  DesktopSettings settings =
      co_await query_catalog(select_domain_settings, id_, record, configured);
  if (!has_equal_choices(settings, record.settings)) {
    CO_TRY(validate_label(settings.label));
    CO_TRY(validate_name("image name", settings.image.name));
    record.deferred_order_serial = co_await estimate_latest_order_serial();
  }
  replace_settings(record, std::move(settings));
  co_return record;
}

// Returns the record after the operator's choice of `image` and `label`.
Task<Result<DesktopRecord>> Desktop::choose_settings(std::optional<DesktopSettings> defined_domain,
                                                     std::optional<ImageReference> image,
                                                     std::optional<std::string> label,
                                                     std::uint32_t order_serial) {
  DesktopRecord record = *record_;
  if (defined_domain) record = CO_TRY(co_await switch_to_domain(*defined_domain));
  DesktopSettings settings = record.settings;
  const bool changes_label = label && *label != settings.label;
  // A new label supersedes all earlier orders, but must not cancel an assignment by desktop ID.
  if (changes_label) {
    settings = co_await query_catalog(apply_own_assignment, id_, settings);
    record.boot_order_serial = record.replaced_boot_order_serial =
        std::max(record.boot_order_serial, order_serial);
  }
  if (image || changes_label) settings.order_serial = order_serial;
  const std::uint64_t time_ms =
      std::max(settings.get_change_time_ms() + 1, to_unix_milliseconds(loop_.get_wall_time()));
  if (image) std::tie(settings.image, settings.image_time_ms) = std::pair(*image, time_ms);
  if (label) std::tie(settings.label, settings.label_time_ms) = std::pair(*label, time_ms);
  replace_settings(record, std::move(settings));
  co_return record;
}

// Precondition: `state_mutex_` is locked, and DesktopStateMachine has accepted the power-on
// `event`.
Task<Status> Desktop::adopt_configured_settings(GuestEvent event) {
  DesktopSettings configured = event.configured_settings.value_or(record_->settings);
  configured.domain_uuid = event.domain_uuid;
  if (!has_settings_of_domain(*record_, configured) &&
      (configured.protocol != record_->settings.protocol ||
       configured.has_volatile_writes != record_->settings.has_volatile_writes)) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "another domain has left desktop '{0}' with a different --frontend or "
                         "--volatile-writes; run 'bootcache desktop delete {0}'",
                         id_);
  }
  DesktopRecord record = CO_TRY(co_await switch_to_domain(configured));
  if (record.settings == record_->settings) co_return {};
  if (!has_equal_choices(record.settings, record_->settings))
    CO_TRY(co_await plan_boot(record.settings, /*must_refresh=*/false, event.domain_uuid));
  co_return co_await disk_.commit_record(std::move(record));
}

// Whether the power-on `event` needs no catalog read, by the orders that the agent knows.
Task<bool> Desktop::powers_on_named_version(GuestEvent event) {
  const AsyncMutex::Lock lock = co_await state_mutex_.acquire_lock();
  if (!record_) co_return false;
  DesktopSettings configured = event.configured_settings.value_or(record_->settings);
  configured.domain_uuid = event.domain_uuid;
  const Result<DesktopRecord> record = co_await switch_to_domain(configured);
  if (!record) co_return false;
  co_return co_await query_catalog(has_named_version, id_, record->settings);
}

Task<Result<DesktopInfo>> Desktop::configure_domain(ConfigureDomainRequest request) {
  CO_TRY(co_await ensure_record());
  const AsyncMutex::Lock lock = co_await state_mutex_.acquire_lock();
  CO_TRY(check_record());
  const DesktopSettings stored = record_->settings;
  // XML without metadata takes over the desktop's image and label.
  DesktopSettings configured = request.configured_settings.value_or(stored);
  configured.domain_uuid = request.domain_uuid;
  DesktopRecord record = CO_TRY(co_await switch_to_domain(configured));
  const bool has_uuid = !request.domain_uuid.empty();
  const bool has_other_domain =
      has_uuid && !stored.domain_uuid.empty() && stored.domain_uuid != request.domain_uuid;
  const bool was_used_by_other =
      has_uuid && record.ownership.epoch > 0 && record.ownership.owner_uuid != request.domain_uuid;
  // The XML of two domains must not share an ID. This one is the same for a repeated command.
  if (configured.creation_id == stored.creation_id && (has_other_domain || was_used_by_other)) {
    record.settings.creation_id = compute_machine_checksum(request.domain_uuid);
  }
  if (record.settings.creation_id == 0) record.settings.creation_id = draw_creation_id();
  DesktopInfo info = CO_TRY(co_await get_info());
  info.settings = record.settings;
  // The present domain keeps the record until it is gone, or until the new one starts.
  if (has_other_domain && (request.defined_domain_uuid == stored.domain_uuid ||
                           is_guest_running() || record.ownership.is_saved())) {
    if (!has_settings_of_domain(*record_, configured)) co_return info;
    record = *record_;
    record.settings.creation_id = info.settings.creation_id;
  }
  if (record.settings != stored) CO_TRY(co_await disk_.update_record(std::move(record)));
  co_return info;
}

}  // namespace bootcache
