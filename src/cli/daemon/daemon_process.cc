#include "cli/daemon/daemon_process.h"

#include <malloc.h>
#include <systemd/sd-daemon.h>

#include <algorithm>
#include <array>

#include "cli/daemon/data_mount.h"
#include "cli/daemon/directory_lock.h"
#include "cli/daemon/http_server.h"
#include "cli/daemon/process_metrics.h"
#include "cli/daemon/termination.h"
#include "cluster/transport/cluster_key.h"
#include "cluster/transport/host_resolver.h"
#include "common/async/thread_pool.h"
#include "common/log_output.h"
#include "common/os/path.h"
#include "common/units.h"

namespace bootcache {
namespace {

constexpr std::size_t kMaxDefaultThreadCount = 16;
// Each desktop can block one thread in a write and one in a flush. Threads start on demand.
constexpr std::size_t kMaxDiskThreadCount = 512;

constexpr Duration kStorageCheckInterval = 5s;
constexpr Duration kMemoryReleaseInterval = 10s;
constexpr std::uint64_t kMemoryBytesPerMallocArena = 8 * kMiB;
constexpr std::uint64_t kMinMallocArenaCount = 8;
constexpr std::uint64_t kDefaultMallocArenasPerCore = 8;

constexpr Duration kSlowCallbackThreshold = 10ms;
#ifdef NDEBUG
constexpr bool kIsDebugBuild = false;
#else
constexpr bool kIsDebugBuild = true;
#endif

constexpr auto kLogLevelNames =
    std::to_array<std::string_view>({"debug", "info", "warning", "error"});

// systemd restarts the daemon if its main loop stops running.
Task<> notify_watchdog(EventLoop& loop) {
  std::uint64_t timeout_microseconds = 0;
  if (::sd_watchdog_enabled(0, &timeout_microseconds) <= 0) co_return;
  while (true) {
    ::sd_notify(0, "WATCHDOG=1");
    co_await sleep_for(loop, std::chrono::microseconds(timeout_microseconds / 4));
  }
}

// glibc keeps the peak size of every thread's arena resident, although most of it is free.
Task<> release_free_memory(EventLoop& loop, BlockingExecutor& executor) {
  while (true) {
    co_await sleep_for(loop, kMemoryReleaseInterval);
    executor.submit_work([] { ::malloc_trim(/*pad=*/0); });
  }
}

class DaemonLifecycle {
 public:
  DaemonLifecycle(CommandContext& context, const DaemonProcessOptions& options,
                  HostResolver& resolver)
      : loop_(context.get_loop()),
        metrics_(context.get_runtime().metrics),
        options_(options),
        resolver_(resolver) {}

  // A termination request does not wait for `startup`, which can be waiting for the array.
  Task<Status> run_until_terminated(Task<Result<std::unique_ptr<Daemon>>> startup,
                                    LocalStorage storage, std::function<Status()> check_storage) {
    if (options_.role == DaemonRole::kAgent)
      tasks_.spawn_task(watch_storage(storage.executor, std::move(check_storage)));
    tasks_.spawn_task(release_free_memory(loop_, storage.executor));
    if (options_.metrics_address) CO_TRY(start_metrics_server(std::move(storage)));
    tasks_.spawn_task(notify_watchdog(loop_));
    tasks_.spawn_task(std::move(startup),
                      [this](auto daemon) { finish_startup(std::move(daemon)); });
    co_await wait_for_termination_request(loop_);
    if (!daemon_) co_return startup_status_;
    log_info("daemon_stopping", "name={}", options_.name);
    ::sd_notify(0, "STOPPING=1");
    CO_TRY(co_await daemon_->stop_serving());
    log_info("daemon_stopped", "name={}", options_.name);
    co_return storage_status_;
  }

 private:
  // The next process locks and serves the directory that has replaced this one's.
  Task<> watch_storage(BlockingExecutor& executor, std::function<Status()> check_storage) {
    while (storage_status_) {
      co_await sleep_for(loop_, kStorageCheckInterval);
      storage_status_ = co_await run_blocking(loop_, executor, check_storage);
    }
    request_termination();
  }

  Status start_metrics_server(LocalStorage storage) {
    Result<Task<>> listener =
        resolver_.listen_on_address(*options_.metrics_address, [this](FileDescriptor socket) {
          return serve_http(loop_, std::move(socket),
                            std::bind_front(&DaemonLifecycle::handle_request, this));
        });
    if (!listener) {
      return make_error(listener.error().code,
                        "{}; give --metrics-listen a free port on an address of this host",
                        listener.error().message);
    }
    tasks_.spawn_task(listener.take_value());
    tasks_.spawn_task(export_process_metrics(loop_, metrics_, std::move(storage)));
    return {};
  }

  HttpResponse handle_request(std::string_view path) {
    if (path == "/metrics") return {.body = metrics_.export_text()};
    if (path == "/health/live") return {.body = "live\n"};
    if (path != "/health/ready") return {404, "expected /metrics, /health/live or /health/ready\n"};
    if (is_termination_requested()) return {503, "stopping\n"};
    if (!daemon_) return {503, "starting\n"};
    if (const Status status = daemon_->get_repository_status(); !status) {
      return {503, fmt::format("degraded: {} cannot read the repository: {}\n", options_.name,
                               status.error().message)};
    }
    if (const auto& addresses = resolver_.get_unbound_addresses(); !addresses.empty())
      return {503, fmt::format("{} cannot listen on {}\n", options_.name, *addresses.begin())};
    return {.body = "ready\n"};
  }

  void finish_startup(Result<std::unique_ptr<Daemon>> daemon) {
    if (!daemon) {
      startup_status_ = Failure(daemon.error());
      request_termination();
      return;
    }
    daemon_ = daemon.take_value();
    is_started_.Set(1);
    ::sd_notify(0, "READY=1");
    log_info("daemon_ready", "role={} name={} release={}", to_string(options_.role), options_.name,
             BOOTCACHE_VERSION);
  }

  AsioEventLoop& loop_;
  Metrics& metrics_;
  // A daemon answers scrapes while it starts, which can hang on a disk or on the repository.
  Gauge& is_started_ =
      metrics_.add_gauge("bootcache_daemon_started", "1 once the daemon has finished starting.");
  const DaemonProcessOptions& options_;
  HostResolver& resolver_;
  Status startup_status_;
  Status storage_status_;
  std::unique_ptr<Daemon> daemon_;
  TaskScope tasks_;
};

}  // namespace

void DaemonProcessOptions::declare_options(Command& command, DaemonRole daemon_role) {
  role = daemon_role;
  command.add_host_name_option(name);
  command.add_data_directory_option();
  thread_count = std::min(get_core_count(), kMaxDefaultThreadCount);
  command.add_option("threads", kCountValue, thread_count, "Threads for cluster connections")
      .default_description = fmt::format("one per core, at most {}", kMaxDefaultThreadCount);
  command.add_option("metrics-listen", kAddressValue, metrics_address,
                     "Serve /metrics, /health/live and /health/ready over HTTP");
  command.add_option("shutdown-timeout", kDurationValue, shutdown_timeout,
                     "Time for requests in progress after SIGTERM");
  command.add_option("log-level", kEnumValue<LogLevel, kLogLevelNames>, log_level,
                     "debug, info, warning or error");
}

void limit_malloc_arenas(std::uint64_t memory_bytes) {
  const std::uint64_t arena_count =
      std::max(memory_bytes / kMemoryBytesPerMallocArena, kMinMallocArenaCount);
  if (arena_count < kDefaultMallocArenasPerCore * get_core_count())
    ::mallopt(M_ARENA_MAX, static_cast<int>(arena_count));
}

Status run_daemon_process(CommandContext& context, const DaemonProcessOptions& options,
                          DaemonFactory start_daemon, EventLoopPool* desktop_loops) {
  set_log_level(options.log_level);
  start_log_thread();
  if (kIsDebugBuild || options.log_level == LogLevel::kDebug)
    context.get_loop().report_slow_callbacks(kSlowCallbackThreshold);
  TRY(install_termination_handlers(options.shutdown_timeout));
  const std::string& key_file = context.get_options().key_file;
  TRY(load_key_file(key_file));
  Array* array = TRY(context.get_array());

  ThreadPool::enable_start_retries();
  EventLoopPool workers("worker", options.thread_count);
  ThreadPool disk_threads("disk", kMaxDiskThreadCount);
  const std::string directory = get_storage_directory(
      TRY(make_absolute_path(context.get_options().data_directory)), options.role);
  // A node stores only what it can fetch again.
  const bool has_desktops = options.role == DaemonRole::kAgent;
  if (has_desktops) TRY(check_mounted(directory));
  TRY(get_posix_file_system().create_directories(directory, 0700));
  const FileDescriptor storage_lock = TRY(lock_directory(directory));
  const auto check_storage = [&] {
    return has_desktops ? check_not_replaced(storage_lock, directory) : Status();
  };
  const auto file_system = make_guarded_file_system(check_storage);
  const LocalStorage storage{*file_system, disk_threads, directory};

  const Runtime runtime = context.get_runtime();
  runtime.metrics
      .add_gauge("bootcache_build_info",
                 "Always 1. The labels identify the daemon and its release.",
                 {{"host", options.name},
                  {"role", to_string(options.role)},
                  {"version", BOOTCACHE_VERSION}})
      .Set(1);
  const auto hook_collector = has_desktops ? export_hook_failures(runtime.metrics) : nullptr;
  const auto resolver = std::make_shared<HostResolver>(context.get_loop(),
                                                       storage.directory + "/host-addresses.json");
  array->set_host_lookup(std::bind_front(&HostResolver::resolve_host, resolver));
  const auto network = make_tls_network(context.get_loop(), workers, key_file, resolver);
  DaemonLifecycle lifecycle(context, options, *resolver);
  Status status =
      context.run_task(lifecycle.run_until_terminated(start_daemon({.runtime = runtime,
                                                                    .network = *network,
                                                                    .array = *array,
                                                                    .storage = storage,
                                                                    .is_alone_in_process = true}),
                                                      storage, check_storage));
  if (desktop_loops != nullptr) desktop_loops->stop_threads();
  workers.stop_threads();
  disk_threads.stop_threads();
  return status;
}

}  // namespace bootcache
