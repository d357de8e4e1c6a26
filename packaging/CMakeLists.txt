set(shared ${CMAKE_INSTALL_DATADIR}/pagelend)

# Installs FILE.in with @bindir@ and @datadir@ filled in. The prefix is known only when installing.
function(install_template file folder permissions)
  cmake_path(GET file FILENAME name)
  install(CODE "
    cmake_path(ABSOLUTE_PATH CMAKE_INSTALL_PREFIX OUTPUT_VARIABLE prefix)
    cmake_path(APPEND prefix [[${CMAKE_INSTALL_BINDIR}]] OUTPUT_VARIABLE bindir)
    cmake_path(APPEND prefix [[${CMAKE_INSTALL_DATADIR}]] OUTPUT_VARIABLE datadir)
    cmake_path(APPEND prefix [[${folder}]] [[${name}]] OUTPUT_VARIABLE installed)
    configure_file([[${CMAKE_CURRENT_SOURCE_DIR}/${file}.in]] \"\$ENV{DESTDIR}\${installed}\" @ONLY
      FILE_PERMISSIONS ${permissions})
    list(APPEND CMAKE_INSTALL_MANIFEST_FILES \"\${installed}\")")
endfunction()

set(readable "OWNER_READ OWNER_WRITE GROUP_READ WORLD_READ")
set(runnable "${readable} OWNER_EXECUTE GROUP_EXECUTE WORLD_EXECUTE")
install_template(systemd/pagelend.service lib/systemd/system ${readable})
install_template(systemd/pagelend-monitor.service lib/systemd/system ${readable})
install_template(systemd/pagelend-swap.service lib/systemd/system ${readable})
install_template(systemd/pagelend-licences.service lib/systemd/system ${readable})
foreach(script prolog epilog job licences)
  install_template(slurm/${script} ${shared}/slurm ${runnable})
endforeach()
install(FILES slurm/submit.lua DESTINATION ${shared}/slurm)

# The program writes the manual's section on commands, from the same text as --help.
install(CODE "execute_process(COMMAND [[$<TARGET_FILE:pagelend>]] manual
  OUTPUT_VARIABLE commands OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)")
install_template(man/pagelend.1 ${CMAKE_INSTALL_MANDIR}/man1 ${readable})
install_template(man/pagelend.toml.5 ${CMAKE_INSTALL_MANDIR}/man5 ${readable})

install(FILES pagelend.toml prometheus/alerts.yml snakemake/Snakefile DESTINATION ${shared})
install(FILES completion.bash DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions
  RENAME pagelend)
# The manual links to the journal for causes and reasons.
install(DIRECTORY ../docs ../journal DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(FILES ../README.md ../CHANGELOG.md ../CONTRIBUTING.md DESTINATION ${CMAKE_INSTALL_DOCDIR})

set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "cluster-wide page cache")
set(CPACK_PACKAGE_DESCRIPTION "Runs unmodified programs that overflow their node's memory
on other nodes' idle memory.")
set(CPACK_PACKAGE_CONTACT "The pagelend project")
set(CPACK_SET_DESTDIR ON)
set(CPACK_INSTALL_PREFIX /usr)
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA debian/*)
include(CPack)
