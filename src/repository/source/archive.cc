#include "repository/source/archive.h"

#include <archive.h>
#include <archive_entry.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <clocale>

#include "repository/source/archive_contents.h"
#include "repository/source/disk_format.h"
#include "repository/source/disk_layout.h"
#include "repository/source/frame_stream.h"
#include "repository/source/unnamed_copy.h"

namespace bootcache {
namespace {

// libarchive converts names to the thread's character set, and drops those that it cannot.
class Utf8LocaleScope {
 public:
  Utf8LocaleScope() = default;
  Utf8LocaleScope(const Utf8LocaleScope&) = delete;
  Utf8LocaleScope& operator=(const Utf8LocaleScope&) = delete;
  ~Utf8LocaleScope() { ::uselocale(previous_locale_); }

 private:
  static locale_t get_locale() {
    static const auto kLocale = ::newlocale(LC_CTYPE_MASK, "C.UTF-8", nullptr);
    return kLocale;
  }

  locale_t previous_locale_ = ::uselocale(get_locale());
};

// The data of one entry of a libarchive reader.
class ArchiveStream : public ByteStream {
 public:
  ArchiveStream(std::unique_ptr<ByteStream> input, std::string source_name)
      : input_(std::move(input)), source_name_(std::move(source_name)) {}

  // `modules` enable filters and formats. Those not built into libarchive fail later.
  Status open_reader(std::initializer_list<int (*)(archive*)> modules) {
    for (const auto enable_module : modules) enable_module(reader_.get());
    archive_read_set_callback_data(reader_.get(), this);
    archive_read_set_read_callback(reader_.get(), &read_input);
    if (input_->as_file_stream() != nullptr) {
      archive_read_set_seek_callback(reader_.get(), &seek_input);
    }
    if (archive_read_open1(reader_.get()) != ARCHIVE_OK) return make_reader_error();
    return {};
  }

  // Returns null at the end of the archive.
  Result<archive_entry*> read_next_entry() {
    archive_entry* entry = nullptr;
    const int status = archive_read_next_header(reader_.get(), &entry);
    if (status == ARCHIVE_EOF) return nullptr;
    // A warning concerns the entry's metadata, such as the encoding of its name.
    if (status != ARCHIVE_OK && status != ARCHIVE_WARN) return make_reader_error();
    has_read_header_ = true;
    offset_ = 0;
    has_data_ended_ = false;
    entry_header_.clear();
    sparse_size_ = archive_entry_sparse_count(entry) > 0 ? archive_entry_size(entry) : 0;
    return entry;
  }

  [[nodiscard]] archive* get_reader() const { return reader_.get(); }

  // Like read_some, but it does not call finish_entry.
  Result<std::size_t> read_entry(MutableByteSpan destination) {
    const std::size_t length =
        entry_header_.copy(reinterpret_cast<char*>(destination.data()), destination.size());
    entry_header_.erase(0, length);
    return length > 0 ? length : read_entry_data(destination);
  }

 protected:
  [[nodiscard]] const std::string& get_source_name() const { return source_name_; }

  [[nodiscard]] ByteStream& get_input() const { return *input_; }

  // Reads the rest of the input, and returns the position after its last nonzero byte.
  // Precondition: the reader has not seeked.
  Result<std::uint64_t> find_input_data_end() {
    while (TRY(fill_buffer()) > 0) continue;
    return input_data_end_;
  }

  // Returns up to `length` bytes from the start of the entry, without consuming them.
  Result<std::string_view> peek_entry(std::size_t length) {
    while (entry_header_.size() < length) {
      const std::size_t part_length = TRY(read_entry_data(header_buffer_));
      if (part_length == 0) break;
      entry_header_ += to_text(ByteSpan(header_buffer_).first(part_length));
    }
    return std::string_view(entry_header_).substr(0, length);
  }

  virtual void observe_bytes(ByteSpan /*bytes*/) {}
  virtual Status finish_entry() = 0;

 private:
  Result<std::size_t> read_some(MutableByteSpan destination) override {
    const std::size_t length = TRY(read_entry(destination));
    observe_bytes(destination.first(length));
    if (length == 0) TRY(finish_entry());
    return length;
  }

  Result<std::size_t> read_entry_data(MutableByteSpan destination) {
    std::size_t length = 0;
    if (!has_data_ended_) {
      const la_ssize_t result =
          archive_read_data(reader_.get(), destination.data(), destination.size());
      if (result < 0) return make_reader_error();
      length = result;
      has_data_ended_ = length == 0;
    }
    // libarchive omits a hole at the end of a sparse entry.
    if (has_data_ended_ && offset_ < sparse_size_) {
      length = std::min(destination.size(), sparse_size_ - offset_);
      std::ranges::fill(destination.first(length), std::byte{});
    }
    offset_ += length;
    return length;
  }

  Result<std::size_t> fill_buffer() {
    const ByteSpan bytes = ByteSpan(buffer_).first(TRY(input_->read_bytes(buffer_)));
    const std::size_t last_data_index = to_text(bytes).find_last_not_of('\0');
    if (last_data_index != std::string_view::npos) {
      input_data_end_ = input_position_ + last_data_index + 1;
    }
    input_position_ += bytes.size();
    return bytes.size();
  }

  static la_ssize_t read_input(archive* /*reader*/, void* user_data, const void** bytes) {
    auto& stream = *static_cast<ArchiveStream*>(user_data);
    const Result<std::size_t> length = stream.fill_buffer();
    *bytes = stream.buffer_.data();
    if (length) return static_cast<la_ssize_t>(*length);
    stream.input_error_ = length.error();
    return ARCHIVE_FATAL;
  }

  static la_int64_t seek_input(archive* /*reader*/, void* user_data, la_int64_t offset,
                               int origin) {
    return static_cast<ArchiveStream*>(user_data)->input_->as_file_stream()->seek_to(offset,
                                                                                     origin);
  }

  [[nodiscard]] Failure make_reader_error() const {
    if (input_error_) return Failure(*input_error_);
    const char* reason = archive_error_string(reader_.get());
    // libarchive follows an invalid pointer here unless it has recognized a format.
    if (archive_format(reader_.get()) != 0 &&
        archive_read_has_encrypted_entries(reader_.get()) > 0) {
      return make_error(ErrorCode::kUnsupported,
                        "archive '{}' is encrypted; extract the disk with its password first",
                        source_name_);
    }
    // libarchive has the same error number for these and for damage.
    if (reason != nullptr && (boost::starts_with(reason, "Unsupported ZIP compression") ||
                              boost::starts_with(reason, "Unknown codec"))) {
      return make_error(ErrorCode::kUnsupported,
                        "archive '{}' has an unsupported compression method, such as Deflate64 "
                        "({}); extract the disk with `7z x` first",
                        source_name_, reason);
    }
    // The directory at the archive's end was intact. libarchive reports PPMd with BCJ as damage.
    if (archive_format(reader_.get()) == ARCHIVE_FORMAT_7ZIP && has_read_header_ &&
        reason != nullptr) {
      return make_error(ErrorCode::kUnsupported,
                        "a member of archive '{}' has an unsupported combination of methods, such "
                        "as PPMd with BCJ, or is damaged ({}); extract the disk with `7z x` first",
                        source_name_, reason);
    }
    return make_decoding_error(source_name_, reason);
  }

  std::unique_ptr<ByteStream> input_;
  std::string source_name_;
  Bytes buffer_{kChunkSize};
  Bytes header_buffer_{kBlockSize};
  std::string entry_header_;
  std::optional<Error> input_error_;
  std::uint64_t input_position_ = 0;
  std::uint64_t input_data_end_ = 0;
  std::uint64_t offset_ = 0;
  std::uint64_t sparse_size_ = 0;
  bool has_read_header_ = false;
  bool has_data_ended_ = false;
  std::unique_ptr<archive, decltype(&archive_read_free)> reader_{archive_read_new(),
                                                                 archive_read_free};
};

class DecompressedStream final : public ArchiveStream {
 public:
  using ArchiveStream::ArchiveStream;

 private:
  // libarchive's bzip2, LZ4 and lzip filters take a damaged header of a later frame for the end.
  Status finish_entry() override {
    const std::uint64_t decoded_end = archive_filter_bytes(get_reader(), -1);
    if (TRY(find_input_data_end()) <= decoded_end) return {};
    const std::string reason = fmt::format("invalid frame header at offset={}", decoded_end);
    return make_decoding_error(get_source_name(), reason.c_str());
  }
};

// The current entry of `archive`, which outlives it.
class EntryStream final : public ByteStream {
 public:
  explicit EntryStream(ArchiveStream& archive) : archive_(archive) {}

 private:
  Result<std::size_t> read_some(MutableByteSpan destination) override {
    return archive_.read_entry(destination);
  }

  ArchiveStream& archive_;
};

// A 7-Zip archive has its directory at its end.
Result<std::unique_ptr<ByteStream>> prepare_archive_input(std::unique_ptr<ByteStream> input,
                                                          const std::string& source_name) {
  const std::string header = TRY(input->peek_bytes(kSectorSize));
  if (input->as_file_stream() != nullptr || find_signature(header) != "7-Zip") return input;
  return std::make_unique<FileStream>(TRY(create_unnamed_copy(*input, source_name)));
}

Result<bool> contains_disk(std::unique_ptr<ByteStream> input, const std::string& name, int depth);

class ArchivedDiskStream final : public ArchiveStream {
 public:
  ArchivedDiskStream(std::unique_ptr<ByteStream> input, const std::string& source_name)
      : ArchiveStream(std::move(input), source_name), contents_(source_name) {}

  Status open_archive() {
    return open_reader({archive_read_support_format_tar, archive_read_support_format_zip,
                        archive_read_support_format_7zip});
  }

  // Advances to the disk. Unless the input can seek, that is the first member that is a disk.
  Result<ArchivedDisk> find_disk() {
    if (const FileStream* file = get_input().as_file_stream()) {
      ArchivedDiskStream listing(file->reopen_stream(), get_source_name());
      TRY(listing.open_archive());
      disk_path_ = TRY(listing.select_disk());
      digest_ = listing.contents_.find_digest(*disk_path_);
    }
    while (std::optional<Member> member = TRY(read_next_member())) {
      if (disk_path_ ? member->disk.name != *disk_path_ : !member->is_disk) continue;
      if (!disk_path_) digest_ = contents_.find_digest(member->disk.name);
      // The manifest of an OVA can follow its disk.
      if (digest_ || !disk_path_) hasher_.emplace(digest_);
      disk_path_ = member->disk.name;
      if (member->disk.stored_range && hasher_) TRY(skip_to_end());
      return std::move(member->disk);
    }
    return make_order_error(TRY(contents_.select_disk()));
  }

  // Reads the remaining members, and returns the path of the disk.
  Result<std::string> select_disk() {
    while (TRY(read_next_member())) continue;
    return contents_.select_disk();
  }

 private:
  struct Member {
    ArchivedDisk disk;
    bool is_disk = false;
  };

  // Returns the next regular file.
  Result<std::optional<Member>> read_next_member() {
    const Utf8LocaleScope locale_scope;
    while (archive_entry* entry = TRY(read_next_entry())) {
      const char* link_target = archive_entry_symlink(entry);
      if (link_target == nullptr) link_target = archive_entry_hardlink(entry);
      if (link_target == nullptr && archive_entry_filetype(entry) != AE_IFREG) continue;
      const char* path = archive_entry_pathname(entry);
      if (path == nullptr) {
        return make_decoding_error(get_source_name(), "a member's name has an invalid encoding");
      }
      if (link_target != nullptr) {
        contents_.add_link(path, link_target);
        continue;
      }
      Member member{.disk = {.name = path}};
      const ByteRange range(archive_filter_bytes(get_reader(), 0), archive_entry_size(entry));
      const std::string_view header = TRY(peek_entry(ArchiveContents::get_header_length(path)));
      member.is_disk = TRY(contents_.add_member(member.disk.name, header, range.length));
      if (!member.is_disk && member.disk.name != disk_path_ &&
          contents_.is_candidate(member.disk.name)) {
        // An encrypted or unsupported member may contain a disk, unless it is too small.
        const bool is_large = header.size() >= kDiskHeaderSize;
        if (is_packed_format(find_signature(header))
                ? contains_disk(std::make_unique<EntryStream>(*this), member.disk.name, /*depth=*/1)
                      .value_or(is_large)
                : has_disk_content(member.disk.name, header)) {
          contents_.add_packed_disk(member.disk.name);
        }
        return member;
      }
      if (get_input().as_file_stream() != nullptr && archive_entry_sparse_count(entry) == 0 &&
          (archive_format(get_reader()) & ARCHIVE_FORMAT_BASE_MASK) == ARCHIVE_FORMAT_TAR &&
          !is_packed_format(find_signature(header))) {
        member.disk.stored_range = range;
      }
      return member;
    }
    return std::nullopt;
  }

  void observe_bytes(ByteSpan bytes) override {
    if (hasher_) hasher_->add_bytes(bytes);
  }

  Status finish_entry() override {
    if (get_input().as_file_stream() == nullptr) {
      const std::string disk_path = TRY(select_disk());
      if (disk_path != disk_path_) return make_order_error(disk_path);
      TRY(get_input().skip_to_end());
      digest_ = contents_.find_digest(disk_path);
    }
    if (!digest_ || !hasher_) return {};
    return hasher_->verify_digest(*digest_, get_source_name() + "/" + disk_path_.value_or(""));
  }

  [[nodiscard]] Failure make_order_error(const std::string& disk_path) const {
    return make_error(ErrorCode::kUnsupported,
                      "archive '{}' has its OVF descriptor after a disk file; decompress the "
                      "archive, or extract and publish '{}'",
                      get_source_name(), disk_path);
  }

  ArchiveContents contents_;
  std::optional<std::string> disk_path_;
  std::optional<ManifestDigest> digest_;
  std::optional<MemberHasher> hasher_;
};

// Unpacks `input`, a member of an archive, as far as it takes to find a disk.
Result<bool> contains_disk(std::unique_ptr<ByteStream> input, const std::string& name, int depth) {
  const std::string header = TRY(input->peek_bytes(kDiskHeaderSize));
  const std::string_view format = find_signature(header);
  if (!is_packed_format(format) || depth == kMaxPackingDepth) return has_disk_content(name, header);
  if (is_compression_format(format)) {
    return contains_disk(TRY(open_decompressor(std::move(input), name)),
                         remove_compression_extension(name), depth + 1);
  }
  ArchivedDiskStream archive(TRY(prepare_archive_input(std::move(input), name)), name);
  TRY(archive.open_archive());
  while (archive_entry* entry = TRY(archive.read_next_entry())) {
    const char* path = archive_entry_pathname(entry);
    const std::string member_name = path != nullptr ? path : "";
    if (TRY(contains_disk(std::make_unique<EntryStream>(archive), member_name, depth + 1))) {
      return true;
    }
  }
  return false;
}

}  // namespace

Result<std::unique_ptr<ByteStream>> open_decompressor(std::unique_ptr<ByteStream> input,
                                                      const std::string& source_name) {
  const std::string header = TRY(input->peek_bytes(kSectorSize));
  const std::string_view format = find_signature(header);
  if (format == "gzip") return open_gzip_stream(std::move(input), source_name);
  if (format == "Zstandard") return open_zstandard_stream(std::move(input), source_name);
  auto stream = std::make_unique<DecompressedStream>(std::move(input), source_name);
  TRY(stream->open_reader({archive_read_support_filter_bzip2, archive_read_support_filter_xz,
                           archive_read_support_filter_lzip, archive_read_support_filter_lz4,
                           archive_read_support_format_raw}));
  TRY(stream->read_next_entry());
  if (archive_filter_code(stream->get_reader(), 0) == ARCHIVE_FILTER_NONE) {
    return make_decoding_error(source_name, "invalid header");
  }
  return stream;
}

Result<ArchivedDisk> open_archived_disk(std::unique_ptr<ByteStream> input,
                                        const std::string& source_name) {
  auto stream = std::make_unique<ArchivedDiskStream>(
      TRY(prepare_archive_input(std::move(input), source_name)), source_name);
  TRY(stream->open_archive());
  ArchivedDisk disk = TRY(stream->find_disk());
  if (!disk.stored_range) disk.stream = std::move(stream);
  return disk;
}

}  // namespace bootcache
