#pragma once

#include "agent/control/control_messages.h"
#include "cli/framework/option_value.h"

namespace bootcache {

inline constexpr auto& kProtocolValue = kEnumValue<FrontendProtocol, kProtocolNames>;

}  // namespace bootcache
