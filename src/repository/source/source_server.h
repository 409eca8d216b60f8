#pragma once

#include <memory>
#include <string>
#include <vector>

#include "common/async/asio_event_loop.h"
#include "common/async/thread_pool.h"
#include "frontend/buffer_budget.h"
#include "repository/source/source_file.h"

namespace bootcache {

// Serves the files of a container to QEMU over NBD, so that a premature end of file is an error.
// QEMU's own file driver completes such a read with zeroes, which are a valid empty table.
class SourceServer {
 public:
  SourceServer();
  ~SourceServer();

  // Returns the name of an abstract Unix socket, on which processes of this user can read `source`,
  // padded with zeroes to whole sectors. `source` outlives the server.
  Result<std::string> add_source(SourceFile& source);

 private:
  class SourceExport;

  AsioEventLoop loop_;
  ThreadPool read_pool_;
  SharedBufferBudget budget_;
  std::vector<std::unique_ptr<SourceExport>> exports_;
};

}  // namespace bootcache
