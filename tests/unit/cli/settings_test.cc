#include "cli/framework/settings.h"

#include <gmock/gmock.h>

#include <fstream>

#include "cli/framework/command_line.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

struct TestArguments {
  std::vector<std::string> ids;
  std::vector<std::string> traces;
  std::uint64_t memory_bytes = 1;
  std::optional<Duration> timeout;
  bool is_forced = false;
  bool use_readahead = true;
};

Status run_test_command(CommandContext& /*context*/, const TestArguments& arguments) {
  if (arguments.ids.at(0) == "missing") return make_error(ErrorCode::kNotFound, "missing desktop");
  return {};
}

class SettingsTest : public testing::Test {
 protected:
  // Starts again from the defaults.
  void declare_command(const std::string& config_text) {
    std::ofstream(config_path) << config_text;
    commands = CommandSet();
    commands.add_group("desktop", "");
    auto [command, values] = commands.add_command({.name = "desktop reset"}, run_test_command);
    command.add_positional("id", values.ids, "");
    command.add_option("trace", kPathValue, values.traces, "");
    command.add_option("memory", kSizeValue, values.memory_bytes, "");
    command.add_option("open-timeout", kDurationValue, values.timeout, "");
    command.add_flag("force", values.is_forced, "").restrict_to_command();
    command.add_flag("readahead", values.use_readahead, "");
    command.common_options.config_file = config_path;
    arguments = &values;
  }

  // Returns the error message, which is empty after success.
  std::string resolve_sources(const std::string& config_text, const Variables& variables = {},
                              const Settings& options = {}) {
    declare_command(config_text);
    const Status status = resolve_options(commands, commands.get_commands()[0], options, variables);
    return status ? "" : status.error().message;
  }

  int run_arguments(std::vector<const char*> words) {
    declare_command("");
    words.insert(words.begin(), {"bootcache", "desktop", "reset"});
    return run_command_line(commands, words);
  }

  TemporaryDirectory directory;
  std::string config_path = directory.get_path() + "/site.toml";
  CommandSet commands;
  const TestArguments* arguments = nullptr;
};

TEST_F(SettingsTest, EachSourceOverridesTheLessSpecificOnes) {
  const std::string file = "memory = 2\n[desktop.reset]\nmemory = 3";
  const Variables variables = {{"BOOTCACHE_MEMORY", "4"}, {"BOOTCACHE_DESKTOP_RESET_MEMORY", "5"}};
  ASSERT_EQ(resolve_sources(""), "");
  EXPECT_EQ(arguments->memory_bytes, 1U);
  ASSERT_EQ(resolve_sources("memory = 2"), "");
  EXPECT_EQ(arguments->memory_bytes, 2U);
  ASSERT_EQ(resolve_sources(file), "");
  EXPECT_EQ(arguments->memory_bytes, 3U);
  ASSERT_EQ(resolve_sources(file, {{"BOOTCACHE_MEMORY", "4"}}), "");
  EXPECT_EQ(arguments->memory_bytes, 4U);
  ASSERT_EQ(resolve_sources(file, variables), "");
  EXPECT_EQ(arguments->memory_bytes, 5U);
  ASSERT_EQ(resolve_sources(file, variables, {{"memory", {{"6"}, "--memory"}}}), "");
  EXPECT_EQ(arguments->memory_bytes, 6U);
}

TEST_F(SettingsTest, PositionalsAndRestrictedOptionsIgnoreSharedSources) {
  const Variables variables = {{"BOOTCACHE_FORCE", "1"}, {"BOOTCACHE_ID", "a"}};
  ASSERT_EQ(resolve_sources("", variables), "");
  EXPECT_FALSE(arguments->is_forced);
  EXPECT_TRUE(arguments->ids.empty());
  EXPECT_THAT(find_unknown_variables(commands, variables),
              ElementsAre("BOOTCACHE_FORCE", "BOOTCACHE_ID"));
  EXPECT_THAT(resolve_sources("force = true"), HasSubstr("expected one of: desktop.reset.force"));
  ASSERT_EQ(resolve_sources("", {{"BOOTCACHE_DESKTOP_RESET_FORCE", "Yes"}}), "");
  EXPECT_TRUE(arguments->is_forced);
}

TEST_F(SettingsTest, ByteOrderMarkLineEndsLetterCaseAndUnderscoresAreAccepted) {
  ASSERT_EQ(resolve_sources("\xEF\xBB\xBFOpen_Timeout = 1.5\r\n\r\ntrace = ['a', 'b']\r\n"), "");
  EXPECT_EQ(arguments->timeout, 1500ms);
  EXPECT_THAT(arguments->traces, ElementsAre("a", "b"));
}

TEST_F(SettingsTest, TextOptionGetsAnUnquotedNumberAsWritten) {
  for (const char* file : {"trace = 2.10", "\xEF\xBB\xBFtrace=2.10#\r\n",
                           "# é\r\n\n\ttrace = 2.10\r\n", "desktop = {reset = {trace = 2.10}}"}) {
    ASSERT_EQ(resolve_sources(file), "");
    EXPECT_THAT(arguments->traces, ElementsAre("2.10")) << file;
  }
  ASSERT_EQ(resolve_sources("trace = ['日本', 9.0, 1_01,\n 1e3, 0x10, +5, true]"), "");
  EXPECT_THAT(arguments->traces, ElementsAre("日本", "9.0", "1_01", "1e3", "0x10", "+5", "true"));
}

TEST_F(SettingsTest, NumericOptionAcceptsEveryNotationOfANumber) {
  ASSERT_EQ(resolve_sources("memory = 0x1_00\nopen-timeout = +1_0e-1"), "");
  EXPECT_EQ(arguments->memory_bytes, 256U);
  EXPECT_EQ(arguments->timeout, 1s);
}

TEST_F(SettingsTest, InvalidInputNamesItsSourceAndCause) {
  EXPECT_THAT(resolve_sources("\nmemroy = 1"), HasSubstr("site.toml:2: memroy: unknown key"));
  EXPECT_THAT(resolve_sources("memory = 8GiB"), HasSubstr("with quotes around text and sizes"));
  EXPECT_THAT(resolve_sources("memory = -1"), HasSubstr("site.toml:1: memory: invalid"));
  EXPECT_THAT(resolve_sources("memory = [1, 2]"), HasSubstr("expected one value, found 2"));
  EXPECT_THAT(resolve_sources("key_file = 'a'\nkey-file = 'b'"), HasSubstr("duplicates"));
  EXPECT_THAT(resolve_sources(std::string(kMiB, '#')), HasSubstr("larger than the limit"));
  EXPECT_THAT(resolve_sources("", {{"BOOTCACHE_READAHEAD", "maybe"}}),
              HasSubstr("BOOTCACHE_READAHEAD: invalid value 'maybe'"));
}

TEST_F(SettingsTest, DeeplyNestedKeyIsRefused) {
  std::string key = "a";
  while (key.size() < 60'000) key += ".a";
  EXPECT_THAT(resolve_sources(key + " = 1"), HasSubstr("site.toml:1: the line is longer than"));
}

TEST_F(SettingsTest, CommandLineSuppliesListsFlagsAndTheLastOfRepeatedValues) {
  ASSERT_EQ(run_arguments({"a", "--trace", "x", "b", "--trace=y", "--memory=2", "--memory", "3",
                           "--force", "--no-readahead", "c"}),
            0);
  EXPECT_THAT(arguments->ids, ElementsAre("a", "b", "c"));
  EXPECT_THAT(arguments->traces, ElementsAre("x", "y"));
  EXPECT_EQ(arguments->memory_bytes, 3U);
  EXPECT_TRUE(arguments->is_forced);
  EXPECT_FALSE(arguments->use_readahead);
}

TEST_F(SettingsTest, PositionalsMayEqualCommandNames) {
  ASSERT_EQ(run_arguments({"reset", "desktop", "reset", "--trace", "[x,y]"}), 0);
  EXPECT_THAT(arguments->ids, ElementsAre("reset", "desktop", "reset"));
  EXPECT_THAT(arguments->traces, ElementsAre("[x,y]"));
}

TEST_F(SettingsTest, ExitCodeDistinguishesFailureFromInvalidUsage) {
  EXPECT_EQ(run_arguments({"missing"}), 1);
  EXPECT_EQ(run_arguments({}), 2);
  EXPECT_EQ(run_arguments({"a", "--unknown"}), 2);
  EXPECT_EQ(run_arguments({"a", "--memory", "x"}), 2);
}

}  // namespace
}  // namespace bootcache
