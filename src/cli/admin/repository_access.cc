#include "cli/admin/repository_access.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <filesystem>

#include "cli/admin/file_access.h"
#include "common/json.h"
#include "common/nbd_uri.h"
#include "repository/catalog/object_names.h"
#include "repository/permissions.h"
#include "repository/versions.h"

namespace bootcache {
namespace {

std::string get_data_path(const std::string& repository, const ImageVersion& version) {
  if (!is_content_object(version.data_object)) return version.data_object;
  const auto path = std::filesystem::path(repository) / version.data_object;
  return is_nbd_uri(repository) ? path : std::filesystem::absolute(path);
}

std::string get_version_state(const Catalog& catalog, const ImageVersion& version) {
  if (version.is_retired) return "retired";
  if (catalog.is_current(version)) return "current";
  return version.is_staged ? "staged" : "previous";
}

}  // namespace

Result<std::string> get_repository_directory(const CommandContext& context) {
  const std::string& location = context.get_options().repository;
  if (!is_nbd_uri(location)) return location;
  return make_error(ErrorCode::kInvalidArgument,
                    "repository '{}' is read-only; set --repository to the repository's directory",
                    location);
}

Result<RepositoryWriter> open_repository_writer(const CommandContext& context,
                                                RepositoryOpener open_repository) {
  const std::string directory = TRY(get_repository_directory(context));
  inherit_catalog_permissions(directory);
  Result<RepositoryWriter> writer = open_repository(get_posix_file_system(), directory);
  if (!writer) return Failure(explain_repository_error(writer.error()));
  return writer;
}

Status check_service_access(const CommonOptions& options) {
  const passwd* user =
      options.key_file == CommonOptions().key_file ? ::getpwnam(kServiceAccountName) : nullptr;
  if (user == nullptr || is_nbd_uri(options.repository)) return {};
  const std::string path = options.repository + "/" + kCatalogObject;
  const struct stat catalog = TRY(get_file_status(path));
  const struct stat directory = TRY(get_file_status(options.repository));
  const bool has_mode_bits =
      has_permission(*user, directory, X_OK) && has_permission(*user, catalog, R_OK);
  if (has_mode_bits && !is_read_denied(*user, path)) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "user {} (ID {}) cannot read the repository, which has group ID {}; {}",
                    user->pw_name, user->pw_uid, catalog.st_gid,
                    has_mode_bits ? kServerGroupAdvice
                                  : "run 'bootcache cluster init --group GROUP' with a group of "
                                    "that user that has the same ID on every host");
}

Task<> warn_about_unreadable_source(CommandContext& context, ImageVersion version) {
  const Result<Array*> array = context.get_array();
  if (!array || is_content_object(version.data_object)) co_return;
  const ArrayExtent last_byte{version.data_object, version.size_bytes - 1, 1};
  const Result<Block> block =
      co_await apply_timeout(context.get_loop(), (*array)->read_block(last_byte), 3s,
                             make_error(ErrorCode::kTimeout, "it did not answer in 3 s"));
  if (block) co_return;
  fmt::print(
      stderr,
      "warning: boots of {} need its --no-copy source '{}', which this host cannot read: {}\n",
      version.to_string(), version.data_object, block.error().message);
}

void add_versions_positional(Command& command, std::vector<std::string>& references) {
  command
      .add_positional("IMAGE", references, "NAME or NAME@VERSION; all current versions if omitted")
      .set_required(false);
}

Task<Result<std::vector<ImageVersion>>> select_versions(CommandContext& context,
                                                        std::vector<std::string> references) {
  const CatalogReader* reader = CO_TRY(co_await context.get_catalog_reader());
  const Catalog& catalog = reader->get_catalog();
  if (references.empty()) {
    for (const auto& [name, image] : catalog.images) {
      if (image.current_version) references.push_back(name);
    }
  }
  std::vector<ImageVersion> versions;
  for (const std::string& text : references) {
    const ImageReference reference = CO_TRY(parse_image_reference(text));
    ImageVersion version = CO_TRY(catalog.get_version(reference));
    versions.push_back(std::move(version));
  }
  co_return versions;
}

Json describe_version(const CommandContext& context, const Catalog& catalog,
                      const ImageVersion& version) {
  auto confirmed_hosts = Json::array();
  for (const auto& [name, id] : version.removal.confirmations) confirmed_hosts.push_back(name);
  return {{"name", version.image_name},
          {"version", version.version},
          {"digest", version.digest.to_hex()},
          {"state", get_version_state(catalog, version)},
          {"is_removal_pending", version.is_removal_pending},
          {"confirmed_hosts", confirmed_hosts},
          {"pinned_by", version.pin_holders},
          {"size_bytes", version.size_bytes},
          {"published_at", fmt::format("{:%FT%TZ}", fmt::gmtime(version.publish_unix_time))},
          {"data_path", get_data_path(context.get_options().repository, version)},
          {"has_profile", !version.profile_fingerprint.is_zero()}};
}

Result<std::string> store_boot_profile(RepositoryWriter& writer, const ImageVersion& version,
                                       const BlockIndexes& blocks) {
  const Block profile = encode_stored_profile(blocks);
  const std::size_t block_count = TRY(decode_stored_profile(profile.get_bytes())).size();
  TRY(store_profile(writer, {version.image_name, version.version}, profile));
  return fmt::format("Stored a profile of {} blocks ({}) with {}\n", block_count,
                     format_size(block_count * kBlockSize), version.to_string());
}

}  // namespace bootcache
