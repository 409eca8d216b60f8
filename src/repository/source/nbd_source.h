#pragma once

#include <memory>
#include <string>
#include <vector>

#include "common/units.h"
#include "repository/source/image_source.h"

// Concurrent reads of these sources are in flight together, even on a single connection.

namespace bootcache {

// Every call fails with kUnavailable once the server has been silent for `timeout`.
Result<std::unique_ptr<ImageSource>> connect_nbd_source(const std::string& uri,
                                                        Duration timeout = 60s);

// Runs several instances of `server_command`, an NBD server that supports socket activation and
// exits when its client disconnects.
Result<std::unique_ptr<ImageSource>> start_nbd_source(std::vector<std::string> server_command,
                                                      const std::string& source_name);

}  // namespace bootcache
