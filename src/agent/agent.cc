#include "agent/agent.h"

#include "agent/control/control_client.h"
#include "agent/control/control_json.h"
#include "agent/desktop/desktop_registry.h"
#include "agent/desktop/saved_guest_search.h"
#include "agent/files/image_files.h"
#include "agent/group_service.h"
#include "agent/pins/version_pins.h"
#include "agent/preload/preloader.h"
#include "agent/version/version_reader.h"
#include "array/array_source.h"
#include "cache/memory_governor.h"
#include "cache/read_through_cache.h"
#include "cluster/catalog/agent_majority.h"
#include "cluster/catalog/catalog_peers.h"
#include "cluster/daemon_methods.h"
#include "cluster/fetch/agent_group.h"
#include "cluster/fetch/main_site_source.h"
#include "cluster/membership/cache_preallocation.h"
#include "cluster/membership/node_reachability.h"
#include "cluster/rpc/json_method.h"
#include "common/async/async.h"
#include "common/log.h"
#include "repository/source/disk_layout.h"

namespace bootcache {
namespace {

constexpr Duration kSectorSizeTimeout = 5s;
constexpr Duration kCatalogCopyTimeout = 1s;

class Agent final : public Daemon {
 public:
  Agent(const DaemonEnvironment& environment, Frontend& frontend, AgentOptions options,
        std::unique_ptr<CatalogReader> catalog)
      : environment_(environment),
        runtime_(environment.runtime),
        options_(std::move(options)),
        catalog_(std::move(catalog)),
        array_source_(make_array_source(runtime_, environment.array, *catalog_)),
        main_site_(runtime_, *main_site_peers_, *catalog_, environment.array, *array_source_,
                   options_.name),
        neighbors_(runtime_, environment.network, *catalog_, options_.name),
        cluster_(make_cluster_source(runtime_, *peers_, *catalog_, environment.array, main_site_,
                                     options_.read_retry_timeout, &neighbors_, {options_.name})),
        catalog_peers_(
            attach_catalog_peers(runtime_, environment.network, *catalog_, options_.name, *peers_)),
        group_(runtime_, environment.network, *catalog_, options_.name, *cluster_),
        host_disk_(
            runtime_, environment.storage,
            limit_disk_capacity({.capacity_bytes = options_.disk_bytes}, options_.memory_bytes),
            group_),
        host_cache_(options_.memory_bytes, runtime_.metrics),
        block_source_(
            make_read_through_cache(runtime_, host_cache_, BlockOrigin::kHostCache, host_disk_)),
        plans_(
            make_plan_store({runtime_, *block_source_, *cluster_, *catalog_}, environment.storage)),
        base_images_(make_base_image_factory({.runtime = runtime_,
                                              .host_cache = host_cache_,
                                              .block_source = *block_source_,
                                              .cluster = *cluster_,
                                              .catalog = *catalog_,
                                              .plans = *plans_,
                                              .host_name = options_.name},
                                             options_.prefetch)),
        desktop_metrics_(runtime_.metrics),
        history_(runtime_.loop, environment.storage),
        desktops_({.options = options_,
                   .storage = get_desktop_storage(environment.storage),
                   .frontend = frontend,
                   .base_images = *base_images_,
                   .metrics = desktop_metrics_,
                   .inline_executors = inline_executors_,
                   .space_policy = space_policy_,
                   .journal_provider = journal_provider_,
                   .writeback_scheduler = writeback_scheduler_,
                   .runtime = runtime_,
                   .main_scope = main_scope_,
                   .catalog = *catalog_,
                   .identity = identity_,
                   .history = history_}),
        preloader_({.runtime = runtime_,
                    .host_name = options_.name,
                    .catalog = *catalog_,
                    .plans = *plans_,
                    .host_cache = host_cache_,
                    .disk = host_disk_,
                    .cluster = *cluster_,
                    .peers = *peers_,
                    .guest_counters = {desktop_metrics_.boot_count, desktop_metrics_.read_count},
                    .list_desktop_images = std::bind_front(&Agent::list_desktop_images, this)},
                   {.is_automatic = options_.use_preloading,
                    .use_profiles = options_.prefetch.use_profiles}),
        files_({.options = options_,
                .runtime = runtime_,
                .executor = environment.storage.executor,
                .frontend = frontend,
                .catalog = *catalog_,
                .pins = pins_,
                .base_images = *base_images_,
                .metrics = desktop_metrics_,
                .history = history_}) {
    add_query_methods(cluster_methods_);
    add_query_methods(control_methods_);
    add_local_methods(control_methods_);
    guard_methods(cluster_methods_);
    guard_methods(control_methods_);
    // A command that was interrupted or has timed out must not discard writes later.
    for (const char* name : {kResetDesktopsMethod, kDeleteDesktopsMethod}) {
      control_methods_[name] = Method::make_cancellable(std::move(control_methods_[name]));
    }
    add_vote_method(cluster_methods_, *catalog_);
    identity_.add_methods(cluster_methods_);
    neighbors_.add_method(cluster_methods_,
                          std::bind_front(&MemoryCache::peek_block, &host_cache_));
    if (!environment.is_alone_in_process) return;
    main_scope_.spawn_task(govern_memory(runtime_, environment.storage.executor, host_cache_));
    main_scope_.spawn_task(preallocate_cache_memory(
        *catalog_, {options_.name, DaemonRole::kAgent, options_.memory_bytes}));
  }

  Task<Status> start_serving(NetworkAddress address) {
    // Whatever can fail precedes the first desktop, whose tasks run on other threads.
    CO_TRY(start_servers(address));
    identity_.start_checks(options_.run_directory,
                           [this] { return desktops_.has_desktops() || pins_.has_pins(); });
    catalog_peers_->poll_all_peers();  // This agent may have missed an announcement.
    co_await history_.load_boots();
    std::ignore = co_await pins_.load_pins();  // Each use repeats a failed load.
    CO_TRY(co_await desktops_.load_desktops());
    CO_TRY(co_await files_.start_serving());
    preloader_.start_loading();
    startup_.set_value();
    co_return {};
  }

  [[nodiscard]] Status get_repository_status() const override {
    return catalog_->get_repository_status();
  }

  Task<Status> stop_serving() override {
    // The servers stay, because destroying them would cancel methods that have work on other
    // threads.
    is_stopping_ = true;
    preloader_.stop_loading();
    co_await files_.stop_serving();
    const Status status = co_await desktops_.stop_serving();
    if (!status) log_error("overlay_flush_failed", "error=\"{}\"", status.error().message);
    co_await base_images_->save_plans();
    co_await history_.wait_until_saved();
    if (status) co_return {};
    co_return make_error(ErrorCode::kIoError, "writes may be lost; check the local disk: {}",
                         status.error().message);
  }

 private:
  void add_query_methods(MethodTable& methods) {
    add_status_method(methods, runtime_, environment_.network, *catalog_, options_.name,
                      DaemonRole::kAgent);
    add_catalog_method(methods, runtime_.loop, *catalog_);
    add_reachability_method(methods, runtime_.loop, environment_.network, *peers_, *catalog_,
                            options_.name);
    methods[kListDesktopsMethod] = make_method(&DesktopRegistry::list_desktops);
    methods[kListBootsMethod] = make_method(&DesktopRegistry::list_boots);
    methods[kListVersionUsersMethod] =
        make_json_method<VersionUsersQuery>(std::bind_front(&Agent::list_version_users, this));
    methods[kReleasePinsMethod] =
        make_json_method<ReleasePinsRequest>(std::bind_front(&VersionPins::release_pins, &pins_));
    if (options_.run_start_checks) {
      methods[kRunStartChecksMethod] =
          make_json_method<StartCheckRequest>(std::bind_front(&Agent::run_start_checks, this));
    }
    add_boot_set_method(methods, std::bind_front(&Agent::report_boot_sets, this));
  }

  // The cluster key gives no right to these.
  void add_local_methods(MethodTable& methods) {
    files_.add_method(methods);
    methods[kCreateDesktopsMethod] = make_method(&DesktopRegistry::create_desktops);
    methods[kResetDesktopsMethod] = make_method(&DesktopRegistry::reset_desktops);
    methods[kDeleteDesktopsMethod] = make_method(&DesktopRegistry::delete_desktops);
    methods[kConfigureDomainMethod] = make_method(&DesktopRegistry::configure_domain);
    methods[kReportGuestEventMethod] = make_method(&DesktopRegistry::handle_guest_event);
    methods[kFindSavedGuestsMethod] = make_json_method<GuestEvent>([this](GuestEvent event) {
      return search_saved_guests(runtime_.loop, environment_.network, catalog_->get_catalog(),
                                 options_.name, std::move(event));
    });
    methods[kGetLocationsMethod] = make_json_method([this](const Json& /*argument*/) {
      return make_ready_task<Result<AgentLocations>>(
          AgentLocations{environment_.storage.directory, options_.repository});
    });
    methods[kReadSectorSizeMethod] = make_json_method<std::string>([this](std::string image) {
      return apply_timeout(runtime_.loop, read_sector_size(std::move(image)), kSectorSizeTimeout,
                           make_error(ErrorCode::kTimeout, "the repository did not answer"));
    });
  }

  Task<Result<VersionUsers>> list_version_users(VersionUsersQuery query) {
    VersionUsers users = CO_TRY(co_await desktops_.list_version_users(query));
    if (co_await files_.has_open_file(query)) users.ids.emplace_back("an open file");
    const std::vector<std::string> pins = CO_TRY(co_await pins_.describe_pins(query));
    std::ranges::copy(pins, std::back_inserter(query.lists_pins ? users.pins : users.ids));
    users.is_durable = co_await catalog_->wait_for_local_copy(kCatalogCopyTimeout);
    co_return users;
  }

  // Returns 0 if the version that a boot of `image` gets has no GUID partition table.
  Task<Result<std::uint64_t>> read_sector_size(std::string image) {
    const ImageReference reference = CO_TRY(parse_image_reference(image));
    if (!catalog_->get_catalog().resolve_version(reference)) catalog_->discard_lease();
    CO_TRY(co_await catalog_->refresh_for_boot());
    const ImageVersion version = CO_TRY(catalog_->get_catalog().resolve_version(reference));
    VersionReader reader({host_cache_, *block_source_}, version.digest, {version.size_bytes});
    const auto header = CO_TRY(co_await reader.fetch_data_block(0, {.waiter_count = 1}));
    co_return header ? detect_sector_size(to_text(header->block.get_bytes())).value_or(0) : 0;
  }

  template <typename Reply, typename Argument>
  Method make_method(Task<Reply> (DesktopRegistry::*function)(Argument)) {
    return make_json_method<Argument>(
        [this, function](Argument argument) { return (desktops_.*function)(std::move(argument)); });
  }

  // Makes every method wait for the stored desktops, and fail once the agent is stopping.
  void guard_methods(MethodTable& methods) {
    for (auto& [name, method] : methods) {
      method = [this, inner_method = std::move(method)](std::string argument) mutable {
        return run_guarded_method(inner_method, std::move(argument));
      };
    }
  }

  Task<Result<std::string>> run_guarded_method(Method& method, std::string argument) {
    co_await startup_;
    if (is_stopping_) co_return make_error(ErrorCode::kUnavailable, "the agent is stopping");
    co_return co_await method(std::move(argument));
  }

  Task<Result<std::vector<StartCheck>>> run_start_checks(StartCheckRequest request) {
    const std::vector<DesktopInfo> desktops = CO_TRY(co_await desktops_.list_desktops({}));
    std::vector<StartCheck> checks =
        co_await run_blocking(runtime_.loop, environment_.storage.executor,
                              std::bind_front(options_.run_start_checks, request, desktops));
    if (const Status status = identity_.check_name_is_unique(); !status)
      checks.push_back({.name = "name", .detail = status.error().message});
    if (const Status status = files_.check_mount(); options_.mount && !status)
      checks.push_back({.name = "mount", .detail = status.error().message});
    co_return checks;
  }

  Task<DesktopImages> list_desktop_images() {
    const auto desktops = co_await desktops_.list_desktops({});
    DesktopImages images{.configured = pins_.list_versions(),
                         .running = co_await files_.list_open_versions()};
    if (!desktops) co_return images;
    for (const DesktopInfo& desktop : *desktops) {
      const ImageReference image = desktop.next_image.value_or(desktop.settings.image);
      if (std::ranges::count(images.configured, image) == 0) images.configured.push_back(image);
      if (!desktop.client_pids.empty())
        images.running.push_back({desktop.settings.image.name, desktop.version});
    }
    co_return images;
  }

  Task<Result<BootSetReport>> report_boot_sets(BootSetQuery query) {
    std::vector<BootSetStatus> boot_sets = CO_TRY(co_await preloader_.report_boot_sets(query));
    co_return BootSetReport{std::move(boot_sets), co_await host_disk_.measure_free_bytes()};
  }

  Status start_servers(const NetworkAddress& address) {
    cluster_server_ =
        TRY(start_rpc_server({runtime_.loop, runtime_.random, server_metrics_},
                             environment_.network, address, cluster_methods_, &group_service_));
    control_server_ = TRY(start_rpc_server(runtime_, environment_.network,
                                           get_control_address(options_.run_directory),
                                           control_methods_, nullptr));
    return {};
  }

  DaemonEnvironment environment_;
  Runtime runtime_;
  AgentOptions options_;
  Future<> startup_{runtime_.loop};
  bool is_stopping_ = false;
  std::unique_ptr<CatalogReader> catalog_;
  std::unique_ptr<PeerClient> peers_ = make_peer_client(runtime_, environment_.network);
  std::unique_ptr<ArraySource> array_source_;
  std::unique_ptr<PeerClient> main_site_peers_ = make_peer_client(runtime_, environment_.network);
  MainSiteSource main_site_;
  NeighborLookup neighbors_;
  std::unique_ptr<ClusterSource> cluster_;
  std::unique_ptr<CatalogPeers> catalog_peers_;
  AgentIdentity identity_{environment_, *catalog_, options_.name};
  VersionPins pins_{runtime_.loop, environment_.storage, *catalog_, identity_, options_.name};
  AgentGroup group_;
  HostDisk host_disk_;
  MemoryCache host_cache_;
  std::unique_ptr<BlockSource> block_source_;
  std::unique_ptr<PlanStore> plans_;
  std::unique_ptr<BaseImageFactory> base_images_;
  DesktopMetrics desktop_metrics_;
  InlineExecutors inline_executors_{environment_.storage.executor};
  SpacePolicy space_policy_{
      environment_.storage.file_system, environment_.storage.directory,
      [this](std::uint64_t byte_count) { return host_disk_.release_space(byte_count); }};
  JournalProvider journal_provider_{get_desktop_storage(environment_.storage), runtime_.random(),
                                    options_.journal_bytes};
  WritebackScheduler writeback_scheduler_;
  BootHistory history_;
  TaskScope main_scope_;
  DesktopRegistry desktops_;
  Preloader preloader_;
  ImageFiles files_;
  GroupService group_service_{runtime_.loop, host_cache_, *block_source_};
  Metrics server_metrics_;  // Not exported, because they are named for nodes.
  MethodTable cluster_methods_;
  MethodTable control_methods_;
  std::unique_ptr<RpcServer> cluster_server_;
  std::unique_ptr<RpcServer> control_server_;
};

}  // namespace

Task<Result<std::unique_ptr<Daemon>>> start_agent(DaemonEnvironment environment, Frontend& frontend,
                                                  AgentOptions options) {
  auto catalog = CO_TRY(co_await open_catalog_reader(environment.runtime, environment.array,
                                                     environment.storage, ArrayReaders::kAgents));
  const NetworkAddress address = CO_TRY(co_await find_listen_address(
      environment.runtime.loop, *catalog, options.name, DaemonRole::kAgent));
  auto agent = std::make_unique<Agent>(environment, frontend, options, std::move(catalog));
  CO_TRY(co_await agent->start_serving(address));
  log_info("agent_started", "name={} address={} memory_bytes={}", options.name, address.to_string(),
           options.memory_bytes);
  co_return agent;
}

}  // namespace bootcache
