#pragma once

#include <nlohmann/json_fwd.hpp>

#include "agent/control/control_messages.h"

// The JSON form of the control messages, which is also the output of --json. A missing field keeps
// its default, so releases may add fields.

namespace bootcache {

// NOLINTBEGIN(bugprone-macro-parentheses): Type is a type.
#define BOOTCACHE_DECLARE_JSON(Type)                     \
  void to_json(nlohmann::json& json, const Type& value); \
  void from_json(const nlohmann::json& json, Type& value)
// NOLINTEND(bugprone-macro-parentheses)

BOOTCACHE_DECLARE_JSON(AgentLocations);
BOOTCACHE_DECLARE_JSON(BootFilter);
BOOTCACHE_DECLARE_JSON(BootRecord);
BOOTCACHE_DECLARE_JSON(ConfigureDomainRequest);
BOOTCACHE_DECLARE_JSON(CreateDesktopsRequest);
BOOTCACHE_DECLARE_JSON(DeleteDesktopsRequest);
BOOTCACHE_DECLARE_JSON(DesktopInfo);
BOOTCACHE_DECLARE_JSON(DesktopSelection);
BOOTCACHE_DECLARE_JSON(DesktopSettings);
BOOTCACHE_DECLARE_JSON(GuestEvent);
BOOTCACHE_DECLARE_JSON(ReleasePinsRequest);
BOOTCACHE_DECLARE_JSON(ResetDesktopsRequest);
BOOTCACHE_DECLARE_JSON(StartCheck);
BOOTCACHE_DECLARE_JSON(StartCheckRequest);
BOOTCACHE_DECLARE_JSON(VersionUsers);
BOOTCACHE_DECLARE_JSON(VersionUsersQuery);

#undef BOOTCACHE_DECLARE_JSON

}  // namespace bootcache
