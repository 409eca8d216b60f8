if(NOT CMAKE_CXX_COMPILER_ID STREQUAL "Clang" OR CMAKE_CXX_COMPILER_VERSION VERSION_LESS 19)
  message(FATAL_ERROR
    "bootcache requires clang 19 or later, because g++ 12 miscompiles temporaries in co_await "
    "expressions. Found ${CMAKE_CXX_COMPILER_ID} ${CMAKE_CXX_COMPILER_VERSION}. Run scripts/build.")
endif()

if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -gline-tables-only -DNDEBUG")
set(CMAKE_CXX_FLAGS_DEBUG "-O1 -gline-tables-only -D_GLIBCXX_ASSERTIONS")
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)

# Parsing the library headers dominates the compile time of a single source file.
option(CMAKE_UNITY_BUILD "Compile the sources of each target in batches" ON)
set(CMAKE_UNITY_BUILD_BATCH_SIZE 30)

find_program(CCACHE_PROGRAM ccache)
if(CCACHE_PROGRAM)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CCACHE_PROGRAM})
endif()

add_compile_options(
  -Wall -Wextra -Werror -Wnon-virtual-dtor -Wimplicit-fallthrough -Wthread-safety
  -Wno-missing-designated-field-initializers
  -fno-omit-frame-pointer -fstack-protector-strong -ffunction-sections -fdata-sections)
string(REGEX MATCH "^[0-9]+" clang_major_version ${CMAKE_CXX_COMPILER_VERSION})
add_link_options(-fuse-ld=lld-${clang_major_version} -Wl,--gc-sections,--as-needed,-z,relro,-z,now)

if(BOOTCACHE_SANITIZERS)
  add_compile_options(-fsanitize=${BOOTCACHE_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${BOOTCACHE_SANITIZERS})
endif()
