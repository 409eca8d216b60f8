#include "cluster/agent_identity.h"

#include <algorithm>

#include "cluster/rpc/json_method.h"
#include "common/async/async.h"
#include "common/log.h"
#include "common/text.h"

namespace bootcache {
namespace {

constexpr const char* kIdentifyAgentMethod = "identify_agent";
constexpr const char* kGetInstanceMethod = "get_instance";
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

void add_identify_method(MethodTable& methods, EventLoop& loop, Network& network,
                         const CatalogReader& catalog) {
  methods[kIdentifyAgentMethod] = make_json_method<AgentInstance>(
      std::bind_front(identify_agent, std::ref(loop), std::ref(network), std::cref(catalog)));
}

AgentIdentity::AgentIdentity(const DaemonEnvironment& environment, const CatalogReader& catalog,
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
  methods[kGetDirectoryIdMethod] =
      make_json_method([this](const Json& /*argument*/) { return load_directory_id(); });
}

void AgentIdentity::start_checks() {
  // A disk that is mounted later must not lend its ID to the desktops that were loaded without it.
  tasks_.spawn_task(load_directory_id(), [](const auto& /*id*/) {});
  tasks_.spawn_task(run_checks());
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
  }
}

Task<bool> AgentIdentity::ask_peers(std::size_t peer_count) {
  std::vector<DaemonAddress> peers = list_daemons(catalog_.get_catalog());
  std::erase_if(peers, [&](const DaemonAddress& peer) { return peer.name == name_; });
  std::ranges::shuffle(peers, random_);
  peers.resize(std::min(peers.size(), peer_count));
  const auto replies = co_await call_daemons(
      loop_, environment_.network, std::move(peers),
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
