#pragma once

#include <nlohmann/json_fwd.hpp>

#include "cli/framework/command.h"
#include "profile/boot_profile.h"
#include "repository/repository_writer.h"

// Shared by the `cluster init`, `host` and `image` commands.

namespace bootcache {

// Returns kInvalidArgument if --repository is an NBD URI, which is read-only.
Result<std::string> get_repository_directory(const CommandContext& context);

using RepositoryOpener = Result<RepositoryWriter> (*)(FileSystem&, std::string directory);
Result<RepositoryWriter> open_repository_writer(
    const CommandContext& context,
    RepositoryOpener open_repository = RepositoryWriter::open_repository);

// Fails if the packaged daemons cannot read the repository, whatever the caller's own access is.
Status check_service_access(const CommonOptions& options);

// Prints a warning if `version` needs a --no-copy source that this host cannot read. That is no
// error, because only the daemons' hosts need the source.
Task<> warn_about_unreadable_source(CommandContext& context, ImageVersion version);

// Declares the optional IMAGE... argument, for select_versions.
void add_versions_positional(Command& command, std::vector<std::string>& references);

// Returns the versions that `references` name or, if it is empty, every current version.
Task<Result<std::vector<ImageVersion>>> select_versions(CommandContext& context,
                                                        std::vector<std::string> references);

// Stores `blocks` as the profile of `version`, and returns a line that reports it.
Result<std::string> store_boot_profile(RepositoryWriter& writer, const ImageVersion& version,
                                       const BlockIndexes& blocks);

// Returns the JSON object that the `image` commands print for `version`.
nlohmann::json describe_version(const CommandContext& context, const Catalog& catalog,
                                const ImageVersion& version);

}  // namespace bootcache
