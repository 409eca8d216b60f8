#pragma once

#include <array>
#include <string>
#include <vector>

#include "common/result.h"

// The key file; docs/formats/rpc.md has its format.
//
// Two processes connect if their files have any key in common, so a rotation has two steps, and
// hosts may receive each step's file in any order. Running daemons notice a changed file.
//   1. rotate_key, then copy the file to every host.
//   2. Once every daemon's status lists the new key: remove_old_keys, then copy the file again.

namespace bootcache {

struct ClusterKey {
  std::array<unsigned char, 32> secret{};

  // Returns 16 hexadecimal digits that name the key and reveal nothing about it.
  [[nodiscard]] std::string compute_id() const;
  bool operator==(const ClusterKey&) const = default;
};

// Never empty. The first is the current key.
using ClusterKeys = std::vector<ClusterKey>;

// Durably creates a file of mode 0600 with one random key, and any missing parent directories.
// Returns kAlreadyExists if `path` exists.
Status create_key_file(const std::string& path);

// An error names the file, the cause and the fix, and never contains a secret.
Result<ClusterKeys> load_key_file(const std::string& path);

// Both lock the file, replace it atomically, keep its owner, mode and ACL, and return its new
// content. rotate_key adds a random key as the current one. remove_old_keys keeps only
// `current_key`, and returns kFailedPrecondition if that is no longer the file's current key.
Result<ClusterKeys> rotate_key(const std::string& path);
Result<ClusterKeys> remove_old_keys(const std::string& path, const ClusterKey& current_key);

}  // namespace bootcache
