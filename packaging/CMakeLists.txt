set(data_directory ${CMAKE_INSTALL_DATADIR}/bootcache)
install(FILES bootcache.toml DESTINATION ${data_directory})
install(PROGRAMS libvirt-hook DESTINATION ${data_directory})
install(DIRECTORY ../traces monitoring DESTINATION ${data_directory})
install(FILES proxmox/BootcachePlugin.pm
  DESTINATION ${CMAKE_INSTALL_DATADIR}/perl5/PVE/Storage/Custom)
install(FILES ../README.md ../CHANGELOG.md TYPE DOC OPTIONAL)
install(DIRECTORY ../docs TYPE DOC)

set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS systemd/sandbox.conf)
file(READ systemd/sandbox.conf sandbox)
foreach(name IN ITEMS agent node)
  set(unit bootcache-${name}.service)
  configure_file(systemd/${unit}.in ${unit} @ONLY)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/${unit} DESTINATION lib/systemd/system)
endforeach()
install(FILES systemd/bootcache-mount.service systemd/bootcache-removal.service
  systemd/bootcache-removal.timer DESTINATION lib/systemd/system)
install(FILES systemd/sysusers.conf DESTINATION lib/sysusers.d RENAME bootcache.conf)

# Installs the output of `<program> generate <command>` as `<program><suffix>`.
function(install_generated_file program command suffix destination)
  # A directory per installation, because several may run at once, as different users.
  install(CODE "
    execute_process(COMMAND mktemp --directory OUTPUT_VARIABLE generated_directory
      OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
    execute_process(
      COMMAND env BOOTCACHE_CONFIG=/dev/null [[$<TARGET_FILE:${program}>]] generate ${command}
      OUTPUT_FILE \${generated_directory}/${program}${suffix} COMMAND_ERROR_IS_FATAL ANY)
    file(INSTALL \${generated_directory}/${program}${suffix}
      DESTINATION \"\${CMAKE_INSTALL_PREFIX}/${destination}\")
    file(REMOVE_RECURSE \${generated_directory})")
endfunction()
install_generated_file(bootcache man-page .1 ${CMAKE_INSTALL_MANDIR}/man1)
install_generated_file(bootcache-bench man-page .1 ${CMAKE_INSTALL_MANDIR}/man1)
install_generated_file(bootcache bash-completion ""
  ${CMAKE_INSTALL_DATADIR}/bash-completion/completions)
