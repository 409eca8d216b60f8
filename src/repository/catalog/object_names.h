#pragma once

#include <string>
#include <string_view>

#include "image/block_source.h"
#include "repository/catalog/catalog.h"

// The names of the files in a repository; see docs/formats/repository.md.

namespace bootcache {

inline constexpr const char* kCatalogObject = "catalog";

// Returns the name of the file that claims `sequence_number` and holds a copy of that record.
std::string get_claim_object(std::uint64_t sequence_number);

// The inverse of get_claim_object. Returns 0 for any other name.
std::uint64_t parse_claim_object(std::string_view object);

// Returns the name for the content `fingerprint`: the first of HEX.EXTENSION, HEX.1.EXTENSION and
// so on that is not in catalog.deleted_objects.
std::string select_content_object(const Catalog& catalog, const Fingerprint& fingerprint,
                                  VersionFile file);

// Returns true for results of select_content_object, and false for a --no-copy path or URI.
bool is_content_object(std::string_view object);

}  // namespace bootcache
