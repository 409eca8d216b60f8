#include "cluster/membership/known_directories.h"

#include "cluster/peer/peer_client.h"
#include "cluster/rpc/json_method.h"
#include "common/async/async.h"

namespace bootcache {
namespace {

constexpr const char* kExchangeDirectoriesMethod = "exchange_directory_ids";
constexpr const char* kKnownDirectoriesName = "known-directories-v1.json";
constexpr Duration kExchangeTimeout = 1s;
constexpr std::size_t kMaxKnownAgentCount = 5000;
// The ID of a data directory is odd, so only `host add --replace` ends this one.
constexpr std::uint64_t kAmbiguousDirectoryId = 2;

}  // namespace

std::string make_directory_key(const Catalog& catalog, const std::string& host_name) {
  const std::uint64_t checksum = catalog.get_directory_reset_checksum(host_name);
  return checksum == 0 ? host_name : fmt::format("{}@{}", host_name, checksum);
}

Task<> add_seen_directory_ids(EventLoop& loop, Network& network, const Catalog& backup,
                              Catalog& lost) {
  using IdSets = KnownDirectories::IdSets;
  std::map<std::string, std::set<std::uint64_t>> ids_by_host;
  for (const auto& [name, checksum] : lost.directory_reset_checksums) {
    if (lost.get_directory_id(name) == 0 && backup.get_directory_reset_checksum(name) != checksum &&
        (lost.hosts.contains(name) || lost.unconfirmed_hosts.contains(name)))
      ids_by_host.try_emplace(name);
  }
  if (ids_by_host.empty()) co_return;
  const auto replies = co_await call_daemons(
      loop, network, list_daemons(lost),
      {.method = kExchangeDirectoriesMethod, .argument = encode_json(IdSets())});
  for (const Result<std::string>& reply : replies) {
    IdSets id_sets = decode_json_reply<IdSets>(reply).value_or(IdSets());
    for (auto& [name, ids] : ids_by_host) ids.merge(id_sets[make_directory_key(lost, name)]);
  }
  for (const auto& [name, ids] : ids_by_host) {
    if (!ids.empty())
      lost.agent_directory_ids[name] = ids.size() == 1 ? *ids.begin() : kAmbiguousDirectoryId;
  }
}

void KnownDirectories::start_storage(const std::string& copy_path_prefix) {
  std::vector<std::string> paths = {environment_.storage.get_path(kKnownDirectoriesName)};
  if (!copy_path_prefix.empty()) paths.push_back(copy_path_prefix + kKnownDirectoriesName);
  tasks_.spawn_task(maintain_files(std::move(paths)));
}

void KnownDirectories::add_exchange_method(MethodTable& methods) {
  methods[kExchangeDirectoriesMethod] =
      make_json_method<IdSets>(std::bind_front(&KnownDirectories::serve_exchange, this));
}

Task<Result<KnownDirectories::IdSets>> KnownDirectories::serve_exchange(IdSets id_sets) {
  merge_ids(id_sets);
  co_await load_completion_;
  co_return id_sets_;
}

Task<std::set<std::string>> KnownDirectories::exchange_ids(std::vector<DaemonAddress> peers) {
  co_await load_completion_;
  const auto replies = co_await call_daemons(loop_, environment_.network, peers,
                                             {.method = kExchangeDirectoriesMethod,
                                              .argument = encode_json(id_sets_),
                                              .timeout = kExchangeTimeout});
  std::set<std::string> host_names;
  for (std::size_t index = 0; index < replies.size(); ++index) {
    const Result<std::string>& reply = replies[index];
    merge_ids(decode_json_reply<IdSets>(reply).value_or(IdSets()));
    if (reply || !is_outage(reply.error())) host_names.insert(peers[index].name);
  }
  co_return host_names;
}

std::set<std::uint64_t> KnownDirectories::get_ids(const std::string& key) const {
  return id_sets_.contains(key) ? id_sets_.at(key) : std::set<std::uint64_t>();
}

void KnownDirectories::merge_ids(const IdSets& id_sets) {
  for (const auto& [key, ids] : id_sets) {
    if (id_sets_.size() >= kMaxKnownAgentCount && !id_sets_.contains(key)) continue;
    std::set<std::uint64_t>& known_ids = id_sets_[key];
    for (const std::uint64_t id : ids) {
      if (known_ids.size() < 2 && known_ids.insert(id).second) changes_.notify_all();
    }
  }
}

Task<> KnownDirectories::maintain_files(std::vector<std::string> paths) {
  FileSystem& file_system = environment_.storage.file_system;
  BlockingExecutor& executor = environment_.storage.executor;
  const std::vector<Bytes> contents = co_await run_blocking(loop_, executor, [&file_system, paths] {
    std::vector<Bytes> results;
    results.reserve(paths.size());
    for (const std::string& path : paths)
      results.push_back(file_system.read_file(path).value_or(Bytes()));
    return results;
  });
  std::set<IdSets> copies;
  for (const Bytes& bytes : contents)
    copies.insert(decode_json<IdSets>(to_text(bytes)).value_or(IdSets()));
  for (const IdSets& copy : copies) merge_ids(copy);
  load_completion_.set_value();
  IdSets saved = copies.size() == 1 ? *copies.begin() : IdSets();
  while (true) {
    while (saved == id_sets_) co_await changes_.wait_for_notification();
    saved = id_sets_;
    for (const std::string& path : paths) {
      // After an error, the other copy and the other daemons still have the IDs.
      std::ignore =
          co_await run_blocking(loop_, executor, [&file_system, path, text = encode_json(saved)] {
            return file_system.replace_file(path, to_bytes(text));
          });
    }
  }
}

}  // namespace bootcache
