cmake_minimum_required(VERSION 3.25)

if(NOT DEFINED CMAKE_CXX_COMPILER AND NOT DEFINED ENV{CXX})
  find_program(CMAKE_CXX_COMPILER NAMES clang++-19 clang++)
endif()

project(bootcache VERSION 0.5.0 LANGUAGES CXX)

option(BOOTCACHE_BUILD_TESTS "Build the tests" ON)
set(BOOTCACHE_SANITIZERS "" CACHE STRING "Value of -fsanitize=, such as address,undefined")

include(GNUInstallDirs)
include(cmake/Compiler.cmake)
include(cmake/Dependencies.cmake)
include(cmake/Targets.cmake)

add_subdirectory(src)
add_subdirectory(bench)
add_subdirectory(packaging)
if(BOOTCACHE_BUILD_TESTS)
  enable_testing()
  add_subdirectory(tests)
  add_subdirectory(experiments)
endif()
