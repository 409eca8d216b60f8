#pragma once

#include <set>
#include <string>
#include <vector>

#include "repository/source/inspection_options.h"

namespace bootcache {

// Returns the SHA-256 of each line that has one, in lowercase. It accepts either case, and labels
// and file names as sha256sum, openssl, certutil and Get-FileHash print them.
Result<std::vector<std::string>> parse_sha256_digests(std::string_view text);

// Compares the files of one source with options.sha256_digests. If there is none, it reads nothing.
class SourceChecksums {
 public:
  explicit SourceChecksums(const DiskInspectionOptions& options)
      : options_(options), unmatched_digests_(options.sha256_digests) {}

  // The source itself must have one of the digests.
  Status verify_source(ImageSource& source, const std::string& name);
  // For a backing, extent or data file. It warns if no digest covers the file.
  Status add_referenced_file(ImageSource& file, const std::string& name);
  // Fails if a digest has matched no file.
  [[nodiscard]] Status verify_all_matched() const;

 private:
  // Returns whether the file has one of the digests.
  Result<bool> match_file(ImageSource& file, const std::string& name);
  [[nodiscard]] Failure make_mismatch_error() const;

  const DiskInspectionOptions& options_;
  std::set<std::string> unmatched_digests_;
  std::vector<std::string> mismatch_descriptions_;
};

}  // namespace bootcache
