#include "bench/workload/trace_files.h"

#include <zstd.h>

#include <filesystem>
#include <memory>

#include "common/file_system.h"
#include "common/subprocess.h"

namespace bootcache::bench {
namespace {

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

}  // namespace

Result<Trace> load_trace(const std::string& path) {
  const Bytes content = TRY(read_decompressed_file(path));
  Result<Trace> trace = parse_trace(to_text(content));
  if (!trace) return make_error(trace.error().code, "{}: {}", path, trace.error().message);
  return trace;
}

Result<ImageLayout> load_layout(const std::string& path) {
  const Bytes content = TRY(read_decompressed_file(path));
  if (content.empty() || content.size() % sizeof(ContentId) != 0) {
    return make_error(ErrorCode::kCorruption,
                      "layout '{}' has {} bytes; expected a positive multiple of 8", path,
                      content.size());
  }
  ImageLayout layout(content.size() / sizeof(ContentId));
  std::memcpy(layout.data(), content.data(), content.size());
  return layout;
}

Result<std::string> find_traces_directory() {
  std::filesystem::path ancestor = get_executable_path();
  while (ancestor.has_relative_path()) {
    ancestor = ancestor.parent_path();
    for (const char* relative_path : {"share/bootcache/traces", "traces"}) {
      std::error_code ignored_error;
      if (std::filesystem::exists(ancestor / relative_path / "xfce.layout.zst", ignored_error)) {
        return (ancestor / relative_path).string();
      }
    }
  }
  return make_error(ErrorCode::kNotFound,
                    "found no recorded traces above '{}'; pass --traces-directory",
                    get_executable_path());
}

}  // namespace bootcache::bench
