# Defines library bootcache_<name> from the .cc files under `directory`, except main.cc.
# The remaining arguments are its dependencies.
function(add_bootcache_library name directory)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${directory}/*.cc)
  list(FILTER sources EXCLUDE REGEX "(/main|_test)\\.cc$")
  add_library(bootcache_${name} STATIC ${sources})
  target_link_libraries(bootcache_${name} PUBLIC ${ARGN})
endfunction()

# Defines the installed program bin/<name>.
function(add_bootcache_program name main_source library)
  add_executable(${name} ${main_source})
  target_link_libraries(${name} PRIVATE ${library})
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
  install(TARGETS ${name})
endfunction()
