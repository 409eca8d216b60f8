// Files in the repository's directory that no command may delete.

#include "repository/catalog/object_names.h"
#include "repository/garbage_collection.h"
#include "repository/temporary_file.h"
#include "unit/repository/repository_fixture.h"

namespace bootcache {
namespace {

class ForeignFileTest : public testing::Test, protected RepositoryFixture {
 protected:
  void create_file(const std::string& name) {
    require_value(file_system.open_file(writer.get_path(name), OpenMode::kCreateExclusive));
  }

  const std::string digest_text_ = std::string(64, 'a');
};

TEST_F(ForeignFileTest, OnlyDocumentedNamesBelongToTheRepository) {
  for (const char* suffix : {".raw", ".map", ".profile", ".1.raw", ".20.map"})
    EXPECT_TRUE(is_content_object(digest_text_ + suffix)) << suffix;
  for (const char* suffix : {"", ".", ".patched.raw", "..raw", ".01.raw", ".1.2.raw", ".raw.raw"})
    EXPECT_FALSE(is_content_object(digest_text_ + suffix)) << suffix;
  EXPECT_FALSE(is_content_object(std::string(64, 'A') + ".raw"));

  EXPECT_TRUE(is_stale_temporary_file("tmp.0123456789abcdef.1.2.3"));
  for (const char* name : {"tmp.2027.01.09.qcow2", "tmp.1.2.3.4", "tmp.0123456789abcdef.1.2.3.bak"})
    EXPECT_FALSE(is_stale_temporary_file(name)) << name;
}

TEST_F(ForeignFileTest, PublishDeletesStaleTemporaryFilesButNoUnreferencedDataFile) {
  create_file(digest_text_ + ".raw");
  create_file("tmp.0123456789abcdef.1.2.3");

  const ImageVersion version = repository.publish_image("a", make_image_content(1));

  EXPECT_THAT(list_image_files(),
              testing::UnorderedElementsAre(version.data_object, version.map_object,
                                            digest_text_ + ".raw"));
}

TEST_F(ForeignFileTest, CollectionKeepsANoCopySourceInTheRepository) {
  const std::string name = digest_text_ + ".raw";
  create_file(name);
  require_value(writer.append_record(DeleteObjectRecord{name}));
  const Bytes content = make_image_content(1);
  MemoryImageSource source(content);
  require_value(publish_image(writer, source,
                              {.image_name = "a", .external_data_object = writer.get_path(name)}));

  require_value(collect_garbage(writer));

  EXPECT_THAT(list_image_files(), testing::Contains(name));
}

}  // namespace
}  // namespace bootcache
