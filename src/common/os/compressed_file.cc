#include "common/os/compressed_file.h"

#include <zstd.h>

#include <memory>

#include "common/os/file_system.h"
#include "common/units.h"

namespace bootcache {

constexpr std::size_t kMaxDecompressedBytes = kGiB;

Result<Bytes> read_decompressed_file(const std::string& path,
                                     const PrefixValidator& validate_prefix) {
  const auto file = TRY(get_posix_file_system().open_file(path, OpenMode::kReadOnly));
  if (const std::uint64_t size_bytes = TRY(file->get_size()); size_bytes > kMaxDecompressedBytes) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' has {}, but the limit is {}", path,
                      format_size(size_bytes), format_size(kMaxDecompressedBytes));
  }
  const bool is_compressed = path.ends_with(".zst");
  if (validate_prefix && !is_compressed) {
    Bytes prefix(kMiB);
    TRY(validate_prefix(ByteSpan(prefix).first(TRY(file->read_at(0, prefix)))));
  }
  Bytes stored = TRY(get_posix_file_system().read_file(path));
  if (!is_compressed) return stored;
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
    if (validate_prefix && position == 0) TRY(validate_prefix(content));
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
