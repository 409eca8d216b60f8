#include "cli/framework/command_context.h"

#include "cluster/transport/cluster_key.h"

namespace bootcache {

std::string get_storage_directory(const std::string& data_directory, DaemonRole role) {
  return data_directory + "/" + to_string(role);
}

CommandContext::CommandContext(CommonOptions options)
    : options_(std::move(options)),
      random_(std::random_device()()),
      workers_("worker", std::min<std::size_t>(get_core_count(), 4)) {}

CommandContext::~CommandContext() { workers_.stop_threads(); }

Result<Array*> CommandContext::get_array() {
  if (!array_) array_ = TRY(open_array(loop_, options_.repository));
  return array_.get();
}

Task<Result<CatalogReader*>> CommandContext::get_catalog_reader(Duration timeout) {
  if (!catalog_reader_) {
    Array* array = CO_TRY(get_array());
    auto reader = CO_TRY(co_await apply_array_timeout(
        open_catalog_reader(get_runtime(), *array, std::nullopt), timeout));
    if (!catalog_reader_) catalog_reader_ = std::move(reader);
  }
  co_return catalog_reader_.get();
}

Result<Network*> CommandContext::get_network() {
  TRY(load_key_file(options_.key_file));
  return &get_local_network();
}

Network& CommandContext::get_local_network() {
  if (!network_) network_ = make_tls_network(loop_, workers_, options_.key_file);
  return *network_;
}

}  // namespace bootcache
