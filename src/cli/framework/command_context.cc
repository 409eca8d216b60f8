#include "cli/framework/command_context.h"

#include "cli/framework/output.h"
#include "cluster/transport/cluster_key.h"
#include "common/json.h"
#include "repository/catalog/catalog_file.h"

namespace bootcache {

std::string get_storage_directory(const std::string& data_directory, DaemonRole role) {
  return data_directory + "/" + to_string(role);
}

std::optional<std::string> find_local_catalog(const std::string& data_directory) {
  std::optional<std::string> newest_directory;
  std::size_t max_length = 0;
  for (const DaemonRole role : {DaemonRole::kAgent, DaemonRole::kNode}) {
    const std::string directory = get_storage_directory(data_directory, role);
    const std::size_t length =
        read_local_copy(get_posix_file_system(), directory).get_bytes().size();
    if (length > max_length) newest_directory = directory;
    max_length = std::max(max_length, length);
  }
  return newest_directory;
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

Task<Status> CommandContext::fall_back_to_local_catalog() {
  const std::optional<std::string> directory = find_local_catalog(options_.data_directory);
  if (!directory) co_return {};
  const Result<CatalogReader*> reader = co_await get_catalog_reader(kRepositoryTimeout);
  if (reader) co_return {};
  local_catalog_array_ = CO_TRY(open_array(loop_, *directory));
  auto copy = co_await open_catalog_reader(get_runtime(), *local_catalog_array_, std::nullopt);
  if (!copy) co_return {};
  catalog_reader_ = copy.take_value();
  co_return make_error(reader.error().code, "{}; the catalog in '{}' is used instead",
                       reader.error().message, *directory);
}

Result<Network*> CommandContext::get_network() {
  TRY(load_key_file(options_.key_file));
  return &get_local_network();
}

Network& CommandContext::get_local_network() {
  if (!network_) network_ = make_tls_network(loop_, workers_, options_.key_file);
  return *network_;
}

void CommandContext::print_result(const Json& json, std::string_view text) const {
  if (options_.use_json) return print_json(json);
  fmt::print("{}", text);
}

}  // namespace bootcache
