#include "cli/commands/commands.h"

#include <gmock/gmock.h>

#include <set>
#include <sstream>

#include "cli/framework/output.h"

namespace bootcache {
namespace {

using testing::HasSubstr;

TEST(CommandsTest, ExamplesUseOnlyDeclaredOptions) {
  const CommandSet commands = make_command_set();
  for (const Command& command : commands.get_commands()) {
    std::set<std::string> spellings;
    for (const Option& option : command.options) {
      for (const std::string& spelling : option.list_spellings()) spellings.insert(spelling);
    }
    std::istringstream example(command.description.example);
    for (std::string word; example >> word;) {
      EXPECT_TRUE(!word.starts_with("--") || spellings.contains(word))
          << command.description.format_example();
    }
  }
}

TEST(CommandsTest, SharedSettingHasOneTypeAndNeverForcesACommand) {
  const CommandSet commands = make_command_set();
  std::map<std::string, std::string> type_names;
  for (const Command& command : commands.get_commands()) {
    for (const Option& option : command.options) {
      if (option.kind == Option::Kind::kPositional || !option.is_shared) continue;
      SCOPED_TRACE(command.description.name + " --" + option.name);
      EXPECT_NE(option.name, "force");
      EXPECT_EQ(type_names.emplace(option.name, option.type_name).first->second, option.type_name);
    }
  }
}

TEST(OutputTest, TableAlignsColumnsAndReplacesControlCharacters) {
  EXPECT_EQ(format_table({{"ID", "LABEL"}, {"desktop", "a\x1b\nb"}, {"", ""}}),
            "ID       LABEL\n"
            "desktop  a??b\n"
            "-        -\n");
}

}  // namespace
}  // namespace bootcache
