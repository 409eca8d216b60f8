#pragma once

#include <memory>
#include <string>

#include "array/io_gate.h"
#include "repository/source/image_source.h"

namespace bootcache {

class FileStream;

// Bytes that can be read only in order, and whose count is unknown until their end. Every call can
// block. Not thread-safe.
class ByteStream {
 public:
  virtual ~ByteStream() = default;

  // Fills `destination`, and returns the byte count, which is short only at the end of the stream.
  // A stream reports its end only after all of its integrity checks have passed.
  Result<std::size_t> read_bytes(MutableByteSpan destination);

  // Returns the next `length` bytes, or all that remain, without consuming them.
  Result<std::string> peek_bytes(std::size_t length);

  // Consumes the remaining bytes, for the sake of the integrity checks.
  Status skip_to_end();

  // Returns null unless the stream can seek.
  virtual FileStream* as_file_stream() { return nullptr; }

 protected:
  void discard_buffered_bytes() {
    peeked_bytes_.clear();
    has_ended_ = false;
  }
  [[nodiscard]] std::size_t get_peeked_length() const { return peeked_bytes_.size(); }

  // Returns 0 only at the end of the stream, after which it is not called again.
  virtual Result<std::size_t> read_some(MutableByteSpan destination) = 0;

 private:
  std::string peeked_bytes_;
  bool has_ended_ = false;
};

// The bytes of `file`, read through `gate`. Both outlive the stream.
class FileStream final : public ByteStream {
 public:
  FileStream(ImageSource& file, IoGate& gate, ProgressCallback report_progress)
      : file_(file), gate_(gate), report_progress_(std::move(report_progress)) {}

  explicit FileStream(std::unique_ptr<ImageSource> file)
      : owned_file_(std::move(file)), file_(*owned_file_), gate_(get_open_gate()) {}

  FileStream* as_file_stream() override { return this; }

  // Returns another stream from the start of the file, which reports no progress.
  [[nodiscard]] std::unique_ptr<FileStream> reopen_stream() const {
    return std::make_unique<FileStream>(file_, gate_, nullptr);
  }

  // Like lseek: `origin` is SEEK_SET, SEEK_CUR or SEEK_END, and the result is the new offset.
  std::int64_t seek_to(std::int64_t offset, int origin);

 private:
  Result<std::size_t> read_some(MutableByteSpan destination) override;

  std::unique_ptr<ImageSource> owned_file_;
  ImageSource& file_;
  IoGate& gate_;
  ProgressCallback report_progress_;
  std::uint64_t offset_ = 0;
};

}  // namespace bootcache
