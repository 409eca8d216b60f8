#pragma once

#include <string>
#include <vector>

#include "agent/control/control_messages.h"
#include "cluster/rpc/rpc.h"

namespace bootcache {

struct ImageFileRequest;
struct ImageFileInfo;

// Returns the address of the control socket of the agent that uses `run_directory`.
LocalAddress get_control_address(const std::string& run_directory);

// Calls an agent's control methods. Only list_desktops, list_boots and run_start_checks are also
// served on the agent's registered address.
class ControlClient {
 public:
  ControlClient(EventLoop& loop, Network& network, Endpoint endpoint)
      : loop_(loop), network_(network), endpoint_(std::move(endpoint)) {}

  // The next three attempt every ID, and return one error that names those that failed.

  // Returns the desktops in the order of `request.ids`. An existing desktop is unchanged, except
  // that a nonempty label replaces its label; kAlreadyExists if its image or protocol differs.
  Task<Result<std::vector<DesktopInfo>>> create_desktops(CreateDesktopsRequest request);
  // Both return kFailedPrecondition while a desktop's client lives or its guest is saved, and
  // kNotFound for an unknown ID.
  Task<Status> reset_desktops(ResetDesktopsRequest request);
  Task<Status> delete_desktops(std::vector<std::string> ids, bool is_forced = false);

  // Returns the desktop with the domain's settings, and stores them unless another domain needs it.
  Task<Result<DesktopInfo>> configure_domain(ConfigureDomainRequest request);
  // Returns the desktop after the event, or kFailedPrecondition if the guest must not start.
  Task<Result<DesktopInfo>> report_guest_event(GuestEvent event);
  // Returns the other hosts' desktops `event.id` on which the domain of `event` is saved.
  Task<Result<std::vector<DesktopInfo>>> find_saved_guests(GuestEvent event);

  // Empty `ids` selects all desktops. Returns kNotFound for an unknown ID.
  Task<Result<std::vector<DesktopInfo>>> list_desktops(std::vector<std::string> ids = {});
  Task<Result<std::vector<DesktopInfo>>> select_desktops(DesktopSelection selection);
  // Returns boots in the order of their start times.
  Task<Result<std::vector<BootRecord>>> list_boots(BootFilter filter);
  Task<Result<AgentLocations>> get_locations();
  Task<Result<ImageFileInfo>> find_image_file(ImageFileRequest request);
  // Returns nullopt if `image` has no GUID partition table.
  Task<Result<std::optional<std::uint64_t>>> read_sector_size(ImageReference image);
  Task<Result<std::vector<StartCheck>>> run_start_checks(StartCheckRequest request);

 private:
  template <typename Response, typename Request>
  Task<Result<Response>> call_agent(std::string method, Request request);

  EventLoop& loop_;
  Network& network_;
  Endpoint endpoint_;
};

}  // namespace bootcache
