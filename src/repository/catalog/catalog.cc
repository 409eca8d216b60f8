#include "repository/catalog/catalog.h"

#include "common/names.h"
#include "common/text.h"

namespace bootcache {

std::string ImageReference::to_string() const {
  return version ? fmt::format("{}@{}", name, *version) : name;
}

Result<ImageReference> parse_image_reference(std::string_view text) {
  const std::size_t separator_index = text.find('@');
  ImageReference reference{.name = std::string(text.substr(0, separator_index))};
  TRY(validate_name("image name", reference.name));
  if (separator_index == std::string_view::npos) return reference;

  std::uint32_t version = 0;
  if (!parse_integer(text.substr(separator_index + 1), version) || version == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid version in '{}': expected a positive integer, as in {}@1", text,
                      reference.name);
  }
  reference.version = version;
  return reference;
}

std::string ImageVersion::to_string() const { return get_reference().to_string(); }

Result<ImageVersion> Catalog::get_version(const ImageReference& reference) const {
  const auto image = images.find(reference.name);
  if (image == images.end() || image->second.versions.empty()) {
    return make_error(
        ErrorCode::kNotFound,
        "image '{}' does not exist; `bootcache image list` shows the published images",
        reference.name);
  }
  const auto number = reference.version ? reference.version : image->second.current_version;
  if (!number) {
    return make_error(ErrorCode::kNotFound,
                      "image '{0}' has no current version; name one as {0}@VERSION, or run "
                      "`bootcache image promote {0}`",
                      reference.name);
  }
  const auto version = image->second.versions.find(*number);
  if (version == image->second.versions.end()) {
    return make_error(ErrorCode::kNotFound,
                      "version {} does not exist; `bootcache image list {}` shows the versions",
                      reference.to_string(), reference.name);
  }
  return version->second;
}

Result<ImageVersion> Catalog::resolve_version(const ImageReference& reference) const {
  ImageVersion version = TRY(get_version(reference));
  if (!version.is_retired) return version;
  return make_error(ErrorCode::kNotFound,
                    "version {0} is retired for removal; `bootcache image remove {0} --cancel` "
                    "restores it",
                    version.to_string());
}

Result<ImageVersion> Catalog::resolve_version_for_host(const ImageReference& reference,
                                                       const std::string& host_name) const {
  ImageVersion version = TRY(resolve_version(reference));
  if (!version.removal.confirmations.contains(host_name)) return version;
  return make_error(ErrorCode::kNotFound,
                    "host {1} has confirmed the pending removal of {0}; `bootcache image remove "
                    "{0} --cancel` makes it available again",
                    version.to_string(), host_name);
}

const ImageVersion* Catalog::find_version(const VersionDigest& digest) const {
  const ImageVersion* preferred = nullptr;
  for (const ImageVersion* version : list_versions()) {
    if (version->digest != digest) continue;
    if (preferred == nullptr || version->get_rank() > preferred->get_rank()) preferred = version;
  }
  return preferred;
}

std::uint64_t Catalog::count_published_versions() const {
  std::uint64_t count = 0;
  for (const auto& [name, image] : images) count += image.last_published_version;
  return count;
}

std::vector<const ImageVersion*> Catalog::list_versions() const {
  std::vector<const ImageVersion*> versions;
  for (const auto& [name, image] : images) {
    for (const auto& [number, version] : image.versions) versions.push_back(&version);
  }
  return versions;
}

std::uint32_t Catalog::get_next_version_number(const std::string& image_name) const {
  const auto image = images.find(image_name);
  return image == images.end() ? 1 : image->second.last_published_version + 1;
}

ImageAssignment Catalog::get_assignment(const std::string& label, const std::string& id,
                                        const std::optional<std::string>& domain_uuid) const {
  ImageAssignment newest;
  if (label_orders.contains(label)) newest = label_orders.at(label).assignment;
  if (!domain_uuid) return newest;
  if (const auto displaced = displaced_assignments.find({id, *domain_uuid});
      displaced != displaced_assignments.end() && displaced->second.serial > newest.serial) {
    newest = displaced->second;
  }
  if (!desktop_assignments.contains(id)) return newest;
  const ImageAssignment& own = desktop_assignments.at(id);
  const bool matches_domain = own.domain_uuid.empty() || own.domain_uuid == domain_uuid;
  return matches_domain && own.serial > newest.serial ? own : newest;
}

Status Catalog::check_unassigned(const ImageReference& reference) const {
  for (const auto& [label, order] : label_orders) {
    if (order.assignment.image != reference) continue;
    return make_error(
        ErrorCode::kFailedPrecondition,
        "{} is assigned to the label '{}'; first run `bootcache desktop reset --label "
        "LABEL --all-hosts --image {}` with that label",
        reference.to_string(), label, reference.version ? reference.name : "OTHER_IMAGE");
  }
  return {};
}

std::vector<std::string> Catalog::list_assigned_desktops(const ImageReference& reference) const {
  std::vector<std::string> ids;
  for (const auto& [id, assignment] : desktop_assignments) {
    if (assignment.image == reference) ids.push_back(id);
  }
  for (const auto& [key, assignment] : displaced_assignments) {
    if (assignment.image == reference) ids.push_back(key.first);
  }
  return ids;
}

Result<Host> Catalog::get_host(const std::string& name) const {
  if (const auto host = hosts.find(name); host != hosts.end()) return host->second;
  return make_error(
      ErrorCode::kNotFound,
      "host '{}' is not registered; see `bootcache host list` and `bootcache host add`", name);
}

}  // namespace bootcache
