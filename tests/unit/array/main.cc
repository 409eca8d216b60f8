#include <gtest/gtest.h>

#include "array/file_server.h"

int main(int argument_count, char** arguments) {
  bootcache::run_file_server_if_requested({arguments, arguments + argument_count});
  testing::InitGoogleTest(&argument_count, arguments);
  return RUN_ALL_TESTS();
}
