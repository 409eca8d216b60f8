find_package(GTest CONFIG REQUIRED)
find_package(rapidcheck CONFIG REQUIRED)
include(GoogleTest)

set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
include_directories(${PROJECT_SOURCE_DIR} ${CMAKE_CURRENT_SOURCE_DIR})

add_bootcache_library(test_support support bootcache_agent bootcache_node GTest::gmock)

# One test program for each directory of unit/, named after the library that it tests.
file(GLOB unit_directories CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/unit unit/*)
foreach(name IN LISTS unit_directories)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS unit/${name}/*.cc)
  add_executable(${name}_test ${sources})
  target_link_libraries(${name}_test PRIVATE
    bootcache_${name} bootcache_test_support GTest::gtest_main rapidcheck)
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 120
    NO_PRETTY_VALUES TEST_FILTER -OverlayPropertyTest.*)
endforeach()
target_link_libraries(frontend_test PRIVATE bootcache_bench)  # For its virtio driver.

# RapidCheck would draw a random seed. These have failed at some time; add each new one that does.
# Shrinking a counterexample can exceed the timeout, which would hide the failure's message.
foreach(seed IN ITEMS 6 11 14 15 31 169 207 222 227 337 368 463 504 1054656621162447836)
  add_test(NAME OverlayPropertyTest.Seed${seed}
    COMMAND ${CMAKE_COMMAND} -E env "RC_PARAMS=seed=${seed} noshrink=1"
      $<TARGET_FILE:overlay_test> --gtest_filter=OverlayPropertyTest.*)
endforeach()

add_bootcache_library(simulation simulation bootcache_test_support)
add_executable(simulate simulation/main.cc)
target_link_libraries(simulate PRIVATE bootcache_simulation CLI11::CLI11)
add_executable(simulation_test simulation/simulation_test.cc)
target_link_libraries(simulation_test PRIVATE bootcache_simulation GTest::gtest_main)
gtest_discover_tests(simulation_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 120)

add_bootcache_library(storm_simulation storm_simulation bootcache_test_support bootcache_bench)
add_executable(simulate_storm storm_simulation/main.cc)
target_link_libraries(simulate_storm PRIVATE bootcache_storm_simulation)
add_executable(storm_simulation_test storm_simulation/storm_simulation_test.cc)
target_link_libraries(storm_simulation_test PRIVATE bootcache_storm_simulation GTest::gtest_main)
gtest_discover_tests(storm_simulation_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 120)

if(BOOTCACHE_SANITIZERS MATCHES "fuzzer-no-link")
  file(GLOB fuzzer_sources CONFIGURE_DEPENDS fuzz/*_fuzzer.cc)
  foreach(source IN LISTS fuzzer_sources)
    cmake_path(GET source STEM name)
    add_executable(${name} ${source})
    target_link_libraries(${name} PRIVATE bootcache_test_support)
    target_link_options(${name} PRIVATE -fsanitize=fuzzer)
    add_test(NAME ${name} COMMAND ${name} -seed=1 -runs=200000 -max_total_time=15)
  endforeach()
  target_link_libraries(domain_xml_fuzzer PRIVATE bootcache_hypervisor)
endif()
