#pragma once

#include <map>
#include <string>
#include <vector>

#include "agent/control/control_messages.h"
#include "cluster/membership/agent_identity.h"

namespace bootcache {

// The versions that this host keeps for overlays outside of bootcache. Each pin is a file in the
// agent's data directory, and counts as a use in every removal. It runs on the main loop.
class VersionPins {
 public:
  VersionPins(EventLoop& loop, const LocalStorage& storage, CatalogReader& catalog,
              AgentIdentity& identity, std::string host_name);

  // Does nothing once it has succeeded. The other methods call it.
  Task<Status> load_pins();

  [[nodiscard]] bool has_pins() const { return !pins_.empty(); }
  [[nodiscard]] std::vector<ImageReference> list_versions() const {
    std::vector<ImageReference> versions;
    for (const auto& [name, pin] : pins_) {
      if (std::ranges::count(versions, pin.image) == 0) versions.push_back(pin.image);
    }
    return versions;
  }

  // Returns once the pin is durable, and without suspension if it exists. `holder` is the path of
  // an overlay, or empty for an open of the version's file. Returns kNotFound if the version is
  // being removed, unless this host has prevented that with another pin.
  Task<Status> pin_version(ImageVersion version, std::string holder);

  // Both return the descriptions of the matching pins. Precondition of the first: the catalog has
  // the position of `query`. The version then gets no first pin on this host afterwards.
  Task<Result<std::vector<std::string>>> describe_pins(VersionUsersQuery query);
  Task<Result<std::vector<std::string>>> release_pins(ReleasePinsRequest request);

 private:
  struct Pin {
    ImageReference image;
    std::string digest;
    std::string holder;

    [[nodiscard]] std::string to_string() const;
  };
  using PinsByFileName = std::map<std::string, Pin>;

  static Result<PinsByFileName> read_pin_files(const LocalStorage& storage);
  Task<Result<AsyncMutex::Lock>> lock_loaded_pins();
  // Requires the lock. After a failure, the next call loads the pins again.
  Task<Status> change_files(Function<Status()> change);
  [[nodiscard]] bool has_pin_of(const ImageVersion& version) const;
  [[nodiscard]] Status check_version_is_available(const ImageVersion& version) const;

  EventLoop& loop_;
  LocalStorage storage_;
  CatalogReader& catalog_;
  AgentIdentity& identity_;
  std::string host_name_;
  AsyncMutex mutex_{loop_};  // Is held from the check of a pin until it is in `pins_`.
  PinsByFileName pins_;
  bool is_loaded_ = false;  // `pins_` equals the files, and those are durable.
};

}  // namespace bootcache
