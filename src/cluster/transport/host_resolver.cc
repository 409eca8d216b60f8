#include "cluster/transport/host_resolver.h"

#include <future>

#include "common/async/async.h"
#include "common/json.h"
#include "common/log.h"
#include "common/os/file_system.h"

namespace bootcache {
namespace {

constexpr std::size_t kMaxLookupThreadCount = 16;
// How long a connection waits for a lookup before it uses the last known addresses.
constexpr Duration kStaleAddressDelay = 50ms;
constexpr Duration kListenRetryInterval = 1s;

struct AddressFile {
  static constexpr int kFormatVersion = 1;

  int format_version = kFormatVersion;
  std::map<std::string, IpAddresses> hosts;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AddressFile, format_version, hosts)

// The file is a cache, so a missing, damaged or newer one counts as empty.
std::map<std::string, IpAddresses> load_addresses(const std::string& path) {
  const Bytes content = get_posix_file_system().read_file(path).value_or(Bytes());
  AddressFile file = decode_json<AddressFile>(to_text(content)).value_or(AddressFile());
  if (file.format_version != AddressFile::kFormatVersion) return {};
  std::erase_if(file.hosts, [](const auto& entry) {
    return entry.second.empty() || !std::ranges::all_of(entry.second, is_ip_address);
  });
  return std::move(file.hosts);
}

// An IPv6 address often appears seconds after the IPv4 address of the same name.
Task<> serve_late_address(EventLoop& loop, NetworkAddress address,
                          HostResolver::ServeFunction& serve_listener) {
  log_warning("listen_address_missing", "address={}", address.to_string());
  while (true) {
    co_await sleep_for(loop, kListenRetryInterval);
    if (Result<FileDescriptor> socket = listen_on_tcp(address))
      co_return co_await serve_listener(socket.take_value());
  }
}

}  // namespace

HostResolver::HostResolver(EventLoop& loop, std::string cache_path)
    : loop_(loop),
      cache_path_(std::move(cache_path)),
      lookup_threads_(loop, "resolver", kMaxLookupThreadCount),
      file_thread_(loop, "resolver-file", 1) {
  if (!cache_path_.empty()) known_addresses_ = load_addresses(cache_path_);
}

Task<Result<IpAddresses>> HostResolver::resolve_host(std::string host) {
  if (is_ip_address(host)) co_return IpAddresses{host};
  const Lookup lookup = start_lookup(host);
  if (!known_addresses_.contains(host)) co_return co_await lookup;
  co_await lookup.wait_until_ready(kStaleAddressDelay);
  co_return known_addresses_.at(host);
}

// Succeeds if any address is bound, and no other process has the port on any of them.
Status HostResolver::open_listeners(const IpAddresses& addresses, std::uint16_t port,
                                    Listeners& listeners) {
  Listeners opened;
  Status status;
  bool is_listening = false;
  for (const std::string& address : addresses) {
    const auto [entry, is_new] = opened.try_emplace(address);
    if (!is_new) continue;
    Result<FileDescriptor> socket = listen_on_tcp({address, port});
    if (socket) {
      entry->second = socket.take_value();
      is_listening = true;
      continue;
    }
    if (socket.error().code == ErrorCode::kAlreadyExists) return Failure(socket.error());
    if (status || socket.error().code == ErrorCode::kUnavailable) status = Failure(socket.error());
  }
  if (!is_listening) return status;
  listeners = std::move(opened);
  return {};
}

Result<Task<>> HostResolver::listen_on_address(const NetworkAddress& address,
                                               ServeFunction serve_listener) {
  Listeners listeners;
  const auto listen_or_retry = [&](const IpAddresses& addresses) -> Result<Task<>> {
    const Status status = open_listeners(addresses, address.port, listeners);
    if (!status && status.error().code != ErrorCode::kUnavailable) return Failure(status.error());
    return run_listeners(address, std::move(listeners), std::move(serve_listener));
  };
  if (is_ip_address(address.host)) return listen_or_retry({address.host});
  // The loop does not run during the wait, so the result passes through a std::future.
  std::packaged_task<Result<IpAddresses>()> work(
      [host = address.host] { return resolve_host_name(host); });
  std::future<Result<IpAddresses>> lookup = work.get_future();
  lookup_tasks_.spawn_task(lookup_threads_.run_work([work = std::move(work)]() mutable {
    work();
    return Status();
  }),
                           [](const Status& /*status*/) {});
  if (lookup.wait_for(kListenLookupTimeout) == std::future_status::ready) {
    if (const Result<IpAddresses> addresses = lookup.get()) {
      record_addresses(address.host, *addresses);
      return listen_or_retry(*addresses);
    }
  }
  log_warning("listen_address_unresolved", "address={}", address.to_string());
  // The last known addresses may be obsolete, so a failure to bind them is not final.
  if (const auto known = known_addresses_.find(address.host); known != known_addresses_.end()) {
    std::ignore = open_listeners(known->second, address.port, listeners);
  }
  return run_listeners(address, std::move(listeners), std::move(serve_listener));
}

HostResolver::Lookup HostResolver::start_lookup(const std::string& host) {
  const auto [entry, is_new] = pending_lookups_.try_emplace(host, loop_);
  const Lookup lookup = entry->second;
  if (!is_new) return lookup;
  lookup_tasks_.spawn_task(lookup_threads_.run_work([host] { return resolve_host_name(host); }),
                           [this, host, lookup](Result<IpAddresses> addresses) {
                             pending_lookups_.erase(host);
                             if (addresses) record_addresses(host, *addresses);
                             lookup.set_value(std::move(addresses));
                           });
  return lookup;
}

Task<> HostResolver::run_listeners(NetworkAddress address, Listeners listeners,
                                   ServeFunction serve_listener) {
  unbound_addresses_.insert(address.to_string());
  while (listeners.empty()) {
    const Result<IpAddresses> addresses = co_await resolve_host(address.host);
    const Status status = addresses ? open_listeners(*addresses, address.port, listeners)
                                    : Failure(addresses.error());
    if (status) {
      log_info("listen_address_resolved", "address={}", address.to_string());
      break;
    }
    log_warning("listen_failed", "address={} error=\"{}\"", address.to_string(),
                status.error().message);
    co_await sleep_for(loop_, kListenRetryInterval);
  }
  unbound_addresses_.erase(address.to_string());
  TaskScope server_scope;
  for (auto& [host, socket] : listeners) {
    server_scope.spawn_task(socket
                                ? serve_listener(std::move(socket))
                                : serve_late_address(loop_, {host, address.port}, serve_listener));
  }
  co_await Future<>(loop_);  // Until cancellation.
}

void HostResolver::record_addresses(const std::string& host, const IpAddresses& addresses) {
  // Round-robin DNS changes only the order.
  const IpAddresses old_addresses = std::exchange(known_addresses_[host], addresses);
  if (cache_path_.empty() || std::ranges::is_permutation(old_addresses, addresses)) return;
  has_unsaved_addresses_ = true;
  if (save_task_.is_empty()) save_task_.spawn_task(save_addresses());
}

Task<> HostResolver::save_addresses() {
  while (std::exchange(has_unsaved_addresses_, false)) {
    const Status status = co_await file_thread_.run_work(
        [path = cache_path_, text = encode_json(AddressFile{.hosts = known_addresses_})] {
          return get_posix_file_system().replace_file(path, to_bytes(text));
        });
    if (!status) log_warning("host_addresses_not_saved", "error=\"{}\"", status.error().message);
  }
}

}  // namespace bootcache
