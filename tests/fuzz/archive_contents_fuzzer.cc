// Lists arbitrary members and an edited OVF descriptor, and checks that the disk is a member.

#include "common/assert.h"
#include "repository/source/archive_contents.h"
#include "support/fuzzed_edits.h"

namespace bootcache {
namespace {

constexpr const char* kDescriptor = R"(<Envelope><References>
<File ovf:id='f' ovf:href='a%20b.vmdk'/><File ovf:id='g' ovf:href='a.iso'/></References>
<Disk ovf:diskId='d' ovf:fileRef='f'/><Disk ovf:diskId='e' ovf:fileRef='g'/>
<Item><rasd:ResourceType>15</rasd:ResourceType><rasd:HostResource>ovf:/disk/e</rasd:HostResource>
</Item></Envelope>)";

std::string consume_member_path(FuzzedDataProvider& input) {
  const std::string stem = input.ConsumeBool() ? input.ConsumeRandomLengthString() : "a b";
  return stem + input.PickValueInArray(
                    {".vmdk", ".raw", ".img.gz", ".iso", ".raw.iso", ".ovf", ".mf", ""});
}

void fuzz_archive_contents(FuzzedDataProvider input) {
  ArchiveContents contents("archive");
  if (input.ConsumeBool()) contents.add_link("link.raw", consume_member_path(input));
  std::vector<std::pair<std::string, std::uint64_t>> members(input.ConsumeIntegralInRange(0, 4));
  for (auto& member : members)
    member = {consume_member_path(input), input.ConsumeIntegral<std::uint32_t>()};
  const std::string header = apply_fuzzed_edits(kDescriptor, input);
  std::set<std::string> paths;
  for (const auto& [path, size_bytes] : members) {
    if (!contents.add_member(path, header, size_bytes)) return;
    paths.insert(path);
  }
  if (const Result<std::string> path = contents.select_disk())
    BOOTCACHE_ASSERT(paths.contains(*path));
}

}  // namespace
}  // namespace bootcache

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  bootcache::fuzz_archive_contents(FuzzedDataProvider(data, size));
  return 0;
}
