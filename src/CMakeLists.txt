# Each library depends only on libraries that are defined above it.
add_bootcache_library(common common
  Threads::Threads absl::any_invocable absl::symbolize Boost::headers fmt::fmt spdlog::spdlog tl::expected
  nlohmann_json::nlohmann_json PkgConfig::prometheus PkgConfig::xxhash PkgConfig::zstd)
target_link_libraries(bootcache_common PRIVATE Boost::url PkgConfig::mount)
target_include_directories(bootcache_common PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_compile_definitions(bootcache_common PUBLIC
  BOOST_ASIO_SEPARATE_COMPILATION BOOST_ASIO_NO_DEPRECATED BOOTCACHE_VERSION="${PROJECT_VERSION}")

add_bootcache_library(image image bootcache_common OpenSSL::Crypto PkgConfig::lz4)
add_bootcache_library(array array bootcache_image PkgConfig::nbd)
add_bootcache_library(frontend frontend bootcache_image PkgConfig::fuse)
add_bootcache_library(repository repository bootcache_frontend
  bootcache_array PkgConfig::archive PkgConfig::magic PkgConfig::zlib Boost::url pugixml::pugixml)
add_bootcache_library(cache cache bootcache_image)
add_bootcache_library(cluster cluster bootcache_repository OpenSSL::SSL)
add_bootcache_library(profile profile bootcache_cluster)
add_bootcache_library(overlay overlay bootcache_image absl::btree)
add_bootcache_library(node node bootcache_cache bootcache_profile)
add_bootcache_library(agent agent bootcache_cache bootcache_profile bootcache_overlay bootcache_frontend)
add_bootcache_library(hypervisor hypervisor bootcache_agent pugixml::pugixml)
add_bootcache_library(cli cli
  bootcache_hypervisor bootcache_node absl::time CLI11::CLI11 tomlplusplus::tomlplusplus PkgConfig::systemd)
add_bootcache_program(bootcache cli/main.cc bootcache_cli)

# A program of its own, so that no other process has the parsers of file systems.
add_bootcache_library(file_mapper file_mapper bootcache_common PkgConfig::seccomp PkgConfig::tsk)
add_bootcache_program(bootcache-file-mapper file_mapper/main.cc bootcache_file_mapper)
add_dependencies(bootcache bootcache-file-mapper)
