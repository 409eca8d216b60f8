#include "agent/desktop/domain_settings.h"

#include <gtest/gtest.h>

namespace bootcache {
namespace {

class DomainSettingsTest : public testing::Test {
 protected:
  [[nodiscard]] std::pair<std::string, std::string> select_image_and_label() const {
    const DesktopSettings settings = select_domain_settings(catalog, "d1", record, configured);
    return {settings.image.name, settings.label};
  }

  using Choices = std::pair<std::string, std::string>;

  Catalog catalog;
  DesktopSettings configured{.image = {.name = "base"},
                             .label = "A",
                             .order_serial = 1,
                             .image_time_ms = 10,
                             .label_time_ms = 10,
                             .creation_id = 1,
                             .domain_uuid = "first"};
  DesktopRecord record{.settings = configured, .ownership = {.epoch = 1}};
};

TEST_F(DomainSettingsTest, LaterChoicesForAnotherDomainAreIgnored) {
  record.settings = {.image = {.name = "exam"},
                     .label = "B",
                     .image_time_ms = 20,
                     .label_time_ms = 20,
                     .creation_id = 2,
                     .domain_uuid = "second"};
  EXPECT_EQ(select_image_and_label(), Choices("base", "A"));
  record.settings.domain_uuid.clear();
  EXPECT_EQ(select_image_and_label(), Choices("base", "A"));
  record.ownership.epoch = 0;
  EXPECT_EQ(select_image_and_label(), Choices("exam", "B"));
}

TEST_F(DomainSettingsTest, ImageAndLabelFromDifferentCopiesAreCombinedInEitherOrder) {
  const DesktopSettings original = configured;
  for (const std::uint64_t label_time_ms : {20, 40}) {
    for (const std::string label : {"B", ""}) {
      record.settings = configured = original;
      record.settings.image.name = "exam";
      record.settings.image_time_ms = 30;
      configured.label = label;
      configured.label_time_ms = label_time_ms;
      EXPECT_EQ(select_image_and_label(), Choices("exam", label));
      std::swap(record.settings, configured);
      EXPECT_EQ(select_image_and_label(), Choices("exam", label));
    }
  }
}

TEST_F(DomainSettingsTest, OrderForAnOutdatedLabelDoesNotReachTheDomain) {
  catalog.label_orders["A"].assignment = {.serial = 5, .image = {.name = "exam"}};
  record.settings = apply_assignment(record.settings, catalog.label_orders["A"].assignment);
  configured.label = "B";
  configured.label_time_ms = 20;
  for (const std::uint64_t image_time_ms : {10, 15, 30}) {
    record.settings.image_time_ms = image_time_ms;
    EXPECT_EQ(select_image_and_label(), Choices("base", "B")) << "image_time_ms=" << image_time_ms;
  }
}

TEST_F(DomainSettingsTest, NewLabelKeepsAnAssignmentThatFollowedTheImageInTheXml) {
  configured.image.name = "other";
  configured.image_time_ms = 20;
  catalog.desktop_assignments["d1"] = {5, {.name = "exam"}, "first"};
  record.settings.label = "B";
  record.settings.label_time_ms = 30;
  record.settings.order_serial = 6;
  EXPECT_EQ(select_image_and_label(), Choices("exam", "B"));
}

}  // namespace
}  // namespace bootcache
