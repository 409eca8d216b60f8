#include "bench/commands/command_line.h"

int main(int argc, char** argv) { return bootcache::bench::run_command_line(argc, argv); }
