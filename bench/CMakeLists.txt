include_directories(${PROJECT_SOURCE_DIR})
add_bootcache_library(bench . bootcache_common bootcache_frontend CLI11::CLI11)
add_bootcache_program(bootcache-bench main.cc bootcache_bench)
