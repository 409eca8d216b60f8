#pragma once

#include "agent/control_messages.h"
#include "cli/option_value.h"

namespace bootcache {

inline constexpr auto& kProtocolValue = kEnumValue<FrontendProtocol, kProtocolNames>;

}  // namespace bootcache
