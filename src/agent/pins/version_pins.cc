#include "agent/pins/version_pins.h"

#include "common/async/async.h"
#include "common/text.h"

namespace bootcache {
namespace {

constexpr Duration kPinRefreshTimeout = 2s;

constexpr const char* kDirectoryName = "pins-v1";

// The name has all that a removal needs, so a damaged file still protects its version.
std::string format_file_prefix(const ImageVersion& version) {
  return fmt::format("{}+{}+", version.to_string(), version.digest.to_hex());
}

}  // namespace

VersionPins::VersionPins(EventLoop& loop, const LocalStorage& storage, CatalogReader& catalog,
                         AgentIdentity& identity, std::string host_name)
    : loop_(loop),
      storage_(storage.get_subdirectory(kDirectoryName)),
      catalog_(catalog),
      identity_(identity),
      host_name_(std::move(host_name)) {}

std::string VersionPins::Pin::to_string() const {
  if (holder.empty()) return fmt::format("a process that opened the file of {}", image.to_string());
  return fmt::format("the clone or link '{}' of {}", holder, image.to_string());
}

Result<VersionPins::PinsByFileName> VersionPins::read_pin_files(const LocalStorage& storage) {
  PinsByFileName pins;
  const auto names = storage.file_system.list_directory(storage.directory);
  if (!names && names.error().code == ErrorCode::kNotFound) return pins;
  if (!names) return Failure(names.error());
  // An earlier process may have stopped before its sync.
  TRY(storage.file_system.sync_directory(storage.directory));
  for (const std::string& name : *names) {
    std::string_view remainder = name;
    const Result<ImageReference> image = parse_image_reference(take_token(remainder, '+'));
    const std::string digest(take_token(remainder, '+'));
    if (!image || !parse_fingerprint(remainder)) continue;
    const Bytes holder = storage.file_system.read_file(storage.get_path(name)).value_or(Bytes());
    pins[name] = {*image, digest, std::string(to_text(holder))};
  }
  return pins;
}

Task<Result<AsyncMutex::Lock>> VersionPins::lock_loaded_pins() {
  AsyncMutex::Lock lock = co_await mutex_.acquire_lock();
  if (!is_loaded_) {
    pins_ = CO_TRY(
        co_await run_blocking(loop_, storage_.executor, std::bind_front(read_pin_files, storage_)));
    is_loaded_ = true;
  }
  co_return lock;
}

Task<Status> VersionPins::load_pins() {
  CO_TRY(co_await lock_loaded_pins());
  co_return {};
}

Status VersionPins::check_version_is_available(const ImageVersion& version) const {
  const Catalog& catalog = catalog_.get_catalog();
  const ImageVersion latest = TRY(catalog.get_version(version.get_reference()));
  if (latest.digest != version.digest) {
    return make_error(ErrorCode::kNotFound, "{} has digest {}, not {}", version.to_string(),
                      latest.digest.to_hex(), version.digest.to_hex());
  }
  if (has_pin_of(version) && !latest.removal.confirmations.contains(host_name_)) return {};
  // A removal consults only registered agents.
  TRY(find_daemon_address(catalog, host_name_, DaemonRole::kAgent));
  TRY(catalog.resolve_version_for_host(version.get_reference(), host_name_));
  return {};
}

bool VersionPins::has_pin_of(const ImageVersion& version) const {
  const std::string prefix = format_file_prefix(version);
  const auto entry = pins_.lower_bound(prefix);
  return entry != pins_.end() && entry->first.starts_with(prefix);
}

Task<Status> VersionPins::pin_version(ImageVersion version, std::string holder) {
  // The prefix keeps an empty holder from getting the fingerprint of zeroes.
  const std::string name =
      format_file_prefix(version) + compute_fingerprint(to_bytes("holder " + holder)).to_hex();
  if (pins_.contains(name)) co_return check_version_is_available(version);
  if (!has_pin_of(version)) {
    // A replaced data directory lacks the catalog that this host has confirmed. An agent that can
    // vote has that catalog, so it need not wait through an outage.
    const Status status = co_await supervise_task(
        loop_, catalog_.refresh_catalog(), kPinRefreshTimeout, kPinRefreshTimeout, [&]() -> Status {
          return catalog_.can_vote() ? make_error(ErrorCode::kTimeout, "no catalog") : Status();
        });
    if (!status && !catalog_.can_vote()) {
      co_return make_error(ErrorCode::kIoError, "cannot read the catalog to pin {}: {}",
                           version.to_string(), status.error().message);
    }
    CO_TRY(co_await identity_.check_owns_name());
  }
  const AsyncMutex::Lock lock = CO_TRY(co_await lock_loaded_pins());
  CO_TRY(check_version_is_available(version));
  if (pins_.contains(name)) co_return {};
  CO_TRY(co_await change_files([storage = storage_, name, holder]() -> Status {
    TRY(storage.file_system.create_directories(storage.directory, 0700));
    return storage.file_system.replace_file(storage.get_path(name), to_bytes(holder));
  }));
  pins_[name] = {version.get_reference(), version.digest.to_hex(), std::move(holder)};
  co_return {};
}

Task<Status> VersionPins::change_files(Function<Status()> change) {
  is_loaded_ = false;
  Status status = co_await run_blocking(loop_, storage_.executor, std::move(change));
  is_loaded_ = status.has_value();
  co_return status;
}

Task<Result<std::vector<std::string>>> VersionPins::describe_pins(VersionUsersQuery query) {
  const AsyncMutex::Lock lock = CO_TRY(co_await lock_loaded_pins());
  std::vector<std::string> descriptions;
  for (const auto& [name, pin] : pins_) {
    if (query.image.empty() || pin.image == ImageReference{query.image, query.version} ||
        pin.digest == query.digest)
      descriptions.push_back(pin.to_string());
  }
  co_return descriptions;
}

Task<Result<std::vector<std::string>>> VersionPins::release_pins(ReleasePinsRequest request) {
  const AsyncMutex::Lock lock = CO_TRY(co_await lock_loaded_pins());
  std::vector<std::string> names;
  std::vector<std::string> descriptions;
  for (const auto& [name, pin] : pins_) {
    if (pin.image != request.image || (request.holder && pin.holder != request.holder)) continue;
    names.push_back(name);
    descriptions.push_back(pin.to_string());
  }
  if (names.empty()) co_return descriptions;
  // A concurrent pin_version must not take these for durable.
  for (const std::string& name : names) pins_.erase(name);
  CO_TRY(co_await change_files([storage = storage_, names]() -> Status {
    for (const std::string& name : names)
      TRY(storage.file_system.remove_file(storage.get_path(name)));
    return storage.file_system.sync_directory(storage.directory);
  }));
  co_return descriptions;
}

}  // namespace bootcache
