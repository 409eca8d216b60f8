#include "repository/source/frame_stream.h"

#include <zlib.h>
#include <zstd.h>

namespace bootcache {
namespace {

// Concatenated frames of a compression format, and any zero padding after them.
class FrameStream : public ByteStream {
 public:
  FrameStream(std::unique_ptr<ByteStream> input, std::string source_name)
      : input_(std::move(input)), source_name_(std::move(source_name)) {}

 protected:
  // Removes the used prefixes of both arguments, and returns whether a frame has ended.
  virtual Result<bool> decode_bytes(ByteSpan& input, MutableByteSpan& output) = 0;

  [[nodiscard]] Failure make_frame_error(const char* reason) const {
    return make_decoding_error(source_name_, reason);
  }

 private:
  Result<std::size_t> read_some(MutableByteSpan destination) override {
    MutableByteSpan output = destination;
    while (!output.empty()) {
      if (unread_.empty()) unread_ = ByteSpan(buffer_).first(TRY(input_->read_bytes(buffer_)));
      const bool has_input_ended = unread_.empty();
      if (has_frame_ended_ && has_input_ended) break;
      if (has_frame_ended_ && is_all_zero(unread_)) {
        unread_ = {};
        continue;
      }
      const std::size_t free_length = output.size();
      has_frame_ended_ = TRY(decode_bytes(unread_, output));
      if (!has_frame_ended_ && has_input_ended && output.size() == free_length)
        return make_frame_error(nullptr);
    }
    return destination.size() - output.size();
  }

  std::unique_ptr<ByteStream> input_;
  std::string source_name_;
  Bytes buffer_{kChunkSize};
  ByteSpan unread_;
  bool has_frame_ended_ = false;
};

// libarchive's gzip filter does not verify the checksum.
class GzipStream final : public FrameStream {
 public:
  GzipStream(std::unique_ptr<ByteStream> input, std::string source_name)
      : FrameStream(std::move(input), std::move(source_name)) {
    constexpr int kGzipHeaderOption = 16;
    inflateInit2(&decoder_, MAX_WBITS + kGzipHeaderOption);
  }
  ~GzipStream() override { inflateEnd(&decoder_); }

 private:
  Result<bool> decode_bytes(ByteSpan& input, MutableByteSpan& output) override {
    decoder_.next_in = reinterpret_cast<Bytef*>(const_cast<std::byte*>(input.data()));
    decoder_.avail_in = input.size();
    decoder_.next_out = reinterpret_cast<Bytef*>(output.data());
    decoder_.avail_out = output.size();
    const int status = inflate(&decoder_, Z_NO_FLUSH);
    input = input.last(decoder_.avail_in);
    output = output.last(decoder_.avail_out);
    if (status == Z_OK) return false;
    if (status != Z_STREAM_END) return make_frame_error(decoder_.msg);
    inflateReset(&decoder_);
    return true;
  }

  z_stream decoder_{};
};

// libarchive's Zstandard filter refuses a window above 128 MiB, as `zstd --long=30` writes.
class ZstandardStream final : public FrameStream {
 public:
  ZstandardStream(std::unique_ptr<ByteStream> input, std::string source_name)
      : FrameStream(std::move(input), std::move(source_name)) {
    ZSTD_DCtx_setParameter(decoder_.get(), ZSTD_d_windowLogMax,
                           ZSTD_dParam_getBounds(ZSTD_d_windowLogMax).upperBound);
  }

 private:
  Result<bool> decode_bytes(ByteSpan& input, MutableByteSpan& output) override {
    ZSTD_inBuffer source{.src = input.data(), .size = input.size()};
    ZSTD_outBuffer destination{.dst = output.data(), .size = output.size()};
    const std::size_t code = ZSTD_decompressStream(decoder_.get(), &destination, &source);
    if (ZSTD_isError(code) != 0) return make_frame_error(ZSTD_getErrorName(code));
    input = input.subspan(source.pos);
    output = output.subspan(destination.pos);
    return code == 0;
  }

  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> decoder_{ZSTD_createDCtx(), ZSTD_freeDCtx};
};

}  // namespace

Failure make_decoding_error(const std::string& source_name, const char* reason) {
  return make_error(ErrorCode::kCorruption,
                    "cannot unpack '{}', which may be truncated or damaged: {}", source_name,
                    reason != nullptr ? reason : "unexpected end of input");
}

std::unique_ptr<ByteStream> open_gzip_stream(std::unique_ptr<ByteStream> input,
                                             const std::string& source_name) {
  return std::make_unique<GzipStream>(std::move(input), source_name);
}

std::unique_ptr<ByteStream> open_zstandard_stream(std::unique_ptr<ByteStream> input,
                                                  const std::string& source_name) {
  return std::make_unique<ZstandardStream>(std::move(input), source_name);
}

}  // namespace bootcache
