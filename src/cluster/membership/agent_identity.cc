#include "cluster/membership/agent_identity.h"

#include <algorithm>

#include "cluster/membership/lost_host_reports.h"
#include "cluster/rpc/json_method.h"
#include "common/async/async.h"
#include "common/log.h"
#include "common/text.h"

namespace bootcache {
namespace {

constexpr const char* kIdentifyAgentMethod = "identify_agent";
constexpr const char* kGetInstanceMethod = "get_instance";
constexpr const char* kGetDirectoryMethod = "get_data_directory";
constexpr std::string_view kDirectoryIdHeader = "bootcache-directory-id 1\n";
constexpr Duration kInstanceCallTimeout = 1s;
constexpr Duration kIdentifyCallTimeout = 1500ms;
constexpr Duration kConfirmedCheckInterval = 60s;
constexpr Duration kUnconfirmedCheckInterval = 5s;
constexpr Duration kDuplicateExpiry = 30s;
constexpr std::size_t kUnconfirmedPeerCount = 4;

struct AgentInstance {
  std::string name;
  std::uint64_t instance_id = 0;
  bool is_duplicate = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(AgentInstance, name, instance_id, is_duplicate)

struct DataDirectoryReport {
  std::string name;
  std::uint64_t id = 0;
  bool has_other_id = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(DataDirectoryReport, name, id, has_other_id)

Task<Result<AgentInstance>> identify_agent(EventLoop& loop, Network& network,
                                           const CatalogReader& catalog, AgentInstance caller) {
  const NetworkAddress address =
      CO_TRY(find_daemon_address(catalog.get_catalog(), caller.name, DaemonRole::kAgent));
  co_return co_await call_json_method<AgentInstance>(loop, network, address, kGetInstanceMethod,
                                                     caller, kInstanceCallTimeout);
}

Result<std::uint64_t> load_or_store_directory_id(const LocalStorage& storage,
                                                 std::uint64_t new_id) {
  const std::string path = storage.get_path("directory-id");
  const Result<Bytes> bytes = storage.file_system.read_file(path);
  if (!bytes && bytes.error().code != ErrorCode::kNotFound) return Failure(bytes.error());
  if (std::uint64_t id = 0; bytes && to_text(*bytes).starts_with(kDirectoryIdHeader) &&
                            parse_integer(to_text(*bytes).substr(kDirectoryIdHeader.size()), id)) {
    return id;
  }
  TRY(storage.file_system.replace_file(path,
                                       to_bytes(fmt::format("{}{}", kDirectoryIdHeader, new_id))));
  return new_id;
}

}  // namespace

Failure make_replaced_directory_error(ErrorCode code, const std::string& host_name,
                                      const NetworkAddress& agent_address) {
  return make_error(
      code,
      "its agent lacks the data directory that it had before, which delays every removal; mount "
      "that disk and restart the agent or, if it is lost, the host was reinstalled or the right "
      "disk is mounted already, run `bootcache host add {} --agent {} --replace`",
      host_name, agent_address.to_string());
}

Task<Result<std::uint64_t>> fetch_directory_id(EventLoop& loop, Network& network,
                                               const Catalog& catalog, DaemonAddress agent) {
  const DataDirectoryReport report = CO_TRY(co_await call_json_method<DataDirectoryReport>(
      loop, network, agent.address, kGetDirectoryMethod, Json::object()));
  if (report.name != agent.name) {
    co_return make_error(ErrorCode::kUnavailable, "its address is used by the agent of {}",
                         report.name);
  }
  const std::uint64_t expected_id = catalog.get_directory_id(agent.name);
  if (expected_id == 0 ? !report.has_other_id : report.id == expected_id) co_return report.id;
  co_return make_replaced_directory_error(ErrorCode::kFailedPrecondition, agent.name,
                                          agent.address);
}

void add_identify_method(MethodTable& methods, EventLoop& loop, Network& network,
                         const CatalogReader& catalog) {
  methods[kIdentifyAgentMethod] = make_json_method<AgentInstance>(
      std::bind_front(identify_agent, std::ref(loop), std::ref(network), std::cref(catalog)));
}

AgentIdentity::AgentIdentity(const DaemonEnvironment& environment, CatalogReader& catalog,
                             std::string name)
    : environment_(environment),
      loop_(environment.runtime.loop),
      catalog_(catalog),
      name_(std::move(name)),
      random_(environment.runtime.random()) {}

void AgentIdentity::add_methods(MethodTable& methods) {
  add_identify_method(methods, loop_, environment_.network, catalog_);
  methods[kGetInstanceMethod] =
      make_json_method<AgentInstance>([this](const AgentInstance& caller) {
        if (caller.is_duplicate && caller.name == name_ && caller.instance_id != instance_id_)
          duplicate_expiry_time_ = loop_.get_time() + kDuplicateExpiry;
        return make_ready_task<Result<AgentInstance>>(
            AgentInstance{name_, instance_id_, is_duplicate_});
      });
  methods[kGetDirectoryMethod] = [this](const std::string& /*argument*/) {
    return report_directory();
  };
  known_directories_.add_exchange_method(methods);
}

void AgentIdentity::start_checks(const std::string& run_directory, Function<bool()> has_desktops) {
  has_desktops_ = std::move(has_desktops);
  // The copy in the run directory outlasts the data disk, also on a cluster's only host.
  known_directories_.start_storage(
      fmt::format("{}/.{}.", run_directory, catalog_.get_catalog().cluster_id));
  // This also loads the ID now, because a disk that is mounted later must not lend its own.
  tasks_.spawn_task(exchange_directories(kUnconfirmedPeerCount));
  tasks_.spawn_task(run_checks());
  tasks_.spawn_task(
      send_lost_host_reports(environment_.runtime, environment_.network, catalog_, name_));
}

Task<Status> AgentIdentity::check_owns_name() {
  co_await first_check_;
  co_return is_duplicate_ ? check_name_is_unique() : Status();
}

Status AgentIdentity::check_name_is_unique() const {
  if (!is_duplicate_ && loop_.get_time() >= duplicate_expiry_time_) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "another machine also runs an agent named '{}'; give each its own --name, and "
                    "register it with 'bootcache host add'",
                    name_);
}

Task<Result<std::uint64_t>> AgentIdentity::load_directory_id() {
  const AsyncMutex::Lock lock = co_await directory_mutex_.acquire_lock();
  if (directory_id_ == 0) {
    const std::uint64_t id = CO_TRY(co_await run_blocking(
        loop_, environment_.storage.executor,
        std::bind_front(load_or_store_directory_id, environment_.storage, random_() | 1U)));
    directory_id_ = id;
  }
  co_return directory_id_;
}

Task<Result<std::string>> AgentIdentity::report_directory() {
  const std::uint64_t id = CO_TRY(co_await load_directory_id());
  co_await exchange_directories(kUnconfirmedPeerCount);
  const std::set<std::uint64_t> known_ids =
      known_directories_.get_ids(make_directory_key(catalog_.get_catalog(), name_));
  co_return encode_json(DataDirectoryReport{name_, id, known_ids.size() > known_ids.count(id)});
}

Task<> AgentIdentity::exchange_directories(std::size_t peer_count) {
  const Result<std::uint64_t> id = co_await load_directory_id();
  const bool has_answer = co_await exchange_with_peers(peer_count);
  const std::set<std::uint64_t> known_ids =
      known_directories_.get_ids(make_directory_key(catalog_.get_catalog(), name_));
  // An unused mount point must not count against the disk, once that is mounted again.
  const bool is_first_directory = has_answer && known_ids.empty();
  if (!id || known_ids.contains(*id) || (!is_first_directory && !has_desktops_())) co_return;
  known_directories_.merge_ids({{make_directory_key(catalog_.get_catalog(), name_), {*id}}});
  co_await exchange_with_peers(peer_count);
}

Task<bool> AgentIdentity::exchange_with_peers(std::size_t peer_count) {
  std::vector<DaemonAddress> peers = select_peers(peer_count, DaemonRole::kAgent);
  std::ranges::move(select_peers(peer_count, DaemonRole::kNode), std::back_inserter(peers));
  const bool is_only_host = peers.empty();
  // The data directory of this host's node can be on another disk.
  if (const auto address = find_daemon_address(catalog_.get_catalog(), name_, DaemonRole::kNode))
    peers.push_back({name_, DaemonRole::kNode, *address});
  const std::set<std::string> host_names =
      co_await known_directories_.exchange_ids(std::move(peers));
  co_return is_only_host || host_names.size() > host_names.count(name_);
}

std::vector<DaemonAddress> AgentIdentity::select_peers(std::size_t peer_count,
                                                       std::optional<DaemonRole> role) {
  std::vector<DaemonAddress> daemons = list_daemons(catalog_.get_catalog(), role);
  std::erase_if(daemons, [&](const DaemonAddress& daemon) { return daemon.name == name_; });
  std::ranges::shuffle(daemons, random_);
  daemons.resize(std::min(daemons.size(), peer_count));
  return daemons;
}

Task<> AgentIdentity::run_checks() {
  bool is_confirmed = false;
  while (true) {
    const bool was_duplicate = is_duplicate_;
    const bool has_answer = co_await ask_peers(is_confirmed ? 1 : kUnconfirmedPeerCount);
    is_confirmed = has_answer && !is_duplicate_;
    if (is_duplicate_ && !was_duplicate)
      log_error("duplicate_host_name", "error=\"{}\"", check_name_is_unique().error().message);
    if (!first_check_.is_ready()) first_check_.set_value();
    co_await sleep_for(loop_, is_confirmed ? kConfirmedCheckInterval : kUnconfirmedCheckInterval);
    if (directory_id_ != 0) co_await exchange_directories(1);
  }
}

Task<bool> AgentIdentity::ask_peers(std::size_t peer_count) {
  const auto replies = co_await call_daemons(
      loop_, environment_.network, select_peers(peer_count, std::nullopt),
      {.method = kIdentifyAgentMethod,
       .argument = encode_json(AgentInstance{name_, instance_id_, is_duplicate_}),
       .timeout = kIdentifyCallTimeout});
  std::set<std::uint64_t> instance_ids;
  for (const Result<std::string>& reply : replies) {
    const Result<AgentInstance> instance = decode_json_reply<AgentInstance>(reply);
    if (instance && instance->name == name_) instance_ids.insert(instance->instance_id);
  }
  if (!instance_ids.empty()) is_duplicate_ = !instance_ids.contains(instance_id_);
  co_return !instance_ids.empty();
}

}  // namespace bootcache
