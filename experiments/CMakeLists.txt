set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/experiments)

# One program for each directory that has a main.cc. They are built only by name.
file(GLOB main_sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} */main.cc)
foreach(main_source IN LISTS main_sources)
  cmake_path(GET main_source PARENT_PATH name)
  file(GLOB sources CONFIGURE_DEPENDS ${name}/*.cc)
  add_executable(${name} EXCLUDE_FROM_ALL ${sources})
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR} ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name} PRIVATE bootcache_bench bootcache_test_support)
endforeach()
target_link_libraries(nbd_event_loops PRIVATE uring)
target_link_libraries(ring_scheduling PRIVATE uring)
target_link_libraries(wake_ups PRIVATE uring)
