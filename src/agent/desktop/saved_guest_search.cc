#include "agent/desktop/saved_guest_search.h"

#include "agent/control/control_json.h"
#include "cluster/daemon_methods.h"
#include "cluster/rpc/json_method.h"

namespace bootcache {

Task<Result<std::vector<DesktopInfo>>> search_saved_guests(EventLoop& loop, Network& network,
                                                           const Catalog& catalog,
                                                           std::string own_host, GuestEvent event) {
  std::vector<DaemonAddress> agents = list_daemons(catalog, DaemonRole::kAgent);
  std::erase_if(agents, [&](const DaemonAddress& agent) { return agent.name == own_host; });
  const MethodCall call{.method = kListDesktopsMethod,
                        .argument = encode_json(DesktopSelection{.ids = {event.id}})};
  const auto replies = co_await call_daemons(loop, network, agents, call);
  if (const auto agent = std::ranges::find(agents, event.saved_host, &DaemonAddress::name);
      agent != agents.end()) {
    const Result<std::string>& reply = replies[agent - agents.begin()];
    if (!reply && reply.error().code != ErrorCode::kNotFound) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "the guest of desktop '{}' was saved on host {}, whose agent does not "
                           "answer: {}; start that agent",
                           event.id, event.saved_host, reply.error().message);
    }
  }
  std::vector<DesktopInfo> saved_desktops;
  for (const Result<std::string>& reply : replies) {
    for (const DesktopInfo& desktop :
         decode_json_reply<std::vector<DesktopInfo>>(reply).value_or(std::vector<DesktopInfo>())) {
      if (desktop.owner_uuid == event.domain_uuid && !desktop.is_save_removed &&
          (desktop.guest_state == GuestState::kSaved ||
           desktop.guest_state == GuestState::kManagedSaved)) {
        saved_desktops.push_back(desktop);
      }
    }
  }
  co_return saved_desktops;
}

}  // namespace bootcache
