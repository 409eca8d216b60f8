#include "cluster/known_directories.h"

#include "cluster/rpc/json_method.h"
#include "common/async/async.h"

namespace bootcache {
namespace {

constexpr const char* kExchangeDirectoriesMethod = "exchange_directory_ids";
constexpr const char* kKnownDirectoriesName = "known-directories-v1.json";
constexpr Duration kExchangeTimeout = 1s;
constexpr std::size_t kMaxKnownAgentCount = 5000;

}  // namespace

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
