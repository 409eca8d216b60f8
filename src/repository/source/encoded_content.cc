#include "repository/source/encoded_content.h"

#include <zlib.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/case_conv.hpp>
#include <cstdlib>
#include <filesystem>
#include <set>

#include "common/units.h"
#include "repository/source/header_fields.h"

namespace bootcache {
namespace {

// Random bytes have an invalid code or distance long before the end of a sector.
bool is_zlib_stream(std::string_view header) {
  z_stream stream{.next_in = reinterpret_cast<Bytef*>(const_cast<char*>(header.data())),
                  .avail_in = static_cast<uInt>(std::min(header.size(), 4 * kKiB))};
  if (header.size() < kSectorSize || inflateInit(&stream) != Z_OK) return false;
  std::vector<Bytef> output(64 * kKiB);
  int status = Z_OK;
  while (status == Z_OK && stream.avail_in > 0) {
    stream.next_out = output.data();
    stream.avail_out = output.size();
    status = inflate(&stream, Z_NO_FLUSH);
  }
  inflateEnd(&stream);
  return status == Z_OK || status == Z_STREAM_END;
}

bool is_binary_cpio_header(std::string_view header, const auto& load_field) {
  constexpr std::uint64_t kNameOffset = 26;
  const std::uint64_t name_size = load_field(header, 20);
  return load_field(header, 0) == 070707 && name_size > 1 &&
         header.find('\0', kNameOffset) == kNameOffset + name_size - 1;
}

// No byte value occurs four times as often as it does in random bytes.
bool has_uniform_bytes(std::string_view header) {
  std::array<std::size_t, 256> counts{};
  for (const char byte : header) ++counts.at(static_cast<unsigned char>(byte));
  return std::ranges::max(counts) < 4 * header.size() / counts.size();
}

}  // namespace

bool is_tar_header(std::string_view header) {
  constexpr std::size_t kChecksumOffset = 148;
  constexpr std::size_t kChecksumLength = 8;
  if (header.size() < kSectorSize) return false;
  std::string sector(header.substr(0, kSectorSize));
  const std::string field = sector.substr(kChecksumOffset, kChecksumLength);
  sector.replace(kChecksumOffset, kChecksumLength, kChecksumLength, ' ');
  std::uint64_t checksum = 0;
  for (const char byte : sector) checksum += static_cast<unsigned char>(byte);
  return field.find_first_not_of(std::string_view("01234567 \0", 10)) == std::string::npos &&
         std::strtoull(field.c_str(), nullptr, 8) == checksum;
}

bool is_tar_continuation(std::string_view header) {
  constexpr std::size_t kTypeOffset = 156;
  if (!is_tar_header(header)) return false;
  const char type = header[kTypeOffset];
  if (type == 'V') return has_signature(header, kSectorSize + kTypeOffset, "M");  // After a label.
  return type == 'M' || (type == 'g' && header.find(" GNU.volume.offset=") < 4 * kKiB);
}

std::string_view detect_encoding(std::string_view header) {
  if (is_binary_cpio_header(header, load_little_endian<std::uint16_t>) ||
      is_binary_cpio_header(header, load_big_endian<std::uint16_t>)) {
    return "cpio";
  }
  return is_zlib_stream(header) ? "zlib" : "";
}

bool has_encoding_extension(const std::string& name, std::string_view header) {
  static const std::set<std::string> kEncodingExtensions = {
      ".tar", ".cpio", ".lzma", ".z",   ".br",  ".7z",     ".bz2",    ".lz4",    ".lzo",
      ".rar", ".wim",  ".b64",  ".uue", ".p7m", ".base64", ".aes128", ".aes256", ".snappy"};
  static const std::set<std::string> kRawExtensions = {
      ".raw",  ".img",  ".image",    ".ima",    ".bin",   ".dat",    ".data", ".dd",
      ".dsk",  ".disk", ".hdd",      ".iso",    ".vmdk",  ".vol",    ".lun",  ".flat",
      ".base", ".snap", ".snapshot", ".bak",    ".old",   ".backup", ".new",  ".tmp",
      ".orig", ".copy", ".patched",  ".golden", ".latest"};
  const std::string extension =
      boost::to_lower_copy(std::filesystem::path(name).extension().string());
  if (kEncodingExtensions.contains(extension)) return true;
  // Other characters belong to a version number or a date.
  const bool is_word =
      extension.size() > 1 &&
      extension.find_first_not_of("abcdefghijklmnopqrstuvwxyz", 1) == std::string::npos;
  return is_word && !kRawExtensions.contains(extension) && has_uniform_bytes(header);
}

}  // namespace bootcache
