#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "image/block.h"

namespace bootcache {

// One guest read of one block.
struct Access {
  float time_s = 0;
  std::uint32_t block_id = 0;
  std::uint16_t offset_in_block = 0;
  std::uint8_t host_index = 0;
  bool is_scan = false;

  auto operator<=>(const Access&) const = default;
};

class Policy {
 public:
  virtual ~Policy() = default;

  // Returns whether the block was cached, and inserts it if it was not.
  virtual bool access_block(const Access& access) = 0;
};

struct PolicyOptions {
  std::size_t capacity = 0;  // In blocks.
  bool is_host_cache = false;
  std::span<const Block> blocks;  // By block_id.
};

struct NamedPolicy {
  std::string name;
  std::function<std::unique_ptr<Policy>(const PolicyOptions&)> make_policy;
};

std::vector<NamedPolicy> list_policies();

}  // namespace bootcache
