#include "common/os/compressed_file.h"

#include <zstd.h>

#include <memory>

#include "common/os/file_system.h"
#include "common/units.h"

namespace bootcache {

constexpr std::size_t kMaxDecompressedBytes = kGiB;

Result<Bytes> read_decompressed_file(const std::string& path) {
  Bytes stored = TRY(get_posix_file_system().read_file(path));
  if (!path.ends_with(".zst")) return stored;
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                     &ZSTD_freeDCtx);
  ZSTD_inBuffer input = {.src = stored.data(), .size = stored.size()};
  Bytes content;
  while (content.size() <= kMaxDecompressedBytes) {
    const std::size_t position = content.size();
    content.resize(position + kMiB);
    ZSTD_outBuffer output = {.dst = content.data(), .size = content.size(), .pos = position};
    const std::size_t code = ZSTD_decompressStream(context.get(), &output, &input);
    content.resize(output.pos);
    const bool is_input_consumed = input.pos == input.size;
    if (code == 0 && is_input_consumed) return content;
    if (ZSTD_isError(code) != 0 || (is_input_consumed && output.pos < output.size)) {
      return make_error(ErrorCode::kCorruption, "'{}' is not a complete zstd file", path);
    }
  }
  return make_error(ErrorCode::kInvalidArgument, "'{}' decompresses to more than {}", path,
                    format_size(kMaxDecompressedBytes));
}

}  // namespace bootcache
