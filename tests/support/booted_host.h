#pragma once

#include "common/async/async.h"
#include "support/simulated_cluster.h"
#include "support/test_helpers.h"

namespace bootcache {

// A simulated cluster of one host, whose desktop "a" has booted the image "image".
struct BootedHost {
  BootedHost() {
    cluster.start_daemons();
    require_value(finish_task(
        host.control.create_desktops({.ids = {"a"}, .settings = {.image = {.name = "image"}}})));
    require_value(open_disk());
  }

  template <typename T>
  Result<T> finish_task(Task<Result<T>> task) {
    TaskScope scope;
    const Future<Result<T>> result = start_task(cluster.loop, scope, std::move(task));
    if (!cluster.clock.wait_until([&] { return result.is_ready(); }, 10s))
      return make_error(ErrorCode::kTimeout, "the task did not finish in 10 s");
    return result.get_value();
  }

  Result<std::uint64_t> open_disk() {
    SimulatedClient client(host.hypervisor, "a");
    return finish_task(client.open_disk());
  }

  SimulatedCluster cluster{/*seed=*/1};
  ImageVersion version = cluster.repository.publish_image("image", make_random_bytes(kKiB, 1));
  SimulatedHost& host = cluster.add_host();
};

}  // namespace bootcache
