#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>

#include "array/io_gate.h"
#include "repository/source/image_source.h"

namespace bootcache {

struct DiskInspectionOptions {
  std::optional<std::string> format;  // Absent: recognized by content.
  // A container can name any file of this host, which publishing would expose to every desktop.
  bool allows_external_files = false;
  // Accepts a disk that ends before its partitions or its file system do.
  bool allows_truncated_disk = false;
  // Accepts a qcow2 snapshot whose parent was modified after it.
  bool allows_newer_parent = false;
  // The source has no writer, so it is read only once.
  bool is_immutable = false;
  // In lowercase hexadecimal digits; see SourceChecksums.
  std::set<std::string> sha256_digests;
  // For the reads of a compressed file or an archive, and those for `sha256_digests`.
  ProgressCallback report_progress;
  IoGate* gate = &get_open_gate();
  std::function<void(const std::string& text)> report_warning = [](const std::string&) {};
};

}  // namespace bootcache
