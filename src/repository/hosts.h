#pragma once

#include <string>

#include "repository/repository_writer.h"

namespace bootcache {

enum class AddressChange { kRefuse, kAllow };

// Registers `host`, or adds its addresses to the registered host of that name. It never removes an
// address or changes is_drained. Without `site`, a registered host keeps its site, and a new one
// gets kMainSite. Idempotent.
Status add_host(RepositoryWriter& writer, const Host& host,
                AddressChange address_change = AddressChange::kRefuse,
                const std::optional<std::string>& site = std::nullopt);

// Records `directory_id` for the agent of host `name`, unless it has one. 0 accepts another.
Status record_agent_directory(RepositoryWriter& writer, const std::string& name,
                              std::uint64_t directory_id);

// Idempotent.
Status set_host_drained(RepositoryWriter& writer, const std::string& name, bool is_drained);

}  // namespace bootcache
