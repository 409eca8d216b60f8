#include "agent/control/control_client.h"

#include "agent/control/control_json.h"
#include "agent/control/image_file_messages.h"
#include "cluster/rpc/json_method.h"

namespace bootcache {
namespace {

// Local methods wait for the disk, and for the requests of a client that has just exited.
constexpr Duration kLocalTimeout = 120s;
// The start checks sync files, and run the hook.
constexpr Duration kStartCheckTimeout = 30s;

}  // namespace

// A desktop ID cannot start with an underscore.
LocalAddress get_control_address(const std::string& run_directory) {
  return {run_directory + "/_control"};
}

template <typename Response, typename Request>
Task<Result<Response>> ControlClient::call_agent(std::string method, Request request) {
  const bool is_local = std::holds_alternative<LocalAddress>(endpoint_);
  const Duration remote_timeout =
      method == kRunStartChecksMethod ? kStartCheckTimeout : MethodCall{}.timeout;
  Result<Response> response = co_await call_json_method<Response>(
      loop_, network_, endpoint_, std::move(method), std::move(request),
      is_local ? kLocalTimeout : remote_timeout);
  if (is_local && !response && response.error().code == ErrorCode::kUnavailable) {
    response.error().message += "; check that an agent is running with this --run-directory";
  }
  co_return response;
}

Task<Result<std::vector<DesktopInfo>>> ControlClient::create_desktops(
    CreateDesktopsRequest request) {
  return call_agent<std::vector<DesktopInfo>>(kCreateDesktopsMethod, std::move(request));
}

Task<Status> ControlClient::reset_desktops(ResetDesktopsRequest request) {
  return call_agent<void>(kResetDesktopsMethod, std::move(request));
}

Task<Status> ControlClient::delete_desktops(std::vector<std::string> ids, bool is_forced) {
  return call_agent<void>(kDeleteDesktopsMethod, DeleteDesktopsRequest{std::move(ids), is_forced});
}

Task<Result<DesktopInfo>> ControlClient::configure_domain(ConfigureDomainRequest request) {
  return call_agent<DesktopInfo>(kConfigureDomainMethod, std::move(request));
}

Task<Result<DesktopInfo>> ControlClient::report_guest_event(GuestEvent event) {
  return call_agent<DesktopInfo>(kReportGuestEventMethod, std::move(event));
}

Task<Result<std::vector<DesktopInfo>>> ControlClient::find_saved_guests(GuestEvent event) {
  return call_agent<std::vector<DesktopInfo>>(kFindSavedGuestsMethod, std::move(event));
}

Task<Result<std::vector<DesktopInfo>>> ControlClient::list_desktops(std::vector<std::string> ids) {
  return select_desktops({std::move(ids)});
}

Task<Result<std::vector<DesktopInfo>>> ControlClient::select_desktops(DesktopSelection selection) {
  return call_agent<std::vector<DesktopInfo>>(kListDesktopsMethod, std::move(selection));
}

Task<Result<std::vector<BootRecord>>> ControlClient::list_boots(BootFilter filter) {
  return call_agent<std::vector<BootRecord>>(kListBootsMethod, std::move(filter));
}

Task<Result<std::vector<StartCheck>>> ControlClient::run_start_checks(StartCheckRequest request) {
  return call_agent<std::vector<StartCheck>>(kRunStartChecksMethod, std::move(request));
}

Task<Result<ImageFileInfo>> ControlClient::find_image_file(ImageFileRequest request) {
  return call_agent<ImageFileInfo>(kFindImageFileMethod, std::move(request));
}

Task<Result<AgentLocations>> ControlClient::get_locations() {
  return call_agent<AgentLocations>(kGetLocationsMethod, Json::object());
}

Task<Result<std::optional<std::uint64_t>>> ControlClient::read_sector_size(ImageReference image) {
  const std::uint64_t sector_size =
      CO_TRY(co_await call_agent<std::uint64_t>(kReadSectorSizeMethod, image.to_string()));
  co_return sector_size == 0 ? std::nullopt : std::optional(sector_size);
}

}  // namespace bootcache
