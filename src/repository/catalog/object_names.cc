#include "repository/catalog/object_names.h"

#include <algorithm>
#include <array>

#include "common/text.h"

namespace bootcache {
namespace {

// Indexed by VersionFile.
constexpr std::array kExtensions = {".raw", ".map", ".profile"};

}  // namespace

std::string get_claim_object(std::uint64_t sequence_number) {
  return fmt::format("{}.{:08}", kCatalogObject, sequence_number);
}

std::uint64_t parse_claim_object(std::string_view object) {
  std::uint64_t number = 0;
  const bool has_number = parse_integer(object.substr(object.rfind('.') + 1), number);
  return has_number && object == get_claim_object(number) ? number : 0;
}

std::string select_content_object(const Catalog& catalog, const Fingerprint& fingerprint,
                                  VersionFile file) {
  const char* extension = kExtensions.at(static_cast<std::size_t>(file));
  std::string object = fingerprint.to_hex() + extension;
  for (int generation = 1; catalog.deleted_objects.contains(object); ++generation) {
    object = fmt::format("{}.{}{}", fingerprint.to_hex(), generation, extension);
  }
  return object;
}

bool is_content_object(std::string_view object) {
  const Result<Fingerprint> fingerprint = parse_fingerprint(object.substr(0, object.find('.')));
  if (!fingerprint || !object.starts_with(fingerprint->to_hex() + '.')) return false;
  const std::string_view generation =
      object.substr(0, object.rfind('.')).substr(object.find('.'));  // With its period.
  return generation != "." && !generation.starts_with(".0") &&
         generation.find_first_not_of("0123456789", 1) == std::string_view::npos &&
         std::ranges::count(kExtensions, object.substr(object.rfind('.'))) > 0;
}

}  // namespace bootcache
