// Measures hashes and compressors on the 64 KiB blocks of a file, on one core
// (journal/wire-costs.md). BLAKE3 comes from the LLVM library that clang 19 installs.
//
//   block_codecs FILE

#include <dlfcn.h>
#include <lz4.h>
#include <lz4hc.h>
#include <zstd.h>

#include <algorithm>
#include <ctime>

#include "common/assert.h"
#include "common/os/file_system.h"
#include "common/units.h"
#include "image/fingerprint.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

template <typename Signature>
Signature* load_llvm_function(const char* name) {
  static void* const library = ::dlopen("libLLVM.so.19.1", RTLD_NOW);
  BOOTCACHE_ASSERT(library != nullptr);
  return reinterpret_cast<Signature*>(::dlsym(library, name));
}

Fingerprint compute_blake3(ByteSpan bytes) {
  static const auto initialize = load_llvm_function<void(void*)>("llvm_blake3_hasher_init");
  static const auto update =
      load_llvm_function<void(void*, const void*, std::size_t)>("llvm_blake3_hasher_update");
  static const auto finalize =
      load_llvm_function<void(void*, void*, std::size_t)>("llvm_blake3_hasher_finalize");
  std::array<std::uint64_t, 256> hasher;  // At least sizeof(llvm_blake3_hasher).
  Fingerprint fingerprint;
  initialize(&hasher);
  update(&hasher, bytes.data(), bytes.size());
  finalize(&hasher, &fingerprint, sizeof(fingerprint));
  return fingerprint;
}

template <typename Operation>
double measure_microseconds(const std::vector<std::string>& blocks, Operation operation) {
  const std::clock_t start_time = std::clock();
  for (const std::string& block : blocks) operation(block);
  return 1e6 * (std::clock() - start_time) / CLOCKS_PER_SEC / blocks.size();
}

// Both functions take the input and an output buffer, and return the output's length.
template <typename Compress, typename Decompress>
void measure_compressor(const char* name, const std::vector<std::string>& blocks, Compress compress,
                        Decompress decompress) {
  constexpr std::size_t kPageSize = 4 * kKiB;
  std::string output(2 * kBlockSize, '\0');
  std::vector<std::string> compressed_blocks;
  double total_bytes = 0;
  double total_page_bytes = 0;
  for (const std::string& block : blocks) {
    const std::size_t length = compress(block, output);
    compressed_blocks.push_back(output.substr(0, length));
    BOOTCACHE_ASSERT(decompress(compressed_blocks.back(), output) == kBlockSize &&
                     output.starts_with(block));
    total_bytes += std::min(length, kBlockSize);
    total_page_bytes += divide_rounding_up(std::min(length, kBlockSize), kPageSize) * kPageSize;
  }
  fmt::print("{} ratio={:.2f} ratio_in_pages={:.2f} compress_us={:.1f} decompress_us={:.1f}\n",
             name, blocks.size() * kBlockSize / total_bytes,
             blocks.size() * kBlockSize / total_page_bytes,
             measure_microseconds(blocks, [&](const auto& block) { compress(block, output); }),
             measure_microseconds(compressed_blocks,
                                  [&](const auto& block) { decompress(block, output); }));
}

void measure_file(const std::string& path) {
  std::vector<std::string> blocks;
  const auto file = require_value(get_posix_file_system().open_file(path, OpenMode::kReadOnly));
  Bytes bytes(kBlockSize);
  for (std::uint64_t offset = 0; file->read_exactly_at(offset, bytes); offset += kBlockSize) {
    if (!is_all_zero(bytes)) blocks.emplace_back(to_text(bytes));
  }
  for (const auto& [name, hash] :
       {std::pair("sha256", &compute_fingerprint), std::pair("blake3", &compute_blake3)}) {
    hash(bytes);  // Loads the library.
    fmt::print("{} hash_us={:.1f}\n", name,
               measure_microseconds(blocks, [&](const auto& block) { hash(to_bytes(block)); }));
  }
  const auto decompress_lz4 = [](const auto& input, auto& output) {
    return LZ4_decompress_safe(input.data(), output.data(), input.size(), output.size());
  };
  for (const int level : {3, 9}) {
    measure_compressor(
        fmt::format("lz4hc-{}", level).c_str(), blocks,
        [level](const auto& input, auto& output) {
          return LZ4_compress_HC(input.data(), output.data(), input.size(), output.size(), level);
        },
        decompress_lz4);
  }
  measure_compressor(
      "lz4", blocks,
      [](const auto& input, auto& output) {
        return LZ4_compress_default(input.data(), output.data(), input.size(), output.size());
      },
      decompress_lz4);
  measure_compressor(
      "zstd-1", blocks,
      [](const auto& input, auto& output) {
        return ZSTD_compress(output.data(), output.size(), input.data(), input.size(), 1);
      },
      [](const auto& input, auto& output) {
        return ZSTD_decompress(output.data(), output.size(), input.data(), input.size());
      });
}

}  // namespace
}  // namespace bootcache

int main(int argc, char** argv) {
  if (argc != 2) {
    fmt::print(stderr, "usage: block_codecs FILE\n");
    return 2;
  }
  bootcache::measure_file(argv[1]);
}
