// Gives a file with a known signature and arbitrary content to the parsers of `image publish`.

#include "repository/source/archive.h"
#include "repository/source/container_checks.h"
#include "repository/source/disk_format.h"
#include "repository/source/disk_layout.h"
#include "support/fuzzed_edits.h"
#include "support/test_repository.h"

namespace bootcache {
namespace {

constexpr std::size_t kMaxDecodedLength = 256 * kKiB;
constexpr std::size_t kTarSignatureOffset = 257;

std::string make_fuzzed_file(FuzzedDataProvider& input) {
  std::string file = input.PickValueInArray({"", "QFI\xfb", "KDMV", "conectix", "vhdxfile",
                                             "# Disk DescriptorFile", "\x1f\x8b\x08",
                                             "\x28\xb5\x2f\xfd", "BZh91AY&SY", "\3757zXZ",
                                             "\x04\x22\x4d\x18", "PK\3\4", "7z\xbc\xaf\x27\x1c"});
  file.resize(4 * kKiB);
  if (input.ConsumeBool()) file.replace(kSectorSize - 2, 10, "\x55\252EFI PART");
  if (input.ConsumeBool()) file.replace(kTarSignatureOffset, 5, "ustar");
  return apply_fuzzed_edits(file, input);
}

void decode_packed_file(ImageSource& source, std::string_view format) {
  auto file = std::make_unique<FileStream>(source, get_open_gate(), nullptr);
  if (is_compression_format(format)) {
    if (const auto stream = open_decompressor(std::move(file), "file"))
      std::ignore = (*stream)->peek_bytes(kMaxDecodedLength);
  } else if (const auto disk = open_archived_disk(std::move(file), "file"); disk && disk->stream) {
    std::ignore = disk->stream->peek_bytes(kMaxDecodedLength);
  }
}

void fuzz_image_source(FuzzedDataProvider input) {
  const std::string file = make_fuzzed_file(input);
  std::ignore = detect_boot_methods(file);
  std::ignore = detect_sector_size(file);
  std::ignore = verify_disk_size(file, file.size(), "file");
  for (const LayoutSample& sample : list_layout_samples(file))
    std::ignore = verify_layout_sample(file, sample, file.size(), "file");
  MemoryImageSource source(to_bytes(file));
  const Result<std::string> format = identify_content(source);
  if (!format) return;
  std::ignore = apply_file_name(*format, "file.vhd", file);
  if (is_packed_format(*format)) {
    decode_packed_file(source, *format);
  } else if (verify_supported_format(*format, "file")) {
    std::ignore = verify_container(source, "file", *format);
  }
  if (*format == "qcow2") std::ignore = read_qcow2_references(source, "file");
  if (*format == "vmdk") std::ignore = read_vmdk_descriptor(source, "file");
  std::ignore = verify_vmdk_extent(source, "file");
}

}  // namespace
}  // namespace bootcache

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  bootcache::fuzz_image_source(FuzzedDataProvider(data, size));
  return 0;
}
